package operations

import (
	"errors"
	"testing"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

// journal/bug-safe-to-stop-beside-unreachable-voter.md
func TestCoVoterOfStoppingNodeIsNotSafeToStop(t *testing.T) {
	nodes := []*wire.NodeStatus{{Name: "a-1", State: StateStopping}, {Name: "b-1", State: StateHealthy, SafeToStop: true}}
	revokeSafeToStop(nodes, []*wire.StopDependency{{Node: "b-1", VoterNodes: []string{"a-1"}}})
	var symptom error
	if nodes[1].SafeToStop {
		symptom = errors.New("b-1 is safe_to_stop while a-1 is stopping")
	}
	knownbug.ExpectFailure(t, symptom)
}
