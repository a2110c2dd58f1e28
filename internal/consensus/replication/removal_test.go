package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// conflictFixture is a node whose replica has become pointer. other is a live group of the same generation.
type conflictFixture struct {
	*fixtureHost
	base                       fixture
	peer                       *link.Peer
	pointer, other, registered *wire.Record
}

func (c *conflictFixture) RequestComparison(key string) {
	c.base.engine.ApplyRegistration(key, c.base.engine.catalog.FindRecord(key).Configuration, c.registered, location.SourceDecision)
}

func newConflictFixture(t *testing.T, isDeleted bool) *conflictFixture {
	f := newFixture(t)
	c := &conflictFixture{fixtureHost: f.host, base: f, peer: f.endpoints.findByID(2).peer, pointer: f.Record().CloneVT(), other: f.Record().CloneVT()}
	f.engine.registry = c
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

func TestRegisteredGroupDisplacesAPointerOfAnEqualGeneration(t *testing.T) {
	for name, isDeleted := range map[string]bool{"deletion": true, "removal": false} {
		t.Run(name, func(t *testing.T) {
			c := newConflictFixture(t, isDeleted)
			c.registered = c.other
			require.Error(t, c.installReplica(c.other), "the home shard has not been read yet")
			require.Error(t, c.installReplica(c.base.Record()), "a late transfer creates the first replica again")
			require.NoError(t, c.installReplica(c.other))
			require.False(t, c.base.engine.HandleRemoval(c.base.key, c.pointer))
		})
	}
}

func TestTombstoneRefusesAGroupThatIsNotRegisteredAsLive(t *testing.T) {
	c := newConflictFixture(t, true)
	deletedOther := c.other.CloneVT()
	deletedOther.Configuration.Deleted = true
	requireRefusal := func(expectedPointer *wire.Record) {
		require.Error(t, c.installReplica(c.other))
		require.Equal(t, disk.Encode(expectedPointer), disk.Encode(c.base.engine.catalog.FindRecord(c.base.key)))
	}
	for _, c.registered = range []*wire.Record{nil, c.pointer, c.base.Record()} {
		requireRefusal(c.pointer)
	}
	// The registered tombstone replaces the node's own at the first refusal, and causes the second.
	c.registered = deletedOther
	requireRefusal(deletedOther)
	requireRefusal(deletedOther)
}

func TestHintOfAnEqualGenerationKeepsTheTombstone(t *testing.T) {
	c := newConflictFixture(t, true)
	for index, record := range []*wire.Record{c.other, c.base.Record().CloneVT(), c.other} {
		record.Epoch = uint64(index) + 2
		c.base.engine.UpdateForwardingPointer(c.base.key, record)
	}
	require.Equal(t, disk.Encode(c.pointer), disk.Encode(c.base.engine.catalog.FindRecord(c.base.key)))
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
}
