package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The owner returns on a disk that knows none of the present voters. Their signals are lost and no
// request arrives, so only the owner's survey can start an election.
func TestOwnerOnAnOldDiskWakesTheVotersOfTheNewestConfiguration(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyDisk("A")
	s.moveTo("A", "ADE")
	s.runFor(time.Second)
	healSignals := s.dropStep("signal.SIGNAL_KIND_WAKE", "DE", "A")
	rollBack()
	s.runFor(3 * time.Second)
	healSignals()
	s.runUntil(func() bool { return s.getState("A").Record.Configuration.Index == s.group.Configuration().Index })
	s.healAndVerify()
}

func TestClosedDocumentStaysWithItsOwner(t *testing.T) {
	s := newScript(t)
	s.runFor(time.Minute)
	require.Nil(t, s.getReplica("A"))
	s.getNode("B").Do(func() { getFabric(s.getNode("B")).Engine().Load(s.key).AwaitOwner(func() {}) })
	s.runFor(time.Second)
	require.True(t, s.isOwner("A"))
	s.healAndVerify()
}

func TestVoterDoesNotWaitForAnOwnerThatIsStopping(t *testing.T) {
	s := newScript(t)
	s.runFor(time.Minute)
	s.getNode("A").Do(getFabric(s.getNode("A")).HandOver)
	s.getNode("B").Do(func() { getFabric(s.getNode("B")).Engine().Load(s.key).AwaitOwner(func() {}) })
	s.runFor(100 * time.Millisecond)
	require.True(t, s.isOwner("B"))
}
