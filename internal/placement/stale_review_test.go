package placement_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/placement"
)

// A site's last node can become suspected between two steps of one review.
func TestReviewSkipsASiteThatHasJustFailed(t *testing.T) {
	for name, runStep := range placement.StaleReviewSteps {
		t.Run(name, func(t *testing.T) {
			const failedSite = west + 1
			c := startCluster(t, placement.Config{})
			editor := c.openSession(west, true)
			c.Nodes()[failedSite].Crash()
			editor.typeFor(5 * time.Second)
			hasRun := false
			c.runAt(west, func(f *fabric.Fabric) {
				placer := (*placement.Placer)(reflect.ValueOf(f).Elem().FieldByName("placer").UnsafePointer())
				runStep(placer.FindTracker(location.DocumentKey(documentID)), getSiteName(east), getSiteName(failedSite))
				hasRun = true
			})
			editor.typeFor(5 * time.Second)
			require.True(t, hasRun)
			require.Equal(t, west, c.owner)
		})
	}
}
