package overload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/histogram"
	"github.com/bivane/fabric/internal/node/admin"
)

const (
	sampleInterval = 100 * time.Millisecond
	probeInterval  = time.Second
)

// phase is a part of a run that has its own figures.
type phase struct {
	name     string
	generate func(results *tally)
}

// tally counts the results of operations.
type tally struct {
	mutex sync.Mutex
	// LatencyMs includes the operations that failed.
	LatencyMs     histogram.Histogram
	SuccessCount  int
	FailureCounts map[string]int
}

func (t *tally) recordResult(latency time.Duration, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.LatencyMs.Record(latency.Seconds() * 1000)
	if err == nil {
		t.SuccessCount++
		return
	}
	if t.FailureCounts == nil {
		t.FailureCounts = map[string]int{}
	}
	t.FailureCounts[classifyError(err)]++
}

// classifyError returns the fabric's code for err, or else its innermost message, which has no address.
func classifyError(err error) string {
	if code := client.GetErrorCode(err); code != "" {
		return code
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}

func (t *tally) String() string {
	text := fmt.Sprintf("%d succeeded; p50 %.1f, p99 %.1f, max %.1f ms",
		t.SuccessCount, t.LatencyMs.Quantile(0.5), t.LatencyMs.Quantile(0.99), t.LatencyMs.FiniteMax)
	if len(t.FailureCounts) > 0 {
		text += "; failed: " + strings.TrimPrefix(fmt.Sprint(t.FailureCounts), "map")
	}
	return text
}

func (r *run) measurePhase(ctx context.Context, measured phase) error {
	var typistOutput bytes.Buffer
	typist := exec.CommandContext(ctx, r.TypistCommand[0], slices.Concat(r.TypistCommand[1:], []string{r.target.ClientURL})...)
	typist.Stdout, typist.Env = &typistOutput, append(typist.Environ(), tokenVariable+"="+r.typistToken)
	typistInput, err := typist.StdinPipe()
	if err = errors.Join(err, typist.Start()); err != nil {
		return err
	}
	var (
		results, typistResults, connectionResults, adminResults, statusResults tally
		peakRSSBytes                                                           int64
	)
	stopMonitors := []func(){
		repeatTask(ctx, sampleInterval, func() { peakRSSBytes = max(peakRSSBytes, r.target.GetUsage().RSSBytes) }),
		startProbe(ctx, r.target.ClientURL+typistPath+"?limit=0", r.typistToken, &connectionResults),
		startProbe(ctx, r.target.AdminURL+"/readyz", r.loadToken, &adminResults),
		startProbe(ctx, r.target.AdminURL+"/metrics", r.loadToken, &adminResults),
		startProbe(ctx, r.target.AdminURL+admin.PathStatus, r.loadToken, &statusResults),
	}
	startedAt, initialCPUTime := time.Now(), r.target.GetUsage().CPUTime
	measured.generate(&results)
	seconds, cpuTime := time.Since(startedAt).Seconds(), r.target.GetUsage().CPUTime-initialCPUTime
	typistInput.Close()
	for _, stop := range stopMonitors {
		stop()
	}
	if err := errors.Join(typist.Wait(), json.Unmarshal(typistOutput.Bytes(), &typistResults)); err != nil {
		return fmt.Errorf("run the typist: %w", err)
	}
	fmt.Fprintf(r.output, "%s: %.1f s, %.2f cores, peak RSS %d MiB\n  typist: %v\n",
		measured.name, seconds, cpuTime.Seconds()/seconds, peakRSSBytes>>20, &typistResults)
	if results.LatencyMs.Count() > 0 {
		fmt.Fprintf(r.output, "  load: %.0f/s, %v\n  reads on new connections: %v\n  /readyz and /metrics: %v\n  status: %v\n",
			float64(results.SuccessCount)/seconds, &results, &connectionResults, &adminResults, &statusResults)
	}
	return nil
}

// repeatTask runs task after each interval until stop, which waits for it.
func repeatTask(ctx context.Context, interval time.Duration, task func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		for sleep(ctx, interval) {
			task()
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

// startProbe requests url repeatedly, each time on a new connection.
func startProbe(ctx context.Context, url, token string, results *tally) (stop func()) {
	prober := newHTTPClient(url, token)
	return repeatTask(ctx, probeInterval, func() {
		startedAt := time.Now()
		err := prober.sendRequest(ctx, http.MethodGet, "", nil, io.Discard)
		results.recordResult(time.Since(startedAt), err)
		prober.CloseIdleConnections()
	})
}

// writeCounters writes each node's counts of the work that load alone must not cause.
func (r *run) writeCounters(ctx context.Context) error {
	for _, node := range r.cluster.Nodes() {
		var metrics strings.Builder
		if err := newHTTPClient(node.AdminURL, r.loadToken).sendRequest(ctx, http.MethodGet, "/metrics", nil, &metrics); err != nil {
			return err
		}
		lines := slices.DeleteFunc(strings.Split(metrics.String(), "\n"), func(line string) bool {
			return !strings.HasPrefix(line, "bivane_failovers_total") && !strings.HasPrefix(line, "bivane_repairs_total")
		})
		fmt.Fprintf(r.output, "%s: %s\n", node.Name, strings.Join(lines, ", "))
	}
	return nil
}
