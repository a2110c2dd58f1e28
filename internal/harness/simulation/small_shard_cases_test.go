package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

// useFourDomains leaves only the sites A to D, which give a home shard three voters.
func useFourDomains(config *clusterConfig) {
	var sites []geography.Site
	for index, name := range strings.Split("ABCD", "") {
		sites = append(sites, geography.Site{Name: name, FailureDomain: name, Point: geography.Point{Longitude: []float64{0, 2, 4, 9}[index]}})
	}
	config.sites, config.nodeCounts = geography.NewMap(sites), config.nodeCounts[:len(sites)]
}

// The only holder of a stop token learns neither of its own removal nor of the next boot, which replaces it.
func TestStoppedCopyOfAHomeShardOfThreeDoesNotResumeWithARemovedHolder(t *testing.T) {
	s := newScript(t, useFourDomains)
	voters := s.listShardVoters()
	require.Len(t, voters, 3)
	copied, operator, holder := voters[0], voters[1], voters[2]
	heal := s.partitionSites(copied.Self.Site, operator.Self.Site)
	s.stopSiteCleanly(copied.Self.Site)
	heal()
	startStoppedCopy := s.copyDisk(copied.Self.Site)
	isolation := s.Isolate(holder)
	s.monitor.NoteDeclaredLost(holder, operator)
	operator.Do(func() { getFabric(operator).Membership().DeclareLost(holder.Self.Site, holder.Self.Name, nil) })
	copied.Start()
	s.runUntil(func() bool { return !slices.Contains(s.listShardVoters(), holder) })

	s.partitionSites(copied.Self.Site+holder.Self.Site, anySite)
	startStoppedCopy()
	isolation.Heal()
	s.runFor(10 * time.Second)
	require.True(t, isShardRecovering(copied))
}

func TestHomeShardOfThreeResumesWhenItsSilentVoterIsRemoved(t *testing.T) {
	s := newScript(t, useFourDomains)
	s.dropStep(stepReserve, anySite, anySite) // No repair replaces the silent voter.
	voters := s.listShardVoters()
	restarted, operator, silent := voters[0], voters[1], voters[2]
	silent.CutPower()
	s.stopSiteCleanly(restarted.Self.Site)
	restarted.Start()
	s.runFor(5 * time.Second)
	require.True(t, isShardRecovering(restarted))
	s.monitor.NoteDeclaredLost(silent, operator)
	operator.Do(func() { getFabric(operator).Membership().DeclareLost(silent.Self.Site, silent.Self.Name, nil) })
	s.runUntil(func() bool { return !isShardRecovering(restarted) })
	s.writeAt(restarted.Self.Site)
}
