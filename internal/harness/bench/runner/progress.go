package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/generator"
)

const progressInterval = 5 * time.Second

func (r *runner) printf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintln(r.Progress, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// waitForStage shows progress until every generator has reached target.
func (r *runner) waitForStage(ctx context.Context, target generator.Stage) error {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for isDue := true; ctx.Err() == nil; {
		stage, progress := r.generators.getProgress()
		if isDue || stage >= target {
			r.printProgress(target, progress)
		}
		if stage >= target {
			return nil
		}
		select {
		case <-ticker.C:
			isDue = true
		case <-r.generators.changed:
			isDue = false
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (r *runner) printProgress(target generator.Stage, progress generator.Progress) {
	total, load := r.generators.documentCount, r.describeLoad()
	switch target {
	case generator.Opening, generator.Ready:
		r.printf("preparing %d documents: %d loaded, %d opened; %s", total, progress.PreloadedDocuments, progress.OpenedDocuments, load)
	case generator.Drained:
		r.printf("running, at %.0f of %.0f s: %d edits acknowledged, %d waiting, %d violations; %s",
			r.getTime().Seconds(), r.plan.Scenario.Duration.Seconds(),
			progress.AcknowledgedEdits, progress.OfferedEdits-progress.AcknowledgedEdits-progress.UnconfirmedYjsEdits, progress.Violations, load)
	default:
		r.printf("verifying %d documents: %d done, %d violations; %s", total, progress.VerifiedDocuments, progress.Violations, load)
	}
}
