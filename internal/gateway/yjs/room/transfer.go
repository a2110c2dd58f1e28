package room

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
)

const (
	// maxUndividedBytes is the largest update that needs no transfer. It takes 26 s at 40 kbit/s.
	maxUndividedBytes = 128 << 10
	firstPartBytes    = 64 << 10
	maxPartBytes      = 16 << 20
	// partDuration leaves a link a margin of 6 before y-websocket's timeout of 30 s.
	partDuration = 5 * time.Second
	// maxPartGrowth bounds the error of a rate that was measured during a burst.
	maxPartGrowth          = 8
	maxUnfinishedDownloads = 1 << 16
	// awarenessTimeout saves a round trip if the awareness message is directly behind the sync step 1.
	awarenessTimeout = 2 * time.Millisecond
)

// transfer is a large update on its way to one member.
//
// It is one message, because only that is atomic whatever the receiver has. But y-websocket reconnects
// after 30 s without a complete message. A client that returns after such a failure therefore gets its
// sync step 2 in parts, if no other provider can make Yjs apply half of a change. They are cut for the state
// vector that it has just sent. Its local cache, which races with the first connection of a page, has loaded by then.
type transfer struct {
	messageType yjs.MessageType
	update      []byte
	// vector is nil unless the update answers the first sync step 1 of the connection.
	vector yjs.StateVector
	// memory, which may be nil, covers vector. sendUpdate releases it.
	memory *capacity.Reservation
}

// downloadKey identifies one client's copy of a document across its connections. The clients of one subject
// that have no awareness state share a key.
type downloadKey struct {
	authorKey
	yjsClient uint64
}

// sendUpdate requires that the member has every update of the room after this one.
func (r *room) sendUpdate(c *connection, next transfer) {
	if len(next.update) <= maxUndividedBytes {
		r.sendToMember(c, next.messageType, next.update)
		next.memory.Release()
		return
	}
	c.member.suspended, c.member.isTransferring = r.merged.Content.StateVector(), true
	go func() {
		c.runTransfer(next)
		next.memory.Release()
		r.finishTransfer(c)
	}()
}

// runTransfer returns when the client has received the update, or has left.
func (c *connection) runTransfer(current transfer) {
	downloads, key := c.handler.unfinishedDownloads, downloadKey{authorKey: c.getAuthorKey()}
	// The awareness message follows the first sync step 1, so a client that has sent none before a pong has no state.
	if current.vector != nil && c.identity.WaitForYjsClient(awarenessTimeout) == 0 && c.socket.WaitUntilReceived() != nil {
		return
	}
	key.yjsClient = c.identity.WaitForYjsClient(0)
	startedAt, found, _ := downloads.PeekOrAdd(key, time.Now())
	hasFailed := found && time.Since(startedAt) >= c.handler.config.Limits.DownloadTimeout
	var pieces yjs.Pieces
	if hasFailed && current.vector != nil {
		pieces = c.divideUpdate(current)
	}
	if !pieces.IsEmpty() {
		c.sendPieces(current.messageType, pieces)
	} else {
		c.sendMessage(current.messageType, current.update)
	}
	if c.socket.WaitUntilReceived() == nil {
		downloads.Remove(key)
	}
}

// divideUpdate returns no pieces if the client could see half of a change.
func (c *connection) divideUpdate(current transfer) yjs.Pieces {
	defer c.handler.config.Compaction.AdmitInput(len(current.update))()
	pieces := yjs.ParseValidUpdate(current.update).Divide(current.vector)
	if c.isSingleProvider || pieces.IsAtomicForAnyReceiver() {
		return pieces
	}
	return yjs.Pieces{}
}

// sendPieces makes each part as large as the link allows, because Yjs encodes everything that is pending
// again for each of them. It does not wait for the receipt of the last part.
func (c *connection) sendPieces(messageType yjs.MessageType, pieces yjs.Pieces) {
	gate := c.handler.config.Gate
	worker, memory := gate.NewWorker(admission.Read), gate.NewReservation(admission.Read)
	defer memory.Release()
	if failure := memory.TryResize(pieces.MemoryBytes()); failure != nil {
		c.closeWithError(failure)
		return
	}
	for partBytes := firstPartBytes; ; {
		worker.Yield()
		var part []byte
		if part, pieces = pieces.CutPart(partBytes); pieces.IsEmpty() {
			c.sendMessage(messageType, part)
			return
		}
		sentAt := time.Now()
		c.sendMessage(yjs.MessageUpdate, part)
		if c.socket.WaitUntilReceived() != nil {
			return
		}
		maxBytes := min(max(gate.GetFreeBytes(admission.Background), firstPartBytes), maxPartBytes)
		partBytes = choosePartBytes(len(part), time.Since(sentAt), pieces.SizeBytes(), maxBytes)
	}
}

// choosePartBytes returns the size of the part after one of lastBytes, which arrived after elapsed.
func choosePartBytes(lastBytes int, elapsed time.Duration, remainingBytes, maxBytes int) int {
	linkBytes := int(min(float64(lastBytes)*partDuration.Seconds()/elapsed.Seconds(), float64(maxBytes)))
	trustedBytes := maxPartGrowth * max(lastBytes, firstPartBytes)
	if trustedBytes < remainingBytes && remainingBytes <= linkBytes {
		// Only the last part is never pending, so this one is just large enough to make the next the last.
		return min(trustedBytes, remainingBytes/maxPartGrowth)
	}
	return min(linkBytes, trustedBytes)
}

// handleTokenEnd closes the connection, so that the client reconnects with provider.params, which the
// application may have refreshed. A transfer that started before an expiry ends first, as an HTTP response
// does. The client would otherwise never finish one that takes longer than its tokens last.
func (c *connection) handleTokenEnd(failure *protocol.Error) {
	c.room.mutex.Lock()
	defer c.room.mutex.Unlock()
	if c.member.isTransferring && failure.Code == protocol.CodeTokenExpired && c.refusal.CompareAndSwap(nil, failure) {
		c.member.expiry = failure
	} else {
		c.closeWithCode(socket.CloseTryAgainLater, failure)
	}
}

func (r *room) finishTransfer(c *connection) {
	// The call of handleTokenEnd may still be to come.
	r.mutex.Lock()
	token := c.token
	r.mutex.Unlock()
	_, tokenFailure := c.handler.config.Verifier.Authorize(token, r.documentID, auth.Read)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure := cmp.Or(c.member.expiry, tokenFailure); failure != nil {
		c.closeWithCode(socket.CloseTryAgainLater, failure)
	}
	if c.socket.Context().Err() != nil {
		return
	}
	c.member.isTransferring = false
	if c.member.requested == nil || c.member.hasRestarted {
		r.sendMissed(c, yjs.MessageUpdate)
		r.synchronizeMember(c)
		return
	}
	// The state vector of a sync step 1 that the same Y.Doc has sent meanwhile would start the same transfer again.
	c.member.replaceRequest(nil)
	r.sendMissed(c, yjs.MessageSyncStep2)
}
