package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/format/wire"
)

// The new owner has no other replica, so no sweep runs on its node when the fifth failure domain returns.
func TestDocumentThatMovedDuringDomainShortageGrowsAfterIt(t *testing.T) {
	t.Run("unfinalized", func(t *testing.T) { checkGrowthAfterDomainShortage(t, false) })
	t.Run("finalized", func(t *testing.T) { checkGrowthAfterDomainShortage(t, true) })
}

func checkGrowthAfterDomainShortage(t *testing.T, isFinalized bool) {
	config := newSmallScriptConfig()
	config.sites = config.sites.SelectSites([]int{0, 1, 2, 3, 4})
	config.fabric.StartsUnfinalized = !isFinalized
	s := newEmptyScript(t, config)
	s.connectClient(editorClient, "A")
	s.writeAt("A")
	setDraining(s.getNode("D"), true)
	setDraining(s.getNode("E"), true)
	s.runFor(30 * time.Second)
	s.config.fabric.ReplicaCount = 5
	s.startNode("D2", "D")
	if isFinalized { // Only the setting of a majority of the nodes raises the target.
		for _, name := range []string{"D3", "D4", "D5", "D6", "D7"} {
			s.startNode(name, "D")
		}
	}
	s.runFor(30 * time.Second)

	owner, next := s.getNode("A"), s.getNamedNode("D2")
	plan := migration.Plan{Voters: []*wire.Node{next.Self, s.getNode("B").Self, s.getNode("C").Self}}
	owner.Do(func() { getFabric(owner).Migrator().Move(s.getReplica("A"), plan, func(error) {}) })
	s.runFor(10 * time.Second)
	require.Equal(t, "BCD", s.getMemberSites())
	setDraining(s.getNode("E"), false)
	s.waitForConvergence()
	require.Equal(t, "ABCDE", s.getMemberSites())
	s.requireNoViolation()
}
