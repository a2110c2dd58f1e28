package listing_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
)

// journal/bugs/feed-lags-behind-a-flood.md
func TestChangesArriveInTimeWhileTheirOwnerHasADelay(t *testing.T) {
	const documentCount, batchSize, ownerDelay = 5000, 250, 10 * time.Millisecond
	c := startCluster(t, 1, false)
	owner, follower := c.Nodes()[0], &consumer{prefix: "team", seqs: map[string]uint64{}}
	for range documentCount {
		c.seqs[c.generateID("team/")] = 0
	}
	documentIDs := slices.Sorted(maps.Keys(c.seqs))
	appendToAll := func() {
		for batch := range slices.Chunk(documentIDs, batchSize) {
			ackCount := 0
			for _, documentID := range batch {
				c.seqs[documentID]++
				edit := &wire.Append{ClientId: "writer", FirstClientSeq: c.seqs[documentID], Edits: [][]byte{{1}}}
				testbed.ConnectTo(owner).Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: edit}}, func(response *wire.Response) {
					require.Nil(t, response.Error)
					ackCount++
				})
			}
			for ackCount < len(batch) {
				c.RunFor(10 * time.Millisecond)
			}
		}
	}
	appendToAll()
	c.RunFor(2 * time.Second)
	appendToAll()
	owner.KeepBusy(ownerDelay)
	c.RunFor(30 * time.Second)
	require.False(t, owner.Environment().Admission.IsBusy())
	c.catchUp(follower)
	var symptom error
	if !maps.Equal(c.seqs, follower.seqs) {
		symptom = fmt.Errorf("the feed lacks edits 30 s after the last ack, at an owner with a delay of %v", ownerDelay)
	}
	knownbug.ExpectFailure(t, symptom)
}
