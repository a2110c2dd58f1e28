package httpapi

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

// A client repeats an append that gets in_progress, and a load balancer may choose another node each time. Without
// client_id, all attempts must therefore use one generated ID. A request publishes its ID in the document's log before
// it answers in_progress, and each request looks for such an ID before it generates one.
const (
	// An append that ends within publicationDelay needs no publication and no claim. A publication takes one round trip.
	publicationDelay = 3 * time.Second
	// minClaimDuration is added to the time that a claim is expected to need.
	minClaimDuration = 250 * time.Millisecond
)

// errVoidAttempt is the result of a job whose edit a new owner has excluded. No client gets it.
var errVoidAttempt = protocol.NewError(protocol.CodeUnavailable, "the document's owner has changed since the start of the append")

// sharedAppend is what the document knows of the edit of a job.
type sharedAppend struct {
	clientID string
	claimID  uint64
	// mayBePublished is set once a publication has been sent, and isPublished once the document is known to have it.
	mayBePublished, isPublished bool
}

// anonymousAppend is a request for a large append without client_id.
type anonymousAppend struct {
	*call
	edits *wire.Append
	// conflict is the result of checkFirstEdit.
	conflict    *protocol.Error
	key         jobKey
	requestHash uint64
	// commandDuration is how long the last command has taken.
	commandDuration time.Duration
}

func (c *call) serveAnonymousAppend(edits *wire.Append, conflict *protocol.Error) *protocol.Error {
	if failure := c.checkStart(); failure != nil {
		return failure
	}
	a := &anonymousAppend{call: c, edits: edits, conflict: conflict, key: c.getJobKey(edits.Edits[0])}
	// A collision would acknowledge an edit that is not stored, so the hash must resist chosen bodies.
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %q %q", sha256.Sum256(edits.Edits[0]), a.key.query, a.key.subject))
	a.requestHash = binary.BigEndian.Uint64(digest[:])
	for {
		if isAnswered, failure := a.serveNextJob(); isAnswered || failure != nil {
			return failure
		}
	}
}

// serveNextJob returns neither an answer nor a failure if the request needs another job.
func (a *anonymousAppend) serveNextJob() (isAnswered bool, failure *protocol.Error) {
	current := a.jobs.takeJob(a.key)
	isJoined := current != nil
	if !isJoined {
		if current, failure = a.startAppend(); failure != nil {
			return false, failure
		}
	}
	if failure = a.awaitResult(current); failure != nil {
		a.jobs.addJob(a.key, current)
		return false, failure
	}
	if current.result.failure != nil {
		return false, a.checkFailedJob(current, isJoined)
	}
	if shared := current.shared; shared.isPublished {
		response, failure := a.submitCommand(wire.AttemptCommand_ATTEMPT_COMMAND_CLAIM, shared)
		if failure != nil && response.GetAttemptResult() == nil {
			a.jobs.addJob(a.key, current)
		}
		if failure != nil || response.GetAttemptResult().GetClientId() == "" {
			return false, failure
		}
	}
	return true, a.writeJobResult(current.result)
}

// checkFailedJob returns the answer to the request, or nil if it needs another job.
func (a *anonymousAppend) checkFailedJob(failed *job, isJoined bool) *protocol.Error {
	failure := failed.result.failure
	// The next job cannot store a second edit: the first is void, or that job finds its client ID.
	isRepeatable := failure == errVoidAttempt || failed.shared.isPublished && failure.Code == protocol.CodeUnavailable
	switch {
	case isRepeatable && time.Since(a.receivedAt) >= publicationDelay:
		return newInProgressError() // A node starts no request of that age.
	case failure == errVoidAttempt, isJoined && isRepeatable:
		return nil
	case isJoined && !failure.Retryable:
		return nil // An attempt at another node may have succeeded since the refusal.
	default:
		return failure
	}
}

