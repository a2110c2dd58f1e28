package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
)

func TestTenantLeavesVersionReadsToOthers(t *testing.T) {
	const greedyTenant, otherTenant, greedyCount = 1, 2, 100
	c := newArchivingCluster(t, longRetention)
	edit := &wire.Append{ClientId: "writer", FirstClientSeq: 1, Edits: [][]byte{[]byte("first"), []byte("second")}}
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Append{Append: edit}}).Error)
	c.writeSnapshot(2, "snapshot")
	c.RunFor(3 * archiveInterval)
	answerCounts, successCounts := map[uint32]int{}, map[uint32]int{}
	readVersion := func(tenant uint32) {
		request := &wire.Request{Tenant: tenant, Operation: &wire.Request_HistoryRead{HistoryRead: &wire.HistoryRead{AtSeq: new(uint64(1))}}}
		testbed.ConnectTo(c.Nodes()[0]).Submit(documentID, request, func(response *wire.Response) {
			if answerCounts[tenant]++; response.Error == nil {
				successCounts[tenant]++
			}
		})
	}
	for range greedyCount {
		readVersion(greedyTenant)
	}
	readVersion(otherTenant)
	require.True(t, c.RunUntil(time.Minute, func() bool { return answerCounts[greedyTenant]+answerCounts[otherTenant] > greedyCount }))
	require.Less(t, successCounts[greedyTenant], greedyCount)
	require.Equal(t, 1, successCounts[otherTenant])
}
