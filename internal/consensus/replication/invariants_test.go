package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

func (f fixture) commitConfiguration(edit func(*wire.Configuration)) {
	f.ProposeConfiguration(edit, nil)
	f.syncDisk()
	f.receiveAcknowledgement(2, f.log.Last().Index)
}

func addLearner(next *wire.Configuration) {
	next.Members = append(next.Members, newMember(next.NextReplicaId, wire.Role_ROLE_LEARNER))
	next.NextReplicaId++
	next.TargetOwnerId = 1
}

func TestViolationOfAnInvariantStopsTheNode(t *testing.T) {
	proposeEdit := func(edit func(*wire.Configuration)) func(fixture) {
		return func(f fixture) { f.ProposeConfiguration(edit, nil) }
	}
	for expected, violate := range map[string]func(fixture){
		"I2: voters 2 and 3": proposeEdit(func(next *wire.Configuration) { next.Members[2].Node.FailureDomain = "node-2" }),
		"I6: group 7":        proposeEdit(func(next *wire.Configuration) { next.GroupId++ }),
		"I6: configuration 3 has deleted": func(f fixture) {
			f.commitConfiguration(func(next *wire.Configuration) { next.Deleted = true })
			f.ProposeConfiguration(func(next *wire.Configuration) { next.Deleted = false }, nil)
		},
		"I7: next_replica_id would fall":   proposeEdit(func(next *wire.Configuration) { next.NextReplicaId-- }),
		"I7: replica ID 2 would be reused": proposeEdit(func(next *wire.Configuration) { next.Members[1].BootId++ }),
		"I7: replica ID 4 would be reused": func(f fixture) {
			f.commitConfiguration(addLearner)
			f.commitConfiguration(func(next *wire.Configuration) { next.Members = next.Members[:3] })
			f.ProposeConfiguration(func(next *wire.Configuration) {
				next.Members = append(next.Members, newMember(4, wire.Role_ROLE_LEARNER))
			}, nil)
		},
		"I7: replica ID 4 would not be below": proposeEdit(func(next *wire.Configuration) {
			addLearner(next)
			next.NextReplicaId--
		}),
		"I8: it would send": func(f fixture) {
			f.state.RecoveredBootId++
			f.Propose([]byte("command"))
		},
		"I8: it would handle": func(f fixture) {
			f.state.RecoveredBootId++
			f.stepMessage(&wire.RaftMessage{Type: int32(raftpb.MsgHeartbeatResp), From: 2, Term: f.Term()})
		},
		"I9: it cannot replace": func(f fixture) {
			f.ProposeConfiguration(addLearner, nil)
			f.ProposeConfiguration(addLearner, nil)
		},
		"I9: the learners": func(f fixture) {
			f.commitConfiguration(addLearner)
			f.ProposeConfiguration(func(next *wire.Configuration) { next.Members[3].Role = wire.Role_ROLE_INCOMING }, nil)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newOwnerFixture(t)
			defer func() { require.Contains(t, recover(), expected) }()
			violate(f)
		})
	}
}
