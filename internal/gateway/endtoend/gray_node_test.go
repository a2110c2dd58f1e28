package endtoend

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// startGraySite returns a cluster, the two nodes of its first site, and a document in the range of the second.
func startGraySite(t *testing.T) (cluster *launcher.Cluster, healthy, faulty *launcher.Node, documentID string) {
	t.Parallel()
	cluster = launchertest.Start(t, launcher.Config{NodeCounts: []int{2, 1, 1, 1}})
	for index := 0; documentID == "" || protocol.SelectNodeIndex(documentID, 2) != 1; index++ {
		documentID = fmt.Sprint("notes", index)
	}
	return cluster, cluster.SiteNodes(0)[0], cluster.SiteNodes(0)[1], documentID
}

// waitForRefusal waits until a load balancer's health check of node fails with a detail that contains reason.
func waitForRefusal(t *testing.T, node *launcher.Node, reason string) {
	admin := &launcher.Node{ClientURL: node.AdminURL}
	require.Eventually(t, func() bool {
		response, err := http.Head(node.AdminURL + "/readyz?exclude=recovery&exclude=overload") //nolint:noctx // Eventually bounds it.
		if err != nil {
			return false
		}
		response.Body.Close()
		return response.StatusCode != http.StatusOK && strings.Contains(fmt.Sprint(sendRequest(t, admin, "GET /readyz", "").fields["detail"]), reason)
	}, testTimeout, 50*time.Millisecond)
}

func dialYjs(t *testing.T, node *launcher.Node, documentID string, header http.Header) error {
	stream, _, _, err := ws.Dialer{Header: ws.HandshakeHeaderHTTP(header)}.Dial(newContext(t), "ws"+strings.TrimPrefix(node.ClientURL, "http")+"/yjs/"+documentID)
	if err == nil {
		stream.Close()
	}
	return err
}

func TestNodeWithoutWANServesItsClientsThroughItsSite(t *testing.T) {
	cluster, healthy, faulty, documentID := startGraySite(t)
	session := openSession(t, newClient(t, faulty), documentID, client.SessionOptions{})
	appendEdits(t, session, "before")
	fault := emulation.Fault{Nodes: []string{faulty.Name}, Isolate: true}
	for _, node := range cluster.Nodes()[2:] {
		fault.PeerSites = append(fault.PeerSites, node.Site)
	}
	require.NoError(t, cluster.AddFault(t.Context(), "no WAN", fault))
	waitForRefusal(t, faulty, "cannot reach other sites")

	appendEdits(t, session, "during")
	for _, node := range []*launcher.Node{healthy, faulty} {
		requireReply(t, node, "POST /v1/docs/"+documentID+"/edits", "edit", http.StatusOK, "{}")
		require.NoError(t, dialYjs(t, node, "other", nil))
	}
}

func TestSlowNodeSendsAwayTheClientsThatKnowAnotherNode(t *testing.T) {
	cluster, healthy, faulty, documentID := startGraySite(t)
	var connectedNode atomic.Value
	var connectionCount atomic.Int64
	mobile, err := client.New(client.Config{
		Sites:      []client.Site{{Name: faulty.Site, URLs: []string{healthy.ClientURL, faulty.ClientURL}}},
		DocumentID: documentID, ReturnInterval: 100 * time.Millisecond,
		OnConnect: func(_, node string) {
			connectedNode.Store(node)
			connectionCount.Add(1)
		},
	})
	require.NoError(t, err)
	defer mobile.Close()
	session := openSession(t, mobile, documentID, client.SessionOptions{})
	appendEdits(t, session, "before")
	require.Eventually(t, func() bool { return connectedNode.Load() == faulty.Name }, testTimeout, 10*time.Millisecond)

	require.NoError(t, cluster.AddFault(t.Context(), "slow", emulation.Fault{Nodes: []string{faulty.Name}, LinkDelay: 150 * time.Millisecond}))
	waitForRefusal(t, faulty, "network is slow")
	require.Eventually(t, func() bool { return connectedNode.Load() == healthy.Name }, testTimeout, 10*time.Millisecond)
	countAfterLeaving := connectionCount.Load()

	// A client without a load balancer is served again, while the first one keeps trying to return.
	require.Eventually(t, func() bool { return dialYjs(t, faulty, "other", nil) == nil }, testTimeout, 100*time.Millisecond)
	require.Equal(t, ws.StatusError(http.StatusServiceUnavailable), dialYjs(t, faulty, "other", http.Header{"X-Forwarded-For": {"127.0.0.1"}}))
	for range 5 {
		requireReply(t, faulty, "POST /v1/docs/"+documentID+"/edits", "edit", http.StatusOK, "{}")
	}
	appendEdits(t, session, "during")
	require.Equal(t, countAfterLeaving, connectionCount.Load())
}
