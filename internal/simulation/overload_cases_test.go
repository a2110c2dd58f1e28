package simulation

import (
	"testing"
	"time"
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
	s.getNode("B").Do(func() { s.getReplica("B").AwaitOwner(func() {}) })
	s.runFor(200 * time.Millisecond)
	s.getNode("D").Resume()
	s.runUntil(func() bool { return s.isOwner("D") })
	s.healAndVerify()
}
