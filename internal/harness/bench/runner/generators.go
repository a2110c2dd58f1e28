package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/bivane/fabric/internal/harness/bench/generator"
	"github.com/bivane/fabric/internal/harness/bench/result"
)

const (
	// connectionsPerGenerator leaves a margin, below a limit of 20,000 open files, for each client to keep a standby and to
	// dial three nodes at once when its site fails.
	connectionsPerGenerator = 3000
	// messagesPerGenerator is the rate of edits and deliveries that one generator handles without lag.
	messagesPerGenerator = 20_000
	sessionsPerGenerator = 50_000
	// readEditsPerMessage edits of a read cost as much as one edit or delivery.
	readEditsPerMessage = 50
	// A host preloads, opens and verifies this many documents at once.
	concurrencyPerNode = 32
	minConcurrency     = 512
	maxConcurrency     = 2048
	// These bound the sums over all hosts, which would otherwise overload the node with the most home shards.
	maxClusterConcurrency, maxClusterStoredConcurrency = 16384, 40_000
	// A small stored document mostly waits for distant sites, so a processor needs this many to stay busy.
	storedConcurrencyPerProcessor = 160
)

// generatorSet is the generator processes of one host.
type generatorSet struct {
	documentCount int
	// cancelRun is called when a generator fails.
	cancelRun context.CancelCauseFunc
	// changed is signalled after each update.
	changed chan struct{}
	exits   sync.WaitGroup

	mutex     sync.Mutex
	processes []*generatorProcess
}

type generatorProcess struct {
	command *exec.Cmd
	encoder *json.Encoder
	update  generator.Update
	// cpuSeconds is the last sample, which outlasts the process.
	cpuSeconds float64
}

func newGeneratorSet(cancelRun context.CancelCauseFunc) *generatorSet {
	return &generatorSet{cancelRun: cancelRun, changed: make(chan struct{}, 1)}
}

func (r *runner) startGenerators() error {
	job := generator.Job{
		Scenario: *r.plan.Scenario, Injections: r.injections, ClientURLs: make([][]string, len(r.plan.Sites)),
		NodeHosts: r.nodeHosts, HostIndex: r.HostIndex, HostRTT: r.hostRTT, Token: r.cluster.Token(), TokenKey: r.cluster.TokenKey(),
		AuthorityPEM: r.cluster.AuthorityPEM(), IsRegional: r.Placement == placementRegional,
	}
	for _, node := range r.cluster.Nodes() {
		job.ClientURLs[node.SiteIndex] = append(job.ClientURLs[node.SiteIndex], node.ClientURL)
	}
	r.generators.documentCount = r.divideDocuments(&job)
	for range r.plan.ListStoredDocuments(r.nodeHosts, r.HostIndex) {
		r.generators.documentCount++
	}
	// In proportion to their documents, the hosts finish together.
	share := float64(r.generators.documentCount) / float64(max(1, r.plan.DocumentCount))
	hostConcurrency := min(max(minConcurrency, concurrencyPerNode*len(r.nodes)), maxConcurrency, int(share*maxClusterConcurrency))
	storedConcurrency := min(storedConcurrencyPerProcessor*runtime.GOMAXPROCS(0), int(share*maxClusterStoredConcurrency))
	job.Concurrency, job.StoredConcurrency = 1+hostConcurrency/job.Count, 1+storedConcurrency/job.Count
	for job.Index = range job.Count {
		command := exec.Command(r.GeneratorCommand[0], r.GeneratorCommand[1:]...)
		command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", job.Processors))
		command.Stderr = os.Stderr
		if err := r.generators.startProcess(command, job); err != nil {
			return fmt.Errorf("start a generator: %w", err)
		}
	}
	return nil
}

