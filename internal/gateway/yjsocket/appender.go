package yjsocket

import (
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	retryDelay = 100 * time.Millisecond
	// retryTimeout is how long edits are retried without progress, also after their client has left.
	retryTimeout = time.Minute
	// maxMergeBytes bounds the queued updates that are merged into one edit.
	maxMergeBytes = largeInputBytes
)

// pendingEdit is an unacknowledged edit.
type pendingEdit struct {
	data []byte
	// acquiredSizes has the argument of socket.Conn.Acquire for each update in data.
	acquiredSizes []int
	// response receives the result of the last attempt.
	response chan *wire.Response
}

// appender stores one connection's updates, in order and exactly once.
type appender struct {
	connection *connection
	clientID   string
	signal     chan struct{}
	start      sync.Once
	worker     sync.WaitGroup

	// The goroutine of runWorker owns these fields. sent[0] has firstClientSeq.
	firstClientSeq uint64
	sent           []*pendingEdit
	// failingSince is zero unless the last result was an error.
	failingSince time.Time

	mutex                  sync.Mutex
	queue                  [][]byte
	isFinishing, hasFailed bool
}

func newAppender(c *connection, identity author) *appender {
	return &appender{connection: c, clientID: identity.clientID, firstClientSeq: identity.nextClientSeq, signal: make(chan struct{}, 1)}
}

// enqueueEdit waits while the connection has too many unacknowledged bytes. It discards data only
// if the connection is closed.
func (a *appender) enqueueEdit(data []byte) {
	if a.connection.socket.Acquire(len(data)) != nil {
		return
	}
	a.start.Do(func() { a.worker.Go(a.runWorker) })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasFailed {
		a.connection.socket.Release(len(data))
		return
	}
	a.queue = append(a.queue, data)
	notifyReceiver(a.signal)
}

// waitUntilFinished waits until every edit is stored or has failed.
func (a *appender) waitUntilFinished() {
	a.mutex.Lock()
	a.isFinishing = true
	a.mutex.Unlock()
	notifyReceiver(a.signal)
	a.worker.Wait()
	if !a.hasFailed {
		a.connection.handler.releaseAuthor(a.connection.room.documentID, author{a.clientID, a.firstClientSeq})
	}
}

func (a *appender) runWorker() {
	for {
		isFinishing := a.sendQueue()
		var response chan *wire.Response
		if len(a.sent) > 0 {
			response = a.sent[0].response
		} else if isFinishing {
			return
		}
		select {
		case <-a.signal:
		case result := <-response:
			if !a.handleResult(result.Error) {
				a.connection.closeWithError(problem.FromWire(result.Error))
				a.discardEdits()
				return
			}
		case <-a.connection.handler.ctx.Done():
			a.discardEdits()
			return
		}
	}
}

// sendQueue sends edits until the client's window is full or the queue is empty. It reports whether
// the queue will stay empty.
func (a *appender) sendQueue() (isFinishing bool) {
	for len(a.sent) < service.ClientWindowSize {
		updates, isFinishing := a.takeUpdates(service.ClientWindowSize - len(a.sent))
		if len(updates) == 0 {
			return isFinishing
		}
		edit := &pendingEdit{data: yjs.MergeValidUpdates(updates)}
		for _, update := range updates {
			edit.acquiredSizes = append(edit.acquiredSizes, len(update))
		}
		a.sent = append(a.sent, edit)
		a.sendEdit(len(a.sent) - 1)
	}
	return false
}

// takeUpdates removes the updates of the next edit: one, unless the queue exceeds the freeCount
// edits that the window allows. Merging then removes the limit of one window per round trip.
func (a *appender) takeUpdates(freeCount int) (updates [][]byte, isFinishing bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	count, byteCount := 0, 0
	for _, data := range a.queue {
		byteCount += len(data)
		if count > 0 && (len(a.queue) <= freeCount || byteCount > maxMergeBytes) {
			break
		}
		count++
	}
	updates = slices.Clone(a.queue[:count])
	clear(a.queue[:count])
	a.queue = a.queue[count:]
	return updates, a.isFinishing
}

func (a *appender) sendEdit(index int) {
	response := make(chan *wire.Response, 1)
	a.sent[index].response = response
	request := &wire.Append{ClientId: a.clientID, FirstClientSeq: a.firstClientSeq + uint64(index), Edits: [][]byte{a.sent[index].data}}
	a.connection.session.Append(request, func(result *wire.Response) { response <- result })
}

// handleResult processes the result of the first sent edit, and reports whether to continue.
func (a *appender) handleResult(failure *wire.Error) bool {
	if failure == nil {
		a.releaseEdit(a.sent[0])
		a.sent[0] = nil
		a.sent = a.sent[1:]
		a.firstClientSeq++
		a.failingSince = time.Time{}
		return true
	}
	if a.failingSince.IsZero() {
		a.failingSince = time.Now()
	}
	if !failure.IsRetryable() || time.Since(a.failingSince) > retryTimeout {
		return false
	}
	if failure.Code == wire.ErrorCode_ERROR_CODE_SITE_ISOLATED {
		a.connection.closeWithError(problem.FromWire(failure))
	}
	return a.resendEdits()
}

// resendEdits waits for the results of the later edits, and then sends all edits again.
func (a *appender) resendEdits() bool {
	for _, edit := range a.sent[1:] {
		select {
		case <-edit.response:
		case <-a.connection.handler.ctx.Done():
			return false
		}
	}
	time.Sleep(retryDelay)
	for index := range a.sent {
		a.sendEdit(index)
	}
	return true
}

func (a *appender) releaseEdit(edit *pendingEdit) {
	for _, size := range edit.acquiredSizes {
		a.connection.socket.Release(size)
	}
}

func (a *appender) discardEdits() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, edit := range a.sent {
		a.releaseEdit(edit)
	}
	for _, data := range a.queue {
		a.connection.socket.Release(len(data))
	}
	a.sent, a.queue, a.hasFailed = nil, nil, true
}
