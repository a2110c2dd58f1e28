package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

// journal/bugs/relay-queues-exceed-memory.md
func TestRelaysOfManyMovesStayWithinTheMemoryBudget(t *testing.T) {
	const capacityBytes, documentCount, documentBytes = 16 << 20, 96, 1 << 20
	c, _ := startTransferCluster(t, 1<<20, 0, 0)
	sources, edit := c.Nodes()[:sitesPerArea*nodesPerSite], strings.Repeat("x", documentBytes)
	for index := range documentCount {
		require.Nil(t, c.Submit(sources[index%len(sources)], fmt.Sprint(index), newAppendRequest(newAppend(1, edit))).Error)
	}
	for _, node := range c.Nodes() {
		node.Environment().Admission.SetMemory(capacityBytes, 0)
	}
	for index := range documentCount {
		node := sources[index%len(sources)]
		request := &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: getSiteName(targetSiteIndex)}}}
		node.Do(func() { getFabric(node).Service().Submit(fmt.Sprint(index), request, func(*wire.Response) {}) })
	}
	peakBytes := 0
	for deadline := c.Now() + 20*time.Second; c.Now() < deadline; c.RunFor(100 * time.Millisecond) {
		for _, node := range c.getSiteNodes(targetSiteIndex) {
			peakBytes = max(peakBytes, capacityBytes-node.Environment().Admission.GetFreeBytes(admission.Control))
		}
	}
	require.NotZero(t, peakBytes)
	var symptom error
	if peakBytes > capacityBytes {
		symptom = fmt.Errorf("a target reserved %d bytes with a capacity of %d", peakBytes, capacityBytes)
	}
	require.NoError(t, symptom)
	require.True(t, c.RunUntil(3*time.Minute, func() bool {
		completedCount := 0
		for _, node := range sources {
			completedCount += int(getFabric(node).Statistics().Migration.CompletedMoves)
		}
		return completedCount >= documentCount
	}), "a move that waited for a relay has not finished")
	sentBytes := 0
	for _, node := range sources {
		sentBytes += int(getFabric(node).Statistics().Migration.SentBytes)
	}
	require.Less(t, sentBytes, documentCount*documentBytes*5/4, "the owners did not send one stream for each move")
}

func TestOperatorMoveDoesNotWaitForAllAutomaticMoves(t *testing.T) {
	const capacityBytes, documentCount, documentBytes = 32 << 20, 96, 1 << 20
	c, _ := startTransferCluster(t, 1<<20, 1, 200<<10)
	sources, edit := c.Nodes()[1:sitesPerArea*nodesPerSite], strings.Repeat("x", documentBytes)
	for index := range documentCount {
		require.Nil(t, c.Submit(sources[index%len(sources)], fmt.Sprint(index), newAppendRequest(newAppend(1, edit))).Error)
	}
	targets, activeCount := c.getSiteNodes(targetSiteIndex), 0
	for _, node := range targets {
		node.Environment().Admission.SetMemory(capacityBytes, 0)
	}
	for index := range documentCount {
		require.Nil(t, c.Submit(sources[index%len(sources)], fmt.Sprint(index), newAppendRequest(newAppend(2, "x"))).Error)
		plan := migration.Plan{Voters: []*wire.Node{targets[index%len(targets)].Self}, FollowerCount: 2, Priority: &wire.Priority{SavingPerByte: 1}}
		for _, node := range c.Nodes()[nodesPerSite:] {
			node.Do(func() {
				if replica := getFabric(node).Engine().Find(location.DocumentKey(fmt.Sprint(index))); replica != nil && replica.IsOwner() {
					activeCount++
					getFabric(node).Migrator().Move(replica, plan, func(error) { activeCount-- })
				}
			})
		}
	}
	c.RunFor(3 * time.Second)
	initialCount := activeCount
	c.startDistantMove()
	require.True(t, c.RunUntil(3*time.Minute, c.hasMoved))
	require.Greater(t, activeCount, initialCount*3/4, "a quarter of the automatic moves finished first")
}
