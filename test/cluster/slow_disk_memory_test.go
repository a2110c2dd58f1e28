package cluster_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestFollowerWithASlowDiskStaysWithinASmallMemoryBudget(t *testing.T) {
	t.Parallel()
	const memoryMB, documentCount, roundCount = 208, 64, 40
	cluster := launchertest.Start(t, launcher.Config{
		Map: launchertest.SelectSites(t, 3), Environment: []string{fmt.Sprint("BIVANE_MEMORY_MB=", memoryMB)},
	})
	owner, follower := cluster.Nodes()[0], cluster.Nodes()[2]
	appendEdits := func(data string) {
		var requests errgroup.Group
		requests.SetLimit(8)
		for index := range documentCount {
			url := fmt.Sprintf("%s/v1/docs/notes-%d/edits", owner.ClientURL, index)
			requests.Go(func() error { return sendWithRetries(t.Context(), http.MethodPost, url, data, nil) })
		}
		require.NoError(t, requests.Wait())
	}
	appendEdits("first")
	emulateFault(emulation.Fault{SyncDelay: 1500 * time.Millisecond})(t, cluster, follower)

	var symptom error
	for round := 0; round < roundCount && symptom == nil; round++ {
		appendEdits(strings.Repeat("x", 256<<10))
		if rssMB := follower.GetUsage().RSSBytes >> 20; rssMB > memoryMB {
			symptom = fmt.Errorf("the follower's RSS is %d MiB, and memory_mb is %d", rssMB, memoryMB)
		}
	}
	knownbug.AllowFailure(t, symptom)
}
