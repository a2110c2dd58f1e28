package simulation

import (
	"testing"
	"time"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func hasClusterID(node *world.Node) bool { return getFabric(node).Membership().ClusterID() != 0 }

func TestHomeShardsStartAfterDiskLossOfArbiterThatSentOnlyTheClusterID(t *testing.T) {
	s := newUninitializedScript(t, newSmallScriptConfig())
	s.runFor(3 * time.Second)
	s.startInit(s.getNode("A"))
	arbiter, _, _ := s.runUntilStep(stepPrepare, anySite, anySite)
	s.dropStep(stepStart, anySite, anySite)
	s.dropStep(stepPreVote, anySite, anySite)
	s.dropStep(stepVote, anySite, anySite)
	s.runUntil(func() bool { return len(s.listNodes(hasClusterID)) == len(s.Nodes()) })
	s.wipeDisk(arbiter)
	s.rules = nil
	arbiter.Start()
	s.runFor(30 * time.Second)
	s.writeAt("A")
}
