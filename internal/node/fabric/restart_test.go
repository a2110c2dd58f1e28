package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestRoutesStayInASiteWhoseNodesRestartInTurn(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "first")
	nodes, clientSeq := c.getSiteNodes(5), uint64(1)
	for index := range 4 {
		restarted, entry := nodes[index%2], nodes[(index+1)%2]
		editor := &recorder{node: entry}
		entry.Do(func() {
			editor.Session = getFabric(entry).Service().Open(service.OpenOptions{DocumentID: documentID, Editor: true}, editor)
		})
		c.RunFor(2 * time.Second)
		checkAppend := func() {
			var response *wire.Response
			clientSeq++
			entry.Do(func() { editor.Append(newAppend(clientSeq, "next"), func(result *wire.Response) { response = result }) })
			require.True(t, c.RunUntil(farRTT+4*nearRTT, func() bool { return response != nil }), "the edit waited for a lookup or a dial")
			require.Nil(t, response.Error)
		}

		restarted.Do(getFabric(restarted).HandOver)
		c.RunFor(time.Second)
		restarted.Crash()
		checkAppend()
		restarted.Start()
		for range 15 {
			checkAppend()
		}
	}
}
