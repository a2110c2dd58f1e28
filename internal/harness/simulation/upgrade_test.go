package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/storage/memory"
)

// These tests cover rule 11 of docs/internals/consensus.md.

// copyAsFormat2 returns the node's disk without the cluster state's entries, which format 2 lacks.
func copyAsFormat2(node *world.Node) world.Image {
	return node.Disk.CopyImage().EditCopy(func(store *memory.Store) {
		store.DeleteRange(disk.TableClusterEntry.Bounds())
		store.DeleteRange(disk.TableLazyEntry.Bounds())
	})
}

func (s *script) copyFormat2Disks(sites string) (rollBack func()) {
	nodes, images := s.getNodes(sites), []world.Image{}
	for _, node := range nodes {
		images = append(images, copyAsFormat2(node))
	}
	return func() {
		for index, node := range nodes {
			s.rollBackDisk(node, images[index])
			node.Start()
		}
	}
}

// listUpgradeNodes gives the names of all nodes to each node that starts from now on.
func (s *script) listUpgradeNodes() {
	for _, node := range s.Nodes() {
		s.config.fabric.UpgradeNodes = append(s.config.fabric.UpgradeNodes, node.Self.Name)
	}
}

// upgradeCluster stops every node, and starts all but those at stoppedSites on disks of format 2.
func (s *script) upgradeCluster(stoppedSites string) {
	s.listUpgradeNodes()
	for _, node := range s.Nodes() {
		node.Disk.RollBack(copyAsFormat2(node))
	}
	for _, node := range s.Nodes() {
		if !isAtSite(node, stoppedSites) {
			node.Start()
		}
	}
}

// moveUnregistered moves the document from A to DEF, and leaves the home shard unaware of that.
func (s *script) moveUnregistered() (allowPublication func()) {
	allowPublication = s.dropStep(stepPublish, anySite, anySite)
	s.startMove("A", "DEF")
	owner := s.getReplica("A")
	s.runUntil(func() bool { return location.AwaitsJointConfiguration(owner.Configuration()) })
	s.getNode("A").Do(func() { owner.MarkPublished(owner.Record()) })
	s.runUntil(func() bool { return s.getMemberSites() == "DEF" })
	s.writeAt("D")
	require.False(s.t, s.group.IsPublished())
	return allowPublication
}

func TestOldDisksWaitForUnregisteredMoveAfterUpgrade(t *testing.T) {
	for name, isCutOff := range map[string]bool{"new voters are cut off": true, "new voters cannot publish": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			rollBack := s.copyFormat2Disks("ABC")
			allowPublication := s.moveUnregistered()
			if isCutOff {
				s.partitionSites("DEF", anySite)
				allowPublication()
			}
			s.upgradeCluster("ABC")
			rollBack()
			s.startWrite("A")
			s.runFor(8 * time.Second)
			require.True(t, s.isRecovering("A"))
			s.healAndVerify()
		})
	}
}

// The new voters cannot elect an owner, so only their stored records can tell the home shard of the move.
func TestUpgradePublishesRecordsWithoutAnOwner(t *testing.T) {
	s := newScript(t)
	rollBack := s.copyFormat2Disks("ABC")
	s.moveUnregistered()()
	s.partitionSites("D", "EF")
	s.partitionSites("E", "F")
	s.upgradeCluster("")
	s.runUntil(func() bool { return getFabric(s.getNode("G")).Membership().GetEntry("upgrade/complete") != nil })
	s.partitionSites("DEF", anySite)
	rollBack()
	s.runUntilDiscarded("ABC")
	s.healAndVerify()
}

func TestFormerHomeShardVotersStayBelowInheritedPosition(t *testing.T) {
	s := newScript(t)
	former, next := s.listShardVoters(), s.getNodes("CDEFG")
	rollBack := s.copyFormat2Disks(joinSites(former...))
	s.startShardMove(former[0], next...)
	s.runUntil(func() bool { return slices.Equal(s.listShardVoters(), next) })
	s.dropStep(stepReport, "CDEFG", anySite)
	s.upgradeCluster(joinSites(former...))
	rollBack()
	s.runFor(8 * time.Second)
	for _, node := range former {
		require.True(t, isShardRecovering(node))
	}
	s.healAndVerify()
}

