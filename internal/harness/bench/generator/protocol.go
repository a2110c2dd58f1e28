// Package generator drives a share of a run's documents through the Go client library, checks their
// histories and measures them.
//
// A generator is a child process of the bench, because one process cannot open enough sockets. It
// reads a Job and then Commands from its standard input, and writes Updates to its standard output,
// all as JSON. It exits when its input ends, so it never outlives the bench.
package generator

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
)

const progressInterval = 500 * time.Millisecond

// Job describes the work of one generator.
type Job struct {
	Scenario   scenario.Scenario
	Injections []faults.Injection
	// ClientURLs holds the URL of each node of each site.
	ClientURLs [][]string
	NodeHosts  workload.NodeHosts
	HostIndex  int
	// HostRTT is the least real RTT to another host. It is subtracted from the delay to its nodes.
	HostRTT time.Duration
	// IsUnreplicated is set for a test server that answers without the delays between sites.
	IsUnreplicated bool
	// Token grants access to every document, if the nodes require one.
	Token string
	// TokenKey signs the tokens of the clients that have claims of their own.
	TokenKey ed25519.PrivateKey
	// AuthorityPEM is the certificate that clients trust for https URLs.
	AuthorityPEM []byte
	// IsRegional makes the generator move each document to its best core site.
	IsRegional bool
	// Index selects one of the host's Count generators.
	Index, Count int
	// DedicatedDocuments are the IDs of the documents that the last generators serve, one each.
	DedicatedDocuments []string
	// Concurrency is how many documents are preloaded, opened or verified at once.
	Concurrency int
	// StoredConcurrency replaces it for each workload.StoredDocument.
	StoredConcurrency int
	// Processors is the GOMAXPROCS of the process. With only one, a garbage collection would stall the clients.
	Processors int
}

// findGenerator returns the index of the generator of a document of this host.
func (j *Job) findGenerator(number int, documentID string) int {
	sharedCount := j.Count - len(j.DedicatedDocuments)
	if index := slices.Index(j.DedicatedDocuments, documentID); index >= 0 {
		return sharedCount + index
	}
	return number % sharedCount
}

// Command is a message from the bench. One field is set.
type Command struct {
	// Origin starts the run. It is the time at which warmup ends.
	Origin time.Time `json:",omitzero"`
	Heal   *Heal     `json:",omitempty"`
	// Verify starts the final verification.
	Verify bool `json:",omitempty"`
}

// Heal says when an injection healed.
type Heal struct {
	Injection int
	At        time.Duration
}

// Stage is what a generator is doing. Stages follow each other in this order.
type Stage int

// The stages. A generator waits for a Command in Ready and in Drained.
const (
	Preloading Stage = iota
	Opening
	Ready
	Running
	Drained
	Verifying
	Finished
)

// Progress counts a generator's work so far, warmup included.
type Progress struct {
	PreloadedDocuments, OpenedDocuments, VerifiedDocuments int
	OfferedEdits, AcknowledgedEdits, Violations            int
	// UnconfirmedYjsEdits are offered, but not waiting, because their editors expect no ack.
	UnconfirmedYjsEdits int
}

// Update is a message to the bench.
type Update struct {
	Stage Stage
	Progress
	// Measurements is set in the first update of the stages Drained and Finished.
	Measurements *result.Measurements `json:",omitempty"`
}

// Serve runs the job that it reads from input.
func Serve(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, job := json.NewDecoder(input), &Job{}
	if err := decoder.Decode(job); err != nil {
		return fmt.Errorf("read the generator's job: %w", err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	g, err := newGenerator(ctx, job)
	if err != nil {
		return err
	}
	go func() { cancel(g.readCommands(decoder)) }()
	reporter := &reporter{encoder: json.NewEncoder(output), recorder: g.recorder}
	go reporter.sendPeriodically(ctx)
	return g.runStages(ctx, reporter.setStage)
}

func (g *generator) readCommands(decoder *json.Decoder) error {
	for {
		var command Command
		switch err := decoder.Decode(&command); {
		case err != nil:
			return fmt.Errorf("read a command: %w", err)
		case command.Heal != nil:
			g.faults.heals <- *command.Heal
		default:
			g.commands <- command
		}
	}
}

// reporter writes Updates.
type reporter struct {
	mutex    sync.Mutex
	encoder  *json.Encoder
	recorder *recorder
	stage    Stage
}

func (r *reporter) setStage(stage Stage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stage = stage
	var measurements *result.Measurements
	if stage == Drained || stage == Finished {
		measurements = r.recorder.copyMeasurements()
	}
	r.sendUpdate(measurements)
}

func (r *reporter) sendPeriodically(ctx context.Context) {
	for sleepFor(ctx, progressInterval) {
		r.mutex.Lock()
		r.sendUpdate(nil)
		r.mutex.Unlock()
	}
}

// sendUpdate requires the mutex. If the bench has exited, the end of the input stops the generator.
func (r *reporter) sendUpdate(measurements *result.Measurements) {
	_ = r.encoder.Encode(Update{Stage: r.stage, Progress: r.recorder.getProgress(), Measurements: measurements})
}