// divideDocuments sets how many generators this host's documents need, and the processors of each.
// A generator has more than two only if its documents are too few to be divided further. A document whose
// reads alone fill one has its own, or they would add to the measured latency of the other documents.
func (r *runner) divideDocuments(job *generator.Job) (documentCount int) {
	var sessionCount, messageRate, highestRate float64
	isLocal := func(_ int, documentID string, centre int) bool {
		return r.nodeHosts.FindDocumentHost(documentID, centre) == r.HostIndex
	}
	for document := range r.plan.ListDocuments(isLocal) {
		memberCount := float64(len(document.Phases[len(document.Phases)-1].Members))
		if documentCount++; document.IsSuccessor {
			continue
		}
		sessionCount += memberCount
		readRate := document.ReadsPerSecond * float64(document.Group.InitialEdits) / readEditsPerMessage
		rate := document.EditsPerSecond*(1+memberCount) + readRate
		highestRate = max(highestRate, rate)
		if readRate > messagesPerGenerator {
			job.DedicatedDocuments = append(job.DedicatedDocuments, document.ID)
		} else {
			messageRate += rate
		}
	}
	connectionCount := sessionCount / float64(r.plan.Scenario.Topology.SessionsPerConnection)
	if r.plan.Scenario.Topology.TokenLifetime.Duration > 0 {
		connectionCount = sessionCount
	}
	needed := max(connectionCount/connectionsPerGenerator, sessionCount/sessionsPerGenerator, messageRate/messagesPerGenerator)
	generatorCount := max(1, min(documentCount, int(math.Ceil(needed))))
	processorCount := int(math.Ceil(max(highestRate, messageRate/float64(generatorCount)) / messagesPerGenerator))
	job.Count, job.Processors = generatorCount+len(job.DedicatedDocuments), max(2, min(processorCount, runtime.GOMAXPROCS(0)*3/4))
	return documentCount
}

func (s *generatorSet) startProcess(command *exec.Cmd, job generator.Job) error {
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	process := &generatorProcess{command: command, encoder: json.NewEncoder(input)}
	s.mutex.Lock()
	s.processes = append(s.processes, process)
	s.mutex.Unlock()
	s.exits.Go(func() {
		stage := s.readUpdates(process, json.NewDecoder(output))
		_ = command.Wait() // ProcessState has the outcome, which is a success after SIGTERM.
		if stage != generator.Finished {
			s.cancelRun(fmt.Errorf("generator %d ended before the run did: %s", job.Index, command.ProcessState))
		}
	})
	return process.encoder.Encode(job)
}

// readUpdates returns the last stage once the process has closed its output.
func (s *generatorSet) readUpdates(process *generatorProcess, decoder *json.Decoder) generator.Stage {
	for {
		var update generator.Update
		if decoder.Decode(&update) != nil {
			return process.update.Stage
		}
		s.mutex.Lock()
		update.Measurements = cmp.Or(update.Measurements, process.update.Measurements)
		process.update = update
		s.mutex.Unlock()
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
}

func (s *generatorSet) sendToAll(command generator.Command) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, process := range s.processes {
		_ = process.encoder.Encode(command) // A generator that has exited cancels the run.
	}
}

// getProgress returns the earliest stage of any generator, and the sum of their progress.
func (s *generatorSet) getProgress() (generator.Stage, generator.Progress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stage, total := generator.Finished, generator.Progress{}
	for _, process := range s.processes {
		update := &process.update
		stage = min(stage, update.Stage)
		total.PreloadedDocuments += update.PreloadedDocuments
		total.OpenedDocuments += update.OpenedDocuments
		total.VerifiedDocuments += update.VerifiedDocuments
		total.OfferedEdits += update.OfferedEdits
		total.AcknowledgedEdits += update.AcknowledgedEdits
		total.UnconfirmedYjsEdits += update.UnconfirmedYjsEdits
		total.Violations += update.Violations
	}
	return stage, total
}

// mergeMeasurements requires that every generator has drained.
func (s *generatorSet) mergeMeasurements(total *result.Measurements) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, process := range s.processes {
		total.Merge(process.update.Measurements)
	}
}

func (s *generatorSet) sumCPUSeconds(files procfs.FS) (seconds float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, process := range s.processes {
		if running, err := files.Proc(process.command.Process.Pid); err == nil {
			status, _ := running.Stat()
			process.cpuSeconds = max(process.cpuSeconds, status.CPUTime())
		}
		seconds += process.cpuSeconds
	}
	return seconds
}

func (s *generatorSet) stopAll() {
	for _, process := range s.processes {
		_ = process.command.Process.Kill() // It may have exited already.
	}
	s.exits.Wait()
}
