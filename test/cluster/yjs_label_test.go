package cluster_test

import (
	"net/http"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
)

func TestNodeThatHasNotHeardOfALabelsFirstDocumentAcceptsNoClientOfIt(t *testing.T) {
	r := startRegions(t, launcher.Config{})
	entry := r.america[0]
	emulateFault(emulation.Fault{Isolate: true})(t, r.Cluster, entry)
	retryRequest(t, http.MethodPut, r.europe[0].ClientURL+"/v1/docs/contract?residency=europe", "", nil)
	_, response, err := websocket.Dial(t.Context(), entry.ClientURL+"/yjs/contract", nil)
	require.Error(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestHandshakeOfAnUnlabelledDocumentDoesNotWaitForItsQuorum(t *testing.T) {
	r := startRegions(t, launcher.Config{})
	entry := r.america[0]
	retryRequest(t, http.MethodPut, entry.ClientURL+"/v1/docs/contract?residency=europe", "", nil)
	retryRequest(t, http.MethodPost, entry.ClientURL+"/v1/docs/notes/edits", "", nil)
	var voterNames []string
	for _, replica := range r.locateDocument("notes").Replicas {
		for _, node := range r.Nodes() {
			if node.Site == replica.Site && node != entry {
				voterNames = append(voterNames, node.Name)
			}
		}
	}
	require.NoError(t, r.AddFault(t.Context(), "outage", emulation.Fault{Nodes: voterNames, Isolate: true}))
	_ = dialNotes(t, entry).CloseNow()
}
