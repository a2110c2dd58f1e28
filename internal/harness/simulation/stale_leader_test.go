package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// An election message raises its recipient's commit index without raising its term. That replica then
// answers a leader of its own term with an index that may be beyond the leader's log.
func TestLeaderStepsDownWhenFollowerHasCommittedBeyondItsLog(t *testing.T) {
	s := newScript(t, useFiveReplicas)
	node, replica := s.getNode("A"), s.getReplica("A")
	healAppends := s.dropStep(stepAppend, "A", "CDE")
	node.Do(func() {
		replica.Propose(nil)
		replica.ProposeConfiguration(func(*wire.Configuration) {}, nil)
	})
	s.runFor(50 * time.Millisecond)

	// D and E elect C, which lacks both entries.
	s.dropStep(stepPreVote, "AB", anySite)
	s.dropStep(stepAppend, "C", "ADE")
	s.dropStep(stepHeartbeat, "C", "ADE")
	healStaleAppends := s.dropStep(stepAppend, "C", "B")
	node.Do(func() { replica.HandOver(s.getState("C").ReplicaId) })
	s.runUntil(s.getReplica("C").IsLeader)

	// They then elect A, which commits both. B learns of that only from A's offer of the ownership.
	healAppends()
	for _, step := range []string{stepVote, stepAppend, stepHeartbeat} {
		s.dropStep(step, "A", "BC")
	}
	s.sendRaftMessage("D", "A", &wire.RaftMessage{Type: int32(raftpb.MsgTimeoutNow), Term: s.getState("C").Term})
	s.runUntil(replica.IsOwner)
	node.Do(func() { replica.HandOver(s.getState("B").ReplicaId) })
	s.runUntil(func() bool { return s.getState("B").Commit == s.group.Configuration().Index })
	require.True(t, s.getReplica("C").IsLeader())

	healStaleAppends()
	_, _, ack := s.runUntilStep(stepAck, "B", "C")
	require.Equal(t, s.getState("C").Term, ack.GetRaft().Term)

	// After a suspicion, a leader probes B with the term of the entry that B has acknowledged.
	follower := s.getNode("B")
	peer := getFabric(s.getNode("C")).Links().GetPeer(follower.Self)
	follower.Pause()
	s.runFor(100 * time.Millisecond)
	s.getNode("C").Do(peer.Probe)
	s.runUntil(peer.IsSuspected)
	follower.Resume()
	s.runFor(time.Second)
	require.False(t, s.getReplica("C").IsLeader())
	s.healAndVerify()
}
