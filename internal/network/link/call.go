package link

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// The errors of a call. After each, the peer may or may not have received the request.
var (
	ErrTimeout     = errors.New("no reply within the timeout")
	ErrReset       = errors.New("link was reset")
	ErrSuspected   = errors.New("peer is unreachable")
	ErrAvoided     = errors.New("peer has a fault of its network or its disk")
	ErrDiskStalled = errors.New("peer's disk does not complete syncs")
)

// Call IDs count up from the top callIDBits of the random boot ID, so a reply to an earlier boot
// matches no call of this one. 49 bits take 7 bytes on the wire.
const callIDBits = 49

// maxExtensionFactor ends the wait for a peer that is always busy and has dropped the request.
const maxExtensionFactor = 10

// callTable holds the calls that wait for a peer's replies.
type callTable struct {
	peer   *Peer
	env    *host.Environment
	byID   map[uint64]*Call
	lastID uint64
}

// Call is a request that waits for its reply.
type Call struct {
	peer *Peer
	id   uint64
	// connection carried the request. It is nil on the loopback peer.
	connection *connection
	timer      *host.Timer
	// needsDisk is set if the peer replies after a sync.
	needsDisk  bool
	isExtended bool
	// needsService is set if another node takes the request once the peer is avoided.
	needsService bool
	// frameNumber is that of the request on connection, or 0 while it is queued. progressAt is the last sign that it is running.
	frameNumber uint64
	progressAt  time.Duration
	// progressExtension is the argument of ExtendWhileProgressing.
	progressExtension time.Duration
	// done is nil once the call has ended.
	done func(*wire.Message, error)
}

// Call sends the key and body of request, which it does not modify, and runs done exactly once
// unless the call is cancelled. The call fails after timeout, when its request or reply may have
// been lost, and when the peer is or becomes suspected.
func (p *Peer) Call(request *wire.Message, timeout time.Duration, done func(reply *wire.Message, err error)) *Call {
	return p.selectCallQueue(request).Call(request, timeout, done)
}

// CallDurable is Call for a request that the peer answers after a sync. It also fails when the
// peer's disk is or becomes stalled.
func (p *Peer) CallDurable(request *wire.Message, timeout time.Duration, done func(reply *wire.Message, err error)) *Call {
	call := p.Call(request, timeout, done)
	call.needsDisk = true
	if p.monitor.IsDiskStalled() {
		call.fail(ErrDiskStalled)
	}
	return call
}

// Reply answers request with the body of reply. It does nothing if request is not a call.
func (p *Peer) Reply(request, reply *wire.Message) {
	p.queues[classifyMessage(reply)].Reply(request, reply)
}

// Reply is Peer.Reply in the class of q.
func (q *SendQueue) Reply(request, reply *wire.Message) {
	if request.CallId == 0 {
		return
	}
	message := &wire.Message{ReplyTo: request.CallId, Body: reply.GetBody()}
	// The key keeps a reply behind the key's earlier messages, which an ack has no need to wait for.
	if request.GetRequest().GetAppend() == nil {
		message.Key = request.Key
	}
	q.enqueueMessage(message)
}

// ExtendWhileBusy postpones the timeout while load can explain it. It is for a request that the caller
// would only send again, which would add to that load (I10).
func (c *Call) ExtendWhileBusy() { c.isExtended = true }

// FailWhenAvoided ends the call with ErrAvoided if the peer becomes avoided.
func (c *Call) FailWhenAvoided() { c.needsService = true }

// HasID reports whether c is the call that peer knows by id. It accepts a nil call.
func (c *Call) HasID(peer *Peer, id uint64) bool { return c != nil && c.peer == peer && c.id == id }

// Cancel ends the call without running its callback. It accepts a nil or finished call.
func (c *Call) Cancel() {
	if c == nil || c.done == nil {
		return
	}
	c.done = nil
	c.timer.Stop()
	delete(c.peer.calls.byID, c.id)
	if !c.peer.prober.isAwaited() {
		c.peer.monitor.Detector.Stop()
	}
}

// Call is Peer.Call in the class of q.
func (q *SendQueue) Call(request *wire.Message, timeout time.Duration, done func(reply *wire.Message, err error)) *Call {
	p, t := q.peer, &q.peer.calls
	t.lastID++
	call := &Call{peer: p, id: t.lastID, done: done}
	if t.byID == nil {
		t.byID = map[uint64]*Call{}
	}
	t.byID[call.id] = call
	if !p.IsSuspected() {
		call.connection = q.enqueueMessage(&wire.Message{Key: request.Key, CallId: call.id, Body: request.Body})
		if call.connection != nil && !call.connection.isBulk() {
			call.frameNumber = call.connection.sent.lastMessageNumber
		}
	}
	// enqueueMessage suspects a peer that fails the admission check.
	if p.IsSuspected() {
		p.dialler.demandRedial()
		call.fail(ErrSuspected)
		return call
	}
	startedAt := t.env.Clock.Now()
	call.timer = t.env.Clock.AfterFunc(timeout, func() {
		switch elapsed := t.env.Clock.Now() - startedAt; {
		case call.isExtended && p.IsUnderLoad() && elapsed < maxExtensionFactor*timeout:
			call.timer.Reset(timeout)
		case call.progressExtension > 0 && elapsed < timeout+call.progressExtension && call.IsProgressing():
			call.timer.Reset(progressCheckInterval)
		default:
			call.finish(nil, ErrTimeout)
		}
	})
	p.prober.awaitAcknowledgement()
	return call
}

func (c *Call) finish(reply *wire.Message, err error) {
	if done := c.done; done != nil {
		c.Cancel()
		done(reply, err)
	}
}

func (c *Call) fail(err error) {
	c.timer.Stop()
	delete(c.peer.calls.byID, c.id)
	c.peer.manager.local.deferCallback(func() { c.finish(nil, err) })
}

// failCalls fails, in call order, the calls that isAffected selects.
func (t *callTable) failCalls(err error, isAffected func(*Call) bool) {
	for _, id := range slices.Sorted(maps.Keys(t.byID)) {
		if call := t.byID[id]; isAffected(call) {
			call.fail(err)
		}
	}
}

func (t *callTable) failAllCalls(err error) {
	t.failCalls(err, func(*Call) bool { return true })
}

// resetCalls fails the calls whose request used c.
func (t *callTable) resetCalls(c *connection) {
	t.failCalls(ErrReset, func(call *Call) bool { return call.connection == c })
}
