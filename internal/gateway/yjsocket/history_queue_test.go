package yjsocket

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
)

func TestOldestRequestLeavesTheWholeShareToOthers(t *testing.T) {
	const shareBytes = 100 << 20
	loop := capacitytest.NewLoop()
	loop.SetMemory(historyShare*shareBytes, 0)
	queue := &historyQueue{gate: loop.Gate}
	requestShare := func(sizeBytes int) bool { return (&historyMemory{queue: queue}).requestShare(sizeBytes) }

	require.True(t, requestShare(2*shareBytes))
	require.True(t, requestShare(shareBytes/2))
	require.True(t, requestShare(shareBytes/2))
	require.False(t, requestShare(shareBytes/2))
}