// startAppend continues the edit of an earlier attempt if the document knows of one, and otherwise starts a new edit.
func (a *anonymousAppend) startAppend() (*job, *protocol.Error) {
	shared := &sharedAppend{clientID: service.MakeRequestClientID(rand.Text()), claimID: mathrand.Uint64() | 1}
	found, failure := a.submitCommandSince(a.receivedAt, wire.AttemptCommand_ATTEMPT_COMMAND_FIND, shared)
	if failure != nil {
		return nil, newAppendResult(found, failure, a.conflict).failure
	}
	if clientID := found.AttemptResult.GetClientId(); clientID != "" {
		shared.clientID, shared.isPublished = clientID, true
	}
	data, target, conflict := a.edits.Edits[0], a.target, a.conflict
	request := &wire.Request{Operation: &wire.Request_Append{Append: &wire.Append{
		ClientId: shared.clientID, FirstClientSeq: 1, Edits: a.edits.Edits, ExpectedSeq: a.edits.ExpectedSeq, IsAnonymous: true,
		Subject: a.edits.Subject, IsBot: a.edits.IsBot, RequiresDocument: a.edits.RequiresDocument,
		TokenIssuedAt: a.edits.TokenIssuedAt, AttemptEpoch: found.AttemptResult.GetEpoch(),
	}}}
	request.SetElapsed(time.Since(a.receivedAt) - a.commandDuration)
	started := a.startJob(jobSpec{body: data, run: func(ctx context.Context) jobResult {
		if len(found.Acks) > 0 {
			return newAppendResult(found, nil, conflict)
		}
		response, failure := a.submitStep(context.WithoutCancel(ctx), target, request)
		if failure == nil && len(response.Acks) == 0 {
			return jobResult{failure: errVoidAttempt}
		}
		return newAppendResult(response, failure, conflict)
	}})
	started.shared = shared
	return started, nil
}

// awaitResult returns nil once awaited has its result, and there is time to claim it. It returns in_progress only
// if a repetition at any node finds the edit.
func (a *anonymousAppend) awaitResult(awaited *job) *protocol.Error {
	shared, startedAt := awaited.shared, time.Now()
	publicationTimer := time.NewTimer(time.Until(a.receivedAt.Add(publicationDelay)))
	defer publicationTimer.Stop()
	select {
	case <-awaited.done:
		if shared.isPublished {
			return a.checkClaimDeadline(awaited, startedAt)
		}
		if !shared.mayBePublished {
			return nil
		}
	case <-publicationTimer.C:
	}
	if shared.isPublished {
		// This extends the entry's lifetime. A publication could add an entry again that was claimed and has expired.
		_, _ = a.submitCommand(wire.AttemptCommand_ATTEMPT_COMMAND_FIND, shared)
	} else {
		shared.mayBePublished = true
		response, failure := a.submitCommand(wire.AttemptCommand_ATTEMPT_COMMAND_PUBLISH, shared)
		if failure != nil {
			return newUnknownOutcome(failure.Message)
		}
		shared.isPublished = response.AttemptResult.GetClientId() != ""
		if shared.mayBePublished = shared.isPublished; !shared.isPublished {
			// A cluster version below 6 gives no result, and its in_progress holds only for this node.
			if failure = a.awaitJob(awaited); failure != nil && response.AttemptResult != nil {
				return newUnknownOutcome("the document has too many slow appends without client_id")
			}
			return failure
		}
	}
	if failure := a.awaitJob(awaited); failure != nil {
		return failure
	}
	return a.checkClaimDeadline(awaited, startedAt)
}

// checkClaimDeadline returns in_progress if the claim of a finished job's ack may time out, which would leave the outcome
// unknown. The wait for the edit since waitStartedAt estimates one commit, and the claim's may follow another one.
func (a *anonymousAppend) checkClaimDeadline(finished *job, waitStartedAt time.Time) *protocol.Error {
	claimDuration := max(a.commandDuration, 2*time.Since(waitStartedAt)) + minClaimDuration
	if finished.result.failure == nil && time.Since(a.receivedAt)+claimDuration > timeouts.RequestDeadline {
		return newInProgressError()
	}
	return nil
}

func newUnknownOutcome(cause string) *protocol.Error {
	return protocol.NewError(protocol.CodeUnavailable, "the outcome of the append is unknown: %s", cause)
}

// submitCommand is for a command that follows the edit. It has its own age, because a node refuses to start an old request.
func (a *anonymousAppend) submitCommand(command wire.AttemptCommand, shared *sharedAppend) (*wire.Response, *protocol.Error) {
	return a.submitCommandSince(time.Now(), command, shared)
}

func (a *anonymousAppend) submitCommandSince(since time.Time, command wire.AttemptCommand, shared *sharedAppend) (*wire.Response, *protocol.Error) {
	startedAt := time.Now()
	defer func() { a.commandDuration = time.Since(startedAt) }()
	return a.submitRequestSince(since, &wire.Request{Operation: &wire.Request_Append{Append: &wire.Append{
		ClientId: shared.clientID, FirstClientSeq: 1, Subject: a.edits.Subject, IsBot: a.edits.IsBot, RequiresDocument: a.edits.RequiresDocument,
		Attempt: &wire.RequestAttempt{
			Command: command, RequestHash: a.requestHash, ClaimId: shared.claimID,
			LifetimeMs: (getResultLifetime(a.edits.Edits[0]) + timeouts.Request).Milliseconds(),
		},
	}}})
}
