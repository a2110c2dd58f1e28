package simulation

import (
	"testing"
	"time"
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
