package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestRequestThatJoinsTheRouteOfDeletedDocumentIsAnswered(t *testing.T) {
	s := newScript(t)
	node := s.getNode("A")
	s.requestDeletion(node)
	s.runUntil(func() bool { return s.getState("A") == nil })

	var codes []wire.ErrorCode
	recordCode := func(response *wire.Response) { codes = append(codes, response.Error.GetCode()) }
	submitAppend := func(done func(*wire.Response)) {
		operation := &wire.Request_Append{Append: &wire.Append{ClientId: "writer", FirstClientSeq: 1, Edits: [][]byte{nil}}}
		getFabric(node).Service().Submit(s.id, &wire.Request{Operation: operation}, done)
	}
	node.Do(func() {
		submitAppend(func(*wire.Response) {
			require.Equal(t, 1, getFabric(node).Statistics().Routing.PendingRequests, "the second request must keep the route open")
			submitAppend(recordCode)
		})
		submitAppend(recordCode)
	})
	s.runUntil(func() bool { return len(codes) == 2 })
	require.Equal(t, []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_DELETED, wire.ErrorCode_ERROR_CODE_DELETED}, codes)
}

func TestReadOfEarlierBootDoesNotSubscribeTheNextBoot(t *testing.T) {
	s := newScript(t)
	s.writeAt("D")
	s.closeWithoutResumption()

	// The read waits at A for votes, which wait for these disks.
	for _, voter := range s.getNodes("BC") {
		voter.Disk.SetHung(true)
	}
	viewer := s.connectClient(viewerClient, "D")
	s.runUntilStep(stepVote, "A", anySite)
	s.restartNodes(s.getNode("D"))
	viewer.Close()
	s.sendRequest("D", "A", wire.NewLocateRequest(), func(*wire.Response) {})
	peer := getFabric(s.getNode("A")).Links().GetPeer(s.getNode("D").Self)
	s.runUntil(func() bool { return peer.BootID() == s.getNode("D").Environment().BootID })
	for _, voter := range s.getNodes("BC") {
		voter.Disk.SetHung(false)
	}

	s.writeAt("A")
	s.runFor(time.Second)
	require.Zero(t, s.counters[stepDelivery])
	s.healAndVerify()
}

// If B campaigned at once, it could depose C before C's first commit, and C would then do the same to B.
func TestDeposedLeaderWaitsForCandidateThatLacksItsFirstEntry(t *testing.T) {
	s := newScript(t)
	s.dropStep(stepAppend, "B", anySite)
	s.getNode("A").Do(func() { s.getReplica("A").HandOver(s.getState("B").ReplicaId) })
	s.runUntil(s.getReplica("B").IsLeader)
	s.runFor(500 * time.Millisecond)

	// This stands for a pre-vote of C that succeeded before B was elected.
	term, preVoteCount := s.getState("B").Term, s.countSteps(stepPreVote, "B", anySite)
	s.sendRaftMessage("A", "C", &wire.RaftMessage{Type: int32(raftpb.MsgTimeoutNow), Term: term})
	s.runUntil(func() bool { return s.isOwner("C") })
	require.Equal(t, term+1, s.getState("C").Term)
	require.Zero(t, *preVoteCount)
	s.healAndVerify()
}
