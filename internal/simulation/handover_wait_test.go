package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/bivane/fabric/internal/emulation/geography"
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
