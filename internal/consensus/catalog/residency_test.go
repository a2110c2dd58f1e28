package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// journal/bugs/label-check-omits-inactive-replicas.md
func TestInactiveReplicaNeedsItsLabelAtAStart(t *testing.T) {
	for _, lifecycle := range []Lifecycle{Unregistered, Quarantined} {
		f, state := newFixture(), newState(0, 1, 2)
		state.Record.Configuration.Residency = "europe"
		f.AddInactive(lifecycle, "key", state)
		require.Equal(t, "europe", f.reopen().GetMissingLabel())
		f.env.Labels = []string{"europe"}
		require.Empty(t, f.reopen().GetMissingLabel())
	}
}
