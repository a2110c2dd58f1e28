package operations

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bivane/fabric/internal/format/wire"
)

// journal/bugs/safe-to-stop-beside-unreachable-voter.md
func TestCoVoterOfStoppingNodeIsNotSafeToStop(t *testing.T) {
	for voter, expected := range map[*wire.NodeStatus]bool{
		{State: StateStopping}: false, {State: StateUnreachable}: false, {State: StateDiskStalled}: false,
		{State: StateRecovering, RecoveringReplicas: 1}: false, {State: StateJoining, RecoveringReplicas: 1}: false,
		{State: StateHealthy}: true, {State: StateJoining}: true, {State: StateDraining}: true,
		{State: StateFull}: true, {State: StateOverloaded}: true,
	} {
		voter.Name = "a-1"
		nodes := []*wire.NodeStatus{voter, {Name: "b-1", State: StateHealthy, SafeToStop: true}}
		revokeSafeToStop(nodes, []*wire.StopDependency{{Node: "b-1", VoterNodes: []string{"a-1"}}})
		assert.Equal(t, expected, nodes[1].SafeToStop, "%v", voter)
	}
}