// Only C has applied the end of the move. It announces that position, and then loses its disk.
func TestHomeShardFindsInheritedPositionInLogs(t *testing.T) {
	s := newScript(t)
	owner, next := s.getNode("C"), s.getNodes("CDEFG")
	s.startShardMove(s.listShardVoters()[0], next...)
	s.runUntil(func() bool { return slices.Equal(s.listShardVoters(), next) })
	heal := s.partitionSites("C", anySite)
	owner.Do(func() { getFabric(owner).Halt(func() {}) })
	for _, node := range s.Nodes() {
		if node != owner {
			node.CutPower()
		}
	}
	s.runFor(3 * time.Second)
	s.upgradeCluster("")
	heal()
	allowReports := s.dropStep(stepReport, anySite, anySite)
	s.runFor(2 * time.Second)
	s.restartOnEmptyDisk(owner)
	allowReports()
	s.runUntil(func() bool { return !isShardRecovering(s.getNode("D")) })
	s.healAndVerify()
}

func TestUpgradeWaitsForStoppedNode(t *testing.T) {
	for name, resolve := range map[string]func(*script){
		"starts":               func(s *script) { s.getNode("Z").Start() },
		"starts on empty disk": func(s *script) { s.restartOnEmptyDisk(s.getNode("Z")) },
		"is declared lost": func(s *script) {
			s.destroyNode(s.getNode("Z"))
			s.getNode("G").Do(func() { getFabric(s.getNode("G")).Membership().DeclareLost("Z", "", nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.runFor(6 * time.Second)
			s.upgradeCluster("Z")
			s.runFor(5 * time.Second)
			progress := getFabric(s.getNode("A")).Recovery().DescribeProgress()
			require.Equal(t, wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, progress.Code)
			require.Contains(t, progress.Message, `at site "Z" to finish its upgrade`)
			resolve(s)
			s.writeAt("A")
		})
	}
}

func TestNewClusterHasNoUpgradeEntries(t *testing.T) {
	s := newScript(t)
	s.listUpgradeNodes()
	s.restartNodes(s.Nodes()...)
	s.writeAt("A")
	for _, node := range s.Nodes() {
		require.Empty(t, getFabric(node).Membership().ListEntries("upgrade/"))
	}
}

// removeStoredSites returns image as it would be if sites had joined after the last save of the routing table.
func removeStoredSites(image world.Image, sites string) world.Image {
	return image.EditCopy(func(store *memory.Store) {
		key := disk.TableNode.Key("overlay")
		value, _ := store.Get(key)
		state := disk.Decode[wire.OverlayState](value)
		state.Sites = slices.DeleteFunc(state.Sites, func(site *wire.SiteReport) bool { return strings.Contains(sites, site.Name) })
		store.Set(key, disk.Encode(state))
	})
}

func TestUpgradeWaitsForVotersThatNoStartedNodeKnows(t *testing.T) {
	s := newScript(t)
	images := map[*world.Node]world.Image{}
	for _, node := range s.getNodes("ABC") {
		images[node] = copyAsFormat2(node)
	}
	s.moveUnregistered()
	for _, node := range s.Nodes() {
		if isAtSite(node, "ABC") {
			s.rollBackDisk(node, removeStoredSites(images[node], "DEF"))
		} else {
			node.Disk.RollBack(removeStoredSites(copyAsFormat2(node), "DEF"))
		}
	}
	s.rules = nil
	s.listUpgradeNodes()
	for _, node := range s.listNodes(func(node *world.Node) bool { return !isAtSite(node, "DEF") }) {
		node.Start()
	}
	s.requireFormerVotersRefuse("A")
	require.Contains(t, getFabric(s.getNode("A")).Recovery().DescribeProgress().Message, "which only upgrade_nodes names")
	s.healAndVerify()
}

func TestUpgradeWaitsUntilOneNodeHasTheListOfNodes(t *testing.T) {
	s := newScript(t)
	s.runFor(6 * time.Second)
	for _, node := range s.Nodes() {
		node.Disk.RollBack(copyAsFormat2(node))
	}
	for _, node := range s.Nodes() {
		node.Start()
	}
	s.requireBlockedRecovery("A")
	require.Contains(t, getFabric(s.getNode("A")).Recovery().DescribeProgress().Message, "names of all nodes in upgrade_nodes")
	s.listUpgradeNodes()
	s.restartNodes(s.getNode("Z"))
	s.writeAt("A")
}
