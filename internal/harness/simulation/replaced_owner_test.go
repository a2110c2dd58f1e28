package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/knownbug"
)

// In this seed, a batch of repairs replaces an owner that reaches only one of its followers. Any change of the nodes' timing
// can change the run, and journal/bugs/replaced-owner-is-not-told.md has the steps for a script.
func TestSubscriberOfAnOwnerThatABatchHasReplacedIsTold(t *testing.T) {
	var symptom error
	if violation := RunSeed(3016370, nil).Violation; violation != nil {
		symptom = violation
		require.ErrorContains(t, symptom, "silent subscriber")
	}
	knownbug.ExpectFailure(t, symptom)
}
