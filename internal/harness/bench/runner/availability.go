package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/checker"
)

// countUnavailableSplits returns the highest unavailable_splits of "bivane status" 10 s after a heal that has left no
// fault in force. It covers the documents that closed_probes leaves out, so only the first host of such a run asks.
func (r *runner) countUnavailableSplits(ctx context.Context) (highest *int) {
	if r.HostIndex > 0 || r.plan.Scenario.ClosedProbes == 0 {
		return nil
	}
	for _, healTime := range faults.ListQuietHeals(r.injections, checker.MaxRecoveryTime) {
		if !r.sleepUntil(ctx, healTime+checker.MaxRecoveryTime) {
			break
		}
		var status struct {
			UnavailableSplits *int `json:"unavailable_splits"`
		}
		output, err := r.cluster.RunCommand(ctx, "status", "--json") // It also fails if it has found a fault.
		if decodeErr := json.Unmarshal(output, &status); status.UnavailableSplits == nil {
			r.recordFailure(fmt.Errorf("get the status after the heal at %v: %w", healTime, errors.Join(err, decodeErr)))
		} else if highest == nil || *status.UnavailableSplits > *highest {
			highest = status.UnavailableSplits
		}
	}
	return highest
}
