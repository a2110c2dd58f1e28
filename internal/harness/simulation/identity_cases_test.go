package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
)

func (s *script) startWriteAtNode(node *world.Node) *client {
	writer := s.addClient(httpClient, func() *world.Node { return node })
	writer.submitEdits(1, 0)
	return writer
}

// replaceByClone pauses the node of site, as a hypervisor does, and waits until a copy of its disk has recovered.
func (s *script) replaceByClone(site string) (original, clone *world.Node) {
	original = s.getNode(site)
	original.Pause()
	clone = s.cloneNode(original)
	s.monitor.NoteDiskLoss(clone)
	clone.Start()
	s.runUntil(func() bool {
		return getFabric(clone).IsReady() && getFabric(clone).Statistics().Replication.RecoveringReplicas == 0
	})
	return original, clone
}

func TestSupersededProcessStaysOutAfterItsPeersRestart(t *testing.T) {
	s := newScript(t)
	original, clone := s.replaceByClone("A")
	// The restarted voter hears from the original first.
	clone.Pause()
	s.restartNodes(s.getNode("B"))
	original.Resume()
	refused := s.startWriteAtNode(original)
	s.runFor(1500 * time.Millisecond)
	clone.Resume()
	accepted := s.startWriteAtNode(clone)
	s.writeAt("B")
	s.runFor(15 * time.Second)
	require.EqualValues(t, 1, accepted.AckedCount())
	require.Zero(t, refused.AckedCount())
	require.False(t, getFabric(original).IsReady())

	s.destroyNode(clone)
	s.monitor.NoteDiskLoss(original)
	s.runUntil(func() bool { return getFabric(original).IsReady() })
	s.healAndVerify()
}

func TestRemovedNodeThatStillRunsIsNotReady(t *testing.T) {
	s := newScript(t)
	s.declareLost(s.getNode("A"))
	s.runUntil(func() bool { return !getFabric(s.getNode("A")).IsReady() })
	require.ErrorContains(t, getFabric(s.getNode("A")).Membership().CheckOwnAdmission(), "was removed")
	var refusal error
	s.getNode("A").Do(func() {
		getFabric(s.getNode("A")).Operations().Remove(&wire.Target{Site: "B"}, operations.RemoveForced, func(err error) { refusal = err })
	})
	require.ErrorContains(t, refusal, "run the command at another node")
	s.writeAt("B")
}

func TestVotersRestartAtNewAddresses(t *testing.T) {
	s := newScript(t)
	for round := range 6 {
		for _, node := range s.getNodes("ABCX") {
			node.SetAddress(fmt.Sprint(node, "-", round))
			node.Start()
			s.runUntil(func() bool { return getFabric(node).IsReady() })
		}
		s.writeAt("X")
		s.writeAt("Z")
	}
	s.healAndVerify()
}

func TestInitCompletesAfterALongPartitionOfTheArbiter(t *testing.T) {
	s := newUninitializedScript(t, newScriptConfig())
	s.runFor(3 * time.Second)
	s.startInit(s.getNode("A"))
	arbiter, _, _ := s.runUntilStep(stepPrepare, anySite, anySite)
	s.runUntil(func() bool {
		_, isWritten := arbiter.Environment().Disk.Get(disk.TableNode.Key("cluster"))
		return isWritten
	})
	partition := s.Isolate(arbiter)
	s.runFor(2 * time.Minute)
	partition.Heal()
	s.runUntil(func() bool {
		return !slices.ContainsFunc(s.Nodes(), func(node *world.Node) bool { return !getFabric(node).IsReady() })
	})
	s.healAndVerify()
}

func TestDiskFromClusterCreationDoesNotChangeFailureDomain(t *testing.T) {
	s := newUninitializedScript(t, newSmallScriptConfig())
	// The last copy before a node has the cluster's ID has its proposal, and no failure domains.
	images := map[*world.Node]world.Image{}
	s.repeatEvery(time.Millisecond, func() {
		for _, node := range s.listNodes(func(node *world.Node) bool { return s.convergedNodeCount == 0 && !getFabric(node).IsReady() }) {
			images[node] = node.Disk.CopyImage()
		}
	})
	s.initializeCluster()
	s.writeAt("A")
	node := s.listShardVoters()[1]
	s.rollBackDisk(node, images[node])
	node.Reconfigure(func(self *wire.Node) { self.FailureDomain = "unknown" })
	node.Start()
	s.runFor(3 * time.Second)
	node.Reconfigure(func(self *wire.Node) { self.FailureDomain = self.Site })
	node.Start()
	s.runFor(3 * time.Second)
	require.NoError(t, getFabric(node).Membership().CheckOwnAdmission())
	s.healAndVerify()
}

// A query waits for its dial, and another machine with the same node name takes over the address.
func TestMonitorCountsReportFromAnotherMachineOfQueriedNode(t *testing.T) {
	s := newScript(t)
	heal := s.partitionSites("A", anySite)
	s.restartNodes(s.getNode("A"))
	s.runFor(10 * time.Millisecond)
	original := s.getNode("C")
	clone, address := s.cloneNode(original), original.Self.Address
	original.SetAddress(s.allocateAddress())
	clone.SetAddress(address)
	s.destroyNode(original)
	clone.Start()
	heal()
	s.runUntil(func() bool { return !s.isRecovering("A") })
	s.healAndVerify()
}
