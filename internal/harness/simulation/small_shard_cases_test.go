package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/knownbug"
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
	s.advanceTime(10 * time.Second)
	var symptom error
	if !isShardRecovering(copied) {
		symptom = errors.New("the copy has resumed, and forms a quorum of the former voters with the removed holder")
	}
	knownbug.ExpectFailure(t, symptom)
}
