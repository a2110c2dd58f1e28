package runner

import (
	"context"
	"math"
	"sync"

	"github.com/bivane/fabric/internal/harness/bench/histogram"
	"github.com/bivane/fabric/internal/network/coordinate"
)

// measureCoordinates records the relative error of the RTT that coordinates predict, from each site
// of this host to every other site. A site is represented by its first node, if that answers.
func (r *runner) measureCoordinates(ctx context.Context, relativeErrors *histogram.Histogram) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	coordinates := make([]*coordinate.Coordinate, len(r.plan.Sites))
	var group sync.WaitGroup
	for site := range coordinates {
		group.Go(func() {
			if statistics, err := r.cluster.SiteNodes(site)[0].GetStatistics(ctx); err == nil {
				if decoded, isValid := coordinate.Decode(statistics.Coordinate); isValid {
					coordinates[site] = &decoded
				}
			}
		})
	}
	group.Wait()
	for from, origin := range coordinates {
		if origin == nil || !r.cluster.SiteNodes(from)[0].IsLocal {
			continue
		}
		for to, target := range coordinates {
			if actual := r.plan.RTT(from, to); target != nil && actual > 0 {
				relativeErrors.Record(math.Abs(float64(origin.EstimateRTT(*target))/float64(actual) - 1))
			}
		}
	}
}
