package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

func TestLeaderCountsItselfOnlyAfterItsSync(t *testing.T) {
	f := newOwnerFixture(t)
	index := f.Propose([]byte("command"))
	f.endTurn()
	f.receiveAcknowledgement(2, index)
	require.Less(t, f.state.Commit, index)
	f.syncDisk()
	require.Equal(t, index, f.log.Applied().Index)
}

// This is figure 8 of the Raft paper.
func TestEntryOfAnEarlierTermCommitsOnlyWithOneOfTheCurrentTerm(t *testing.T) {
	f := newOwnerFixture(t)
	index := f.Propose([]byte("command"))
	f.winElection()
	f.receiveAcknowledgement(2, index)
	require.Less(t, f.state.Commit, index)
	f.receiveAcknowledgement(2, index+1)
	require.Equal(t, index+1, f.state.Commit)
}

func TestLeaderChecksTheTermOfAnAcknowledgement(t *testing.T) {
	f := newOwnerFixture(t)
	index := f.Propose([]byte("command"))
	f.syncDisk()
	f.receiveMessage(raftpb.MsgAppResp, &wire.RaftMessage{From: 2, Term: f.Term() - 1, Index: index})
	require.True(t, f.IsLeader())
	f.receiveMessage(raftpb.MsgAppResp, &wire.RaftMessage{From: 2, Term: f.Term() + 1, Index: index})
	require.False(t, f.IsLeader())
	require.Less(t, f.state.Commit, index)
}

func TestJointConfigurationNeedsAMajorityOfEachHalf(t *testing.T) {
	for _, order := range [][]uint64{{3, 4}, {4, 3}} {
		f := newOwnerFixture(t)
		f.ProposeConfiguration(func(next *wire.Configuration) {
			next.Members[2].Role, next.NextReplicaId = wire.Role_ROLE_OUTGOING, 6
			next.Members = append(next.Members, newMember(4, wire.Role_ROLE_INCOMING), newMember(5, wire.Role_ROLE_LEARNER))
		}, nil)
		index := f.Propose([]byte("command"))
		f.syncDisk()
		f.receiveAcknowledgement(2, index-1)
		f.receiveAcknowledgement(5, index)
		f.receiveAcknowledgement(order[0], index)
		require.Equal(t, index-1, f.state.Commit)
		f.receiveAcknowledgement(order[1], index)
		require.Equal(t, index, f.state.Commit)
	}
}

func TestRetiredMemberReceivesNoAppendOrHeartbeat(t *testing.T) {
	f := newOwnerFixture(t)
	f.ProposeConfiguration(func(next *wire.Configuration) {
		next.Members = append(next.Members, newMember(4, wire.Role_ROLE_RETIRED))
		next.NextReplicaId = 5
	}, nil)
	f.syncDisk()
	f.receiveAcknowledgement(2, f.log.Last().Index)
	f.endTurn()
	f.Propose([]byte("command"))
	f.sender.broadcastHeartbeat()
	recipients := map[uint64]bool{}
	for _, message := range f.endTurn() {
		recipients[message.To] = true
	}
	require.Equal(t, map[uint64]bool{2: true, 3: true}, recipients)
}

func TestVotersChangeOnlyThroughAJointConfiguration(t *testing.T) {
	f := newOwnerFixture(t)
	require.Panics(t, func() {
		f.ProposeConfiguration(func(next *wire.Configuration) { next.Members = next.Members[:2] }, nil)
	})
}

func TestReadNeedsTheAnswerToALaterHeartbeat(t *testing.T) {
	f := newOwnerFixture(t)
	replyCount := 0
	startRead := func() (heartbeat *wire.RaftMessage) {
		f.ReplyWhenConfirmed(func(*wire.Response) { replyCount++ }, func() *wire.Response { return nil })
		return f.endTurn()[0]
	}
	for answeredCount, heartbeat := range []*wire.RaftMessage{startRead(), startRead()} {
		require.Equal(t, answeredCount, replyCount)
		f.receiveMessage(raftpb.MsgHeartbeatResp, &wire.RaftMessage{From: 2, Term: f.Term(), Index: heartbeat.Index})
	}
	require.Equal(t, 2, replyCount)
}

// Each probe reads the member's backlog from the store, also while the member is down.
func TestProbeBeforeLargeEntriesIsNotRepeatedForEachProposal(t *testing.T) {
	f := newOwnerFixture(t)
	f.receiveAcknowledgement(3, f.log.Last().Index)
	f.Propose(make([]byte, raft.MaxMessageBytes))
	f.findProgress(3).StopPipelining()
	f.endTurn()
	for range 3 {
		f.Propose([]byte("command"))
	}
	probes := slices.DeleteFunc(f.endTurn(), func(message *wire.RaftMessage) bool { return message.GetTo() != 3 })
	require.Len(t, probes, 1)
	require.Empty(t, probes[0].Entries)
}
