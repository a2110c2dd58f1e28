package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestDeposedOwnerServesNoContinuedReadAfterTheDeletion(t *testing.T) {
	s := newScript(t)
	owner := s.getNode("A")
	owner.Pause()
	s.partitionSites("A", anySite)
	s.writeAt("B")
	s.requestDeletion(s.getNode("B"))
	s.runUntil(s.isDeleted)

	var response *wire.Response
	s.submitRequest(owner, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{KnownSeq: 1}}}, func(received *wire.Response) { response = received })
	owner.Resume()
	s.runUntil(func() bool { return response != nil })
	require.Nil(t, response.Page)
}

func TestDelayedHomeShardReadGivesNoFinalAnswerToAnAttemptInFlight(t *testing.T) {
	s := newEmptyScript(t, newScriptConfig())
	owner, router := s.getNode("A"), s.getNode("B")
	// These reads create the home shard and connect both nodes to it.
	for _, node := range s.getNodes("AB") {
		s.submitRequest(node, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}, s.checkCommand)
		s.runFor(time.Second)
	}

	// The home shard's response that the document does not exist arrives after the creation.
	var response *wire.Response
	s.submitWrite(router, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}, func(received *wire.Response) { response = received })
	_, shardOwner, _ := s.runUntilStep(stepShardRead, "B", anySite)
	s.startWrite("A")
	shardLink := s.Block(func(from, to *world.Node) bool { return from == shardOwner && to == router })
	s.runUntilStep(stepRegister, "A", anySite)
	ownerLink := s.Block(func(from, to *world.Node) bool { return from == router && to == owner })
	s.runUntil(func() bool { return s.isOwner("A") })
	s.runFor(50 * time.Millisecond)
	shardLink.Heal()
	s.runUntil(func() bool { return response != nil })
	require.False(t, s.isDeleted())

	ownerLink.Heal()
	s.runUntil(s.isDeleted)
	require.True(t, response.Error.IsRetryable())
}
