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
)

// TestEveryFaultAtEveryStep injects each fault at the sender and at the receiver of each step.
func TestEveryFaultAtEveryStep(t *testing.T) {
	var allFaults []fault
	for _, entry := range slices.Concat(outages, disturbances, nodeRemovals, diskLosses) {
		allFaults = append(allFaults, entry.choice)
	}
	for _, operation := range []struct {
		name  string
		start func(*script)
		steps []string
	}{
		// The first step is sent in the turn of the write, so the write must wait for the step's rule.
		{"creation", func(s *script) { s.AfterFunc(0, func() { s.startWrite("A") }) }, []string{stepPrepare, stepRegister, stepAppend, stepAck}},
		{"move", func(s *script) { s.writeAt("A"); s.startMove("A", "EDB") }, []string{
			stepReserve, stepAddLearners, stepLastChunk, stepEnterJoint, stepLeaveJoint,
			stepHandover, stepRemoveLearners, stepRemoval, stepPublish,
		}},
		{"deletion", func(s *script) { s.writeAt("A"); s.requestDeletion(s.getNode("G")) }, []string{stepDelete, stepPublish, stepRemoval}},
		{"recovery", func(s *script) { s.writeAt("A"); s.restartNodes(s.getNode("B")) }, []string{stepQuery, stepReport}},
	} {
		for _, step := range operation.steps {
			for _, chosen := range allFaults {
				for targetIndex, target := range []string{"sender", "receiver"} {
					t.Run(fmt.Sprintf("%s/%s/%s/%s", operation.name, step, chosen.name, target), func(t *testing.T) {
						runFaultAtStep(t, operation.start, step, chosen, targetIndex)
					})
				}
			}
		}
	}
}

// newSmallScriptConfig has only the sites A to G, which then also hold the home shard.
func newSmallScriptConfig() clusterConfig {
	config := newScriptConfig()
	config.sites = config.sites.SelectSites([]int{5, 6, 7, 8, 9, 10, 11})
	return config
}

func runFaultAtStep(t *testing.T, start func(*script), step string, chosen fault, targetIndex int) {
	config := newSmallScriptConfig()
	config.fabric.StartsUnfinalized = chosen.name == "previous_release" || chosen.name == "finalization"
	s := newUninitializedScript(t, config)
	s.initializeCluster()
	s.runFor(time.Second)
	s.injected.copyDisks()
	start(s)
	sender, receiver, _ := s.runUntilStep(step, anySite, anySite)
	heal := chosen.inject(s.injected, []*world.Node{sender, receiver}[targetIndex:][:1])
	s.startWrite("F")
	s.runFor(2 * time.Second)
	heal()
	s.healAndVerify()
}

func TestInitSurvivesCrashAtEveryStep(t *testing.T) {
	for _, step := range []string{stepReserve, stepPrepare, stepOutcome, stepStart, stepVote} {
		for targetIndex, target := range []string{"sender", "receiver"} {
			t.Run(step+"/"+target, func(t *testing.T) {
				s := newUninitializedScript(t, newSmallScriptConfig())
				s.runFor(3 * time.Second)
				var crashed *world.Node
				s.addRule(step, anySite, anySite, func(from, to *world.Node, _ *wire.Message) bool {
					if crashed == nil {
						crashed = []*world.Node{from, to}[targetIndex]
						crashed.Crash()
					}
					return true
				})
				s.startInit(s.getNode("A"))
				s.runUntil(func() bool { return crashed != nil })
				s.repeatInitWithout(crashed)
			})
		}
	}
}

func TestInitSurvivesCrashOfArbiterThatAloneKnowsTheClusterID(t *testing.T) {
	s := newUninitializedScript(t, newSmallScriptConfig())
	s.runFor(3 * time.Second)
	s.startInit(s.getNode("A"))
	arbiter, _, _ := s.runUntilStep(stepPrepare, anySite, anySite)
	s.runUntil(func() bool {
		_, isSynced := arbiter.Disk.Synced().Get(disk.TableNode.Key("cluster"))
		return isSynced
	})
	arbiter.Crash()
	s.repeatInitWithout(arbiter)
}

func (s *script) startInit(node *world.Node) {
	node.Do(func() { getFabric(node).Initialize(func(error) {}) })
}

func (s *script) repeatInitWithout(crashed *world.Node) {
	for _, node := range s.Nodes() {
		s.startInit(node)
		s.runFor(2 * time.Second)
	}
	crashed.Start()
	s.initializeCluster()
	s.healAndVerify()
	for _, node := range s.Nodes() {
		require.Equal(s.t, getFabric(crashed).Membership().ClusterID(), getFabric(node).Membership().ClusterID())
	}
}

func TestFaultDuringAMoveDelaysAnEditByUnderASecond(t *testing.T) {
	for _, step := range []string{stepAddLearners, stepLastChunk, stepEnterJoint, stepLeaveJoint, stepHandover, stepVote, stepRemoveLearners} {
		for _, cut := range [][2]string{{"A", anySite}, {"X", anySite}, {"X", "ABC"}} {
			t.Run(step+"/"+cut[0]+"-"+cut[1], func(t *testing.T) {
				s := newScript(t)
				s.writeAt("Y")
				s.startMove("A", "XYZ")
				s.runUntilStep(step, anySite, anySite)
				s.partitionSites(cut[0], cut[1])
				require.Less(t, s.writeAt("Y"), time.Second)
				s.healAndVerify()
			})
		}
	}
}
