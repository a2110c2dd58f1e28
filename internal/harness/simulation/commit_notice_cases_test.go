package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// D has the best log but believes that it is a learner. The others know better, but are behind their
// minimum, so none of them sends an election message.
func TestIncomingVoterLearnsItsPromotionWithoutACampaign(t *testing.T) {
	s := newScript(t)
	s.startMove("A", "ADE")
	s.runUntilStep(stepEnterJoint, "A", anySite)
	learnersIndex := s.getState("A").Record.Configuration.Index
	observeFrame := s.OnReceive
	s.OnReceive = func(from, to *world.Node, frame *wire.Frame) {
		for _, message := range frame.Messages {
			if raftMessage := message.GetRaft(); raftMessage != nil && message.Key == s.key && from == s.getNode("A") && to == s.getNode("D") {
				raftMessage.Commit = min(raftMessage.Commit, learnersIndex)
			}
		}
		observeFrame(from, to, frame)
	}
	s.dropStep(stepLeaveJoint, "A", "BCE")
	s.runUntil(func() bool { return location.IsJoint(s.getState("A").Record.Configuration) })
	s.sendRaftMessage("A", "B", &wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: s.getState("A").Term, Commit: s.getState("A").Commit})
	s.runFor(100 * time.Millisecond)
	s.OnReceive = observeFrame
	s.restartOnEmptyDisk(s.getNode("A"))
	s.restartNodes(s.getNodes("BCE")...)
	s.healAndVerify()
}
