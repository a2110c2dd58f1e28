package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadersOfLargeSnapshotDoNotOverflowTheLink(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 25 << 20 })
	s.largeSnapshotSeqs = []uint64{1}
	s.writeSnapshot(s.getNode("A"), 1)
	s.runFor(time.Second)
	readers := &workload{cluster: s.cluster}
	for range 70 {
		readers.clients = append(readers.clients, s.connectClient(viewerClient, "G"))
	}
	s.runUntil(func() bool { return readers.checkCaughtUp() == nil })
	s.healAndVerify()
}

func TestRequestAtAVoterDoesNotRaceTheHandover(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "DBC")
	s.runUntilStep(stepHandover, "A", "D")
	s.getNode("D").Pause()
	s.runFor(20 * time.Millisecond)
	s.getNode("B").Do(func() { s.getReplica("B").AwaitOwner(func() {}) })
	s.runFor(200 * time.Millisecond)
	require.False(t, s.isOwner("B"))
	s.getNode("D").Resume()
	s.runUntil(func() bool { return s.isOwner("D") })
	s.healAndVerify()
}

func TestReadersAtOneSiteShareTheTransferOfALargeSnapshot(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 25 << 20 })
	s.largeSnapshotSeqs = []uint64{1}
	s.writeSnapshot(s.getNode("A"), 1)
	s.runFor(time.Second)
	readers, sentBytes := &workload{cluster: s.cluster}, s.getNode("A").SentBytes
	for range 20 {
		readers.clients = append(readers.clients, s.connectClient(viewerClient, "X"))
	}
	s.runUntil(func() bool { return readers.checkCaughtUp() == nil })
	require.Less(t, s.getNode("A").SentBytes-sentBytes, 2*largeSnapshotBytes)
	s.healAndVerify()
}

// Seed 5087274: the router resent all its snapshots at once, and each overflow started that again.
func TestWritersOfLargeSnapshotsDoNotOverflowTheLink(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) { config.world.BytesPerSecond = 25 << 20 })
	s.largeSnapshotSeqs = []uint64{1}
	s.writeSnapshot(s.getNode("G"), 1)
	s.runFor(time.Second)
	s.writeAt("G")
	s.writeSnapshot(s.getNode("G"), 2)
	for range 40 {
		s.writeSnapshot(s.getNode("G"), 1)
	}
	require.Less(t, s.writeAt("G"), time.Second)
	s.healAndVerify()
}
