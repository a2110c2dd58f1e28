package httpapi

import (
	"context"
	"hash/maphash"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/security/auth"
)

// HTTP has no way to say that a write is still running: the status comes first, and common clients take an
// informational one for the final one. So a write that can outlast the deadline runs as a job. Its request is then
// answered with in_progress, the job continues, and the client's repetition takes its result.
const (
	// maxJobDuration only ends a job whose node has stopped. Each step has its own deadline.
	maxJobDuration = time.Hour
	maxJobKeys     = 4096
	// A result is kept for minResultLifetime, and for as long as the repetition's body takes at minUploadBytesPerSecond.
	minResultLifetime       = 30 * time.Second
	minUploadBytesPerSecond = 256 << 10
)

// attemptParameters may differ between the attempts of one request.
var attemptParameters = []string{"fence_count", "is_retry", "min_seq"}

// jobKey is equal for a request and its repetitions.
type jobKey struct {
	method, path, query, subject string
	bodyBytes                    int
	bodyHash                     uint64
}

// jobResult is a failure, or else the body and the status of a success.
type jobResult struct {
	failure *protocol.Error
	status  int
	body    any
	// refusalFence is the argument of Target.OnRefusal, or nil.
	refusalFence *wire.Request
}

func newJobResult(body any, failure *protocol.Error) jobResult {
	return jobResult{failure: failure, status: http.StatusOK, body: body}
}

type job struct {
	cancel context.CancelFunc
	// done is closed once result and expiresAt are set.
	done      chan struct{}
	result    jobResult
	expiresAt time.Time
	// shared is set for an append without client_id. The request that has taken the job owns it.
	shared *sharedAppend
}

func (j *job) isExpired() bool {
	select {
	case <-j.done:
		return time.Now().After(j.expiresAt)
	default:
		return false
	}
}

// jobTable holds the jobs for which no request is waiting. A job answers one request, so two
// clients that send equal appends still get two edits.
type jobTable struct {
	seed maphash.Seed

	mutex sync.Mutex
	jobs  *simplelru.LRU[jobKey, []*job]
}

func newJobTable() *jobTable {
	jobs, _ := simplelru.NewLRU[jobKey, []*job](maxJobKeys, nil) // It fails only for a size below 1.
	return &jobTable{seed: maphash.MakeSeed(), jobs: jobs}
}

func (t *jobTable) addJob(key jobKey, added *job) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	jobs, _ := t.jobs.Peek(key)
	t.jobs.Add(key, append(jobs, added))
}

// takeJob returns nil if key has no job.
func (t *jobTable) takeJob(key jobKey) (taken *job) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	jobs, _ := t.jobs.Peek(key)
	for ; len(jobs) > 0 && taken == nil; jobs = jobs[1:] {
		if !jobs[0].isExpired() {
			taken = jobs[0]
		}
	}
	if t.jobs.Remove(key); len(jobs) > 0 {
		t.jobs.Add(key, jobs)
	}
	return taken
}

// jobSpec describes the job of a request.
type jobSpec struct {
	body []byte
	// run must not use the call's request or response, which it may outlast.
	run func(context.Context) jobResult
	// prepareJoin, unless it is nil, runs before the request waits for the job of an earlier attempt.
	prepareJoin func() *protocol.Error
	// acceptJoined, unless it is nil, reports whether the final result of such a job also answers this request. After
	// false the request starts its own job. After a failure, the result remains for the next repetition.
	acceptJoined func(jobResult) (bool, *protocol.Error)
}

func (c *call) getJobKey(body []byte) jobKey {
	values := maps.Clone(c.query.values)
	for _, name := range attemptParameters {
		values.Del(name)
	}
	return jobKey{c.request.Method, c.request.URL.EscapedPath(), values.Encode(), c.target.Subject, len(body), maphash.Bytes(c.jobs.seed, body)}
}

// serveJob answers the request with the result of its job, or returns a failure.
func (c *call) serveJob(spec jobSpec) *protocol.Error {
	if failure := c.checkStart(); failure != nil {
		return failure
	}
	key := c.getJobKey(spec.body)
	if joined := c.jobs.takeJob(key); joined != nil {
		isAnswer, failure := c.joinJob(joined, spec)
		if failure != nil {
			c.jobs.addJob(key, joined)
			return failure
		}
		if isAnswer {
			return c.writeJobResult(joined.result)
		}
	}
	started := c.startJob(spec)
	// A client that leaves before it is told to repeat the request may never do that.
	defer context.AfterFunc(c.request.Context(), started.cancel)()
	if failure := c.awaitJob(started); failure != nil {
		c.jobs.addJob(key, started)
		return failure
	}
	return c.writeJobResult(started.result)
}

func (c *call) joinJob(joined *job, spec jobSpec) (isAnswer bool, failure *protocol.Error) {
	if spec.prepareJoin != nil {
		failure = spec.prepareJoin()
	}
	if failure == nil {
		failure = c.awaitJob(joined)
	}
	switch {
	case failure != nil:
		return false, failure
	case joined.result.failure.GetRetryable():
		// The outcome is unknown, so only the client can decide whether another attempt is safe.
		return true, nil
	case spec.acceptJoined == nil:
		return true, nil
	default:
		return spec.acceptJoined(joined.result)
	}
}

func getResultLifetime(body []byte) time.Duration {
	return minResultLifetime + time.Duration(len(body))*time.Second/minUploadBytesPerSecond
}

// startJob passes the request's memory to the job. A revocation of its token ends the job's context.
func (c *call) startJob(spec jobSpec) *job {
	ctx, cancel := context.WithTimeout(context.Background(), maxJobDuration)
	started, gate, bodyMemory := &job{cancel: cancel, done: make(chan struct{})}, c.config.Gate, c.bodyMemory
	lifetime, run := getResultLifetime(spec.body), spec.run
	c.bodyMemory = nil
	gate.Reserve(admission.Background, callBytes)
	ctx, stopWatch := c.config.Verifier.BindContext(ctx, c.grant, auth.Scope{ID: c.target.DocumentID})
	go func() {
		started.result = run(ctx)
		stopWatch()
		started.expiresAt = time.Now().Add(lifetime)
		cancel()
		bodyMemory.Release()
		gate.Release(admission.Background, callBytes)
		close(started.done)
	}()
	return started
}

// awaitJob returns nil once awaited has its result.
func (c *call) awaitJob(awaited *job) *protocol.Error {
	deadline := time.NewTimer(time.Until(c.receivedAt.Add(timeouts.GatewayDeadline)))
	defer deadline.Stop()
	select {
	case <-awaited.done:
		return nil
	case <-deadline.C:
		if failure := c.checkStall(); failure != nil {
			return failure
		}
		return newInProgressError()
	}
}

func newInProgressError() *protocol.Error {
	return protocol.NewError(protocol.CodeInProgress, "the request needs more time and continues at this node; repeat it to get its result")
}

func (c *call) writeJobResult(result jobResult) *protocol.Error {
	if result.failure == nil {
		writeJSON(c.response, result.status, result.body)
	}
	return result.failure
}
