package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

// The retired owner's signals are of an older term. They must not renew Y's wait for X, which cannot campaign.
func TestOnlyElectableVoterWaitsOnceForTheTargetOfAMove(t *testing.T) {
	s := newScript(t, func(config *clusterConfig) {
		sites := slices.Clone(config.sites.Sites)
		sites[len(sites)-3].Longitude, sites[len(sites)-2].Longitude = -140, 90
		config.sites = geography.NewMap(sites)
	})
	target := s.getNode("X")
	s.startMove("A", "XYZ")
	s.runUntilStep(stepVote, "X", "Y")
	s.runFor(5 * time.Millisecond)
	target.Disk.SetHung(true)
	s.runUntil(s.getReplica("X").IsLeader)
	s.runUntil(s.getReplica("Y").HasLiveLeader)
	s.getNode("Z").CutPower()
	target.CutPower()
	target.Disk.SetHung(false)
	target.Start()
	s.connectClient(viewerClient, "A")
	s.runFor(4200 * time.Millisecond)
	s.restartOnEmptyDisk(s.getNode("Z"))
	s.writeAt("A")
	s.healAndVerify()
}

// The retired owner's signals are of a newer term than Y's. They must not renew Y's wait either.
func TestVoterInOlderTermWaitsOnceForTheTargetOfAMove(t *testing.T) {
	const stepWake = "signal.SIGNAL_KIND_WAKE"
	s := newScript(t)
	s.dropStep(stepPreVote, "XYZ", anySite)
	s.dropStep(stepVote, "XYZ", anySite)
	s.startMove("A", "XYZ")
	s.runUntilStep(stepVote, "X", anySite)
	// The recovery gives A the term of X's campaign.
	retired := s.getNode("A")
	s.restartNodes(retired)
	s.runUntil(func() bool { return !s.isRecovering("A") })

	// Y starts each wait with a signal to X.
	signalCount, waitCount := s.countSteps(stepWake, "A", "Y"), s.countSteps(stepWake, "Y", "X")
	for range 4 {
		retired.Do(func() { getFabric(retired).Engine().Load(s.key).AwaitOwner(func() {}) })
		s.runFor(2 * time.Second)
	}
	require.Greater(t, s.getState("A").Term, s.getState("Y").Term)
	require.Greater(t, *signalCount, 1)
	require.LessOrEqual(t, *waitCount, 1)
	s.healAndVerify()
}
