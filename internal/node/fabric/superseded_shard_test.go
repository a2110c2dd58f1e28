package fabric_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// supersededShard is a home shard whose survivor has missed its move to voters, so none of those queries the survivor.
type supersededShard struct {
	*cluster
	key      string
	survivor *world.Node
	voters   []*world.Node
	images   []world.Image
}

// loseMovedShard leaves the voters stopped, and every other node but the survivor on an empty disk.
func loseMovedShard(t *testing.T) *supersededShard {
	s := &supersededShard{cluster: startClusterForShardLoss(t), key: location.HomeShardKey(location.DocumentKey(documentID))}
	formerVoters := s.listShardHolders(s.key)
	s.survivor = formerVoters[0]
	survivorImage := s.survivor.Disk.CopyImage()
	s.drainSites(formerVoters)
	s.RunFor(time.Minute)
	s.voters = s.listShardHolders(s.key)
	for _, node := range s.voters {
		require.NotContains(t, listNames(formerVoters), node.Self.Name)
		s.images = append(s.images, node.Disk.CopyImage())
	}
	for _, node := range s.Nodes() {
		node.Crash()
		node.Disk.Wipe()
	}
	s.survivor.Disk.RollBack(survivorImage)
	for _, node := range s.Nodes() {
		if !slices.Contains(s.voters, node) {
			node.Start()
		}
	}
	s.RunFor(30 * time.Second)
	return s
}

func (c *cluster) drainSites(nodes []*world.Node) {
	for _, node := range nodes {
		require.NoError(c.t, c.setDraining(&wire.Target{Site: node.Self.Site}, true))
	}
}

// startVotersInPartition starts the voters on their original disks, where they reach only each other.
func (s *supersededShard) startVotersInPartition() (heal func()) {
	partition := s.Block(func(from, to *world.Node) bool {
		return slices.Contains(s.voters, from) != slices.Contains(s.voters, to)
	})
	for index, node := range s.voters {
		node.Disk.RollBack(s.images[index])
		node.Start()
	}
	s.RunFor(10 * time.Second)
	return partition.Heal
}

func (s *supersededShard) requireEditsAtVoters(expected ...string) {
	for _, node := range s.voters {
		require.Equal(s.t, expected, s.readEdits(s.GetSiteIndex(node), 0))
	}
}

func TestReturningMajorityOfARevivedHomeShardFormsNoSecondShard(t *testing.T) {
	s := loseMovedShard(t)
	s.reviveHomeShard()
	s.startVotersInPartition()()
	s.RunFor(2 * time.Second)
	for _, node := range s.Nodes() {
		if state := getFabric(node).Engine().Catalog().FindState(s.key); state != nil {
			require.Len(t, state.Record.Configuration.Lineage, 1, "the replica at node %q", node.Self.Name)
		}
	}
	s.appendEdits(s.GetSiteIndex(s.survivor), 1, "a")
	s.requireEditsAtVoters("a")
}

// No node in the partition can know of the revival, or tell its disk from a current one.
func TestOriginalDisksThatReachOnlyEachOtherAcknowledgeNothingAfterARevival(t *testing.T) {
	s := loseMovedShard(t)
	for _, node := range s.voters {
		node.Start()
	}
	s.RunFor(20 * time.Second)
	s.drainSites(s.voters)
	s.reviveHomeShard()
	s.appendEdits(s.GetSiteIndex(s.survivor), 1, "a")
	heal := s.startVotersInPartition()
	var symptom error
	if s.Submit(s.voters[0], documentID, &wire.Request{Operation: &wire.Request_Append{Append: newAppend(1, "other")}}).Error == nil {
		symptom = errors.New("the original disks created the document again, so it has two owners")
	}
	heal()
	s.RunFor(20 * time.Second)
	s.requireEditsAtVoters("a")
	require.Equal(t, []string{"other"}, s.salvageEdits())
	knownbug.ExpectFailure(t, symptom)
}
