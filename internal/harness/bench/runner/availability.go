package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/checker"
)

// maxLocatedSplits bounds the location queries after one status.
const maxLocatedSplits = 10

// measureUnavailableSplits records the highest unavailable_splits of "bivane status" 10 s after a heal that has left no fault in
// force, and the splits that it lists. It covers the documents that closed_probes leaves out, so only the first host of such a run asks.
// A status during which the next fault has started is recorded, but says nothing about the heal.
func (r *runner) measureUnavailableSplits(ctx context.Context, measured *result.Measurements) {
	if r.HostIndex > 0 || r.plan.Scenario.ClosedProbes == 0 {
		return
	}
	for _, healTime := range faults.ListQuietHeals(r.injections, checker.MaxRecoveryTime) {
		if !r.sleepUntil(ctx, healTime+checker.MaxRecoveryTime) {
			break
		}
		var status struct {
			UnavailableSplits *int                      `json:"unavailable_splits"`
			Unavailable       []result.UnavailableSplit `json:"unavailable"`
			IsPartial         bool                      `json:"partial"`
		}
		askedAt := r.getTime()
		output, err := r.cluster.RunCommand(ctx, "status", "--json") // It also fails if it has found a fault.
		if decodeErr := json.Unmarshal(output, &status); status.UnavailableSplits == nil {
			r.recordFailure(fmt.Errorf("get the status after the heal at %v: %w", healTime, errors.Join(err, decodeErr)))
			continue
		}
		endedAt := r.getTime()
		isOverlapped := faults.HasStartBetween(r.injections, askedAt, endedAt)
		measured.Statuses = append(measured.Statuses, result.Status{
			AtSeconds: askedAt.Seconds(), DurationSeconds: (endedAt - askedAt).Seconds(),
			UnavailableSplits: *status.UnavailableSplits, IsPartial: status.IsPartial, IsOverlapped: isOverlapped,
		})
		if !isOverlapped && (measured.UnavailableSplits == nil || *status.UnavailableSplits > *measured.UnavailableSplits) {
			measured.UnavailableSplits = status.UnavailableSplits
		}
		if *status.UnavailableSplits > 0 || status.IsPartial {
			r.saveStatus(output, askedAt)
			r.describeSplits(ctx, status.Unavailable, askedAt)
			measured.UnavailableSamples = append(measured.UnavailableSamples, status.Unavailable...)
		}
	}
}

func (r *runner) saveStatus(status []byte, askedAt time.Duration) {
	path := filepath.Join(r.OutputDirectory, fmt.Sprintf("status-%.0fs.json", askedAt.Seconds()))
	if err := os.WriteFile(path, status, 0o644); err != nil {
		r.recordFailure(fmt.Errorf("save the status: %w", err))
	}
}

// describeSplits adds the time to splits, and the owner to the first documents among them.
func (r *runner) describeSplits(ctx context.Context, splits []result.UnavailableSplit, askedAt time.Duration) {
	var queries sync.WaitGroup
	for index := range splits {
		split := &splits[index]
		if split.AtSeconds = askedAt.Seconds(); split.DocumentID == nil || index >= maxLocatedSplits {
			continue
		}
		queries.Go(func() {
			var location struct {
				Owner string `json:"owner"`
			}
			output, err := r.cluster.RunCommand(ctx, "doc", "locate", "--json", "--timeout=3s", "--", *split.DocumentID)
			if err == nil && json.Unmarshal(output, &location) == nil {
				split.Owner = location.Owner
			}
		})
	}
	queries.Wait()
}
