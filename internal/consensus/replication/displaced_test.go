package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// conflictFixture is a node whose replica has become pointer. other is a live group of the same generation.
type conflictFixture struct {
	*fixtureHost
	base                       fixture
	peer                       *link.Peer
	pointer, other, registered *wire.Record
	removals                   []*wire.Record
}

func (c *conflictFixture) ReadHomeShard(_ string, done func(*wire.Record, *wire.Error)) {
	done(c.registered, nil)
}

func (c *conflictFixture) Send(_ host.ConnectionID, frame *wire.Frame) int {
	for _, message := range frame.Messages {
		if removal := message.GetRemoval(); removal != nil {
			c.removals = append(c.removals, removal.Record.CloneVT())
		}
	}
	return frame.SizeVT()
}

func newConflictFixture(t *testing.T, isDeleted bool) *conflictFixture {
	f := newFixture(t)
	c := &conflictFixture{fixtureHost: f.host, base: f, peer: f.endpoints.findByID(2).peer, pointer: f.Record().CloneVT(), other: f.Record().CloneVT()}
	f.engine.handler, f.engine.env.Network = c, c
	c.other.Configuration.GroupId++
	if c.pointer.Configuration.Deleted = isDeleted; !isDeleted {
		c.pointer.Configuration.Members = c.pointer.Configuration.Members[1:]
	}
	require.True(t, f.engine.HandleRemoval(f.key, c.pointer))
	return c
}

func (c *conflictFixture) installReplica(record *wire.Record) error {
	return c.base.importSecret().Install(c.peer, &wire.TransferHeader{
		Record: record.CloneVT(), ReplicaId: 1, SenderId: 2, Term: 5, AppliedTerm: 5, AppliedIndex: 9, TruncatedTerm: 5, TruncatedIndex: 9,
	})
}

// requireDeletionIsReported checks both ways in which a remaining replica of the deleted group learns of its deletion.
func (c *conflictFixture) requireDeletionIsReported(t *testing.T) {
	engine, groupID := c.base.engine, c.pointer.Configuration.GroupId
	report := engine.AnswerQuery(c.peer, &wire.Query{Key: c.base.key, GroupId: groupID, ReplicaId: 1})
	require.Equal(t, wire.ReplicaStatus_REPLICA_STATUS_REMOVED, report.Status)
	require.Equal(t, disk.Encode(c.pointer), disk.Encode(report.Record))
	require.Nil(t, engine.findRecipient(c.peer, c.base.key, &wire.RaftMessage{GroupId: groupID, From: 2, To: 1}))
	c.base.endTurn()
	require.Len(t, c.removals, 1)
	require.Equal(t, disk.Encode(c.pointer), disk.Encode(c.removals[0]))
}

func TestRegisteredGroupDisplacesAPointerOfAnEqualGeneration(t *testing.T) {
	for name, isDeleted := range map[string]bool{"deletion": true, "removal": false} {
		t.Run(name, func(t *testing.T) {
			c := newConflictFixture(t, isDeleted)
			c.registered = c.other
			require.Error(t, c.installReplica(c.other), "the home shard has not been read yet")
			require.Error(t, c.installReplica(c.base.Record()), "a late transfer creates the first replica again")
			require.NoError(t, c.installReplica(c.other))
			if isDeleted {
				c.requireDeletionIsReported(t)
			}
			require.False(t, c.base.engine.HandleRemoval(c.base.key, c.pointer))
		})
	}
}

func TestTombstoneRefusesAGroupThatIsNotRegisteredAsLive(t *testing.T) {
	c := newConflictFixture(t, true)
	deletedOther := c.other.CloneVT()
	deletedOther.Configuration.Deleted = true
	for _, c.registered = range []*wire.Record{nil, c.pointer, c.base.Record(), deletedOther} {
		require.Error(t, c.installReplica(c.other))
		require.Equal(t, disk.Encode(c.pointer), disk.Encode(c.base.engine.FindRecord(c.base.key)))
	}
}

func TestHintOfAnEqualGenerationKeepsTheTombstone(t *testing.T) {
	c := newConflictFixture(t, true)
	for index, record := range []*wire.Record{c.other, c.base.Record().CloneVT(), c.other} {
		record.Epoch = uint64(index) + 2
		c.base.engine.UpdateForwardingPointer(c.base.key, record)
	}
	c.requireDeletionIsReported(t)
	require.Error(t, c.installReplica(c.base.Record()))
}

func TestRegisteredGroupDisplacesATombstoneOfAHigherGeneration(t *testing.T) {
	c := newConflictFixture(t, true)
	c.pointer.Configuration.Generation = 1000
	c.base.engine.HandleRemoval(c.base.key, c.pointer)
	for _, c.registered = range []*wire.Record{c.pointer, c.other} {
		require.Error(t, c.installReplica(c.other))
	}
	require.NoError(t, c.installReplica(c.other))
	c.requireDeletionIsReported(t)
}
