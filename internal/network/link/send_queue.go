package link

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// A message uses the control connection, and waits for nothing, up to maxUrgentBytes if edits wait for
	// it, and otherwise up to maxSmallBytes.
	maxUrgentBytes = 16 << 10
	maxSmallBytes  = 2 << 10
	// fullQueueBytes is enough to keep a connection in use until the senders have resumed.
	fullQueueBytes = 256 << 10
)

// SendQueue sends one class of messages to one peer. Large messages wait here, and not in a socket, so that
// the uplink can still put those of another class or peer first.
type SendQueue struct {
	peer        *Peer
	class       admission.Class
	messages    []queuedMessage
	queuedBytes int
	waiters     []capacityWaiter
	// isReady is set while the uplink holds the queue, and isResuming while resumeWaiters is due.
	isReady, isResuming bool
}

type queuedMessage struct {
	message   *wire.Message
	sizeBytes int
	// connection is chosen at once, so that the message is lost with it and never reaches a later boot.
	connection *connection
	// stream is nil for a message without a key.
	stream *orderedStream
	// callID is that of the call which the message or fragment belongs to, or 0.
	callID uint64
}

type capacityWaiter struct {
	sizeBytes int
	resume    func()
}

// GetQueue returns the queue of class. The methods of Peer choose a queue by the body of the message.
func (p *Peer) GetQueue(class admission.Class) *SendQueue { return &p.queues[class] }

func classifyMessage(message *wire.Message) admission.Class {
	switch body := message.GetBody().(type) {
	case *wire.Message_Request, *wire.Message_Delivery, *wire.Message_Interest, *wire.Message_PresenceUpdate:
		return admission.Edit
	case *wire.Message_Response:
		if body.Response.GetPage() == nil {
			return admission.Edit
		}
		return admission.Read
	case *wire.Message_ContentChunk, *wire.Message_ArchiveResult, *wire.Message_BroadcastRelay:
		return admission.Read
	case *wire.Message_ArchiveCall:
		if body.ArchiveCall.IsAwaited {
			return admission.Read
		}
		return admission.Background
	case *wire.Message_Chunk:
		return admission.Move
	default:
		return admission.Control
	}
}

// selectCallQueue puts an awaited upload in the Read queue only if that has capacity which no sender waits for.
// Uploads do not obey IsFull, so those of a bulk deletion would otherwise keep every large read out of that queue.
func (p *Peer) selectCallQueue(request *wire.Message) *SendQueue {
	q := &p.queues[classifyMessage(request)]
	if isUpload(request) && (len(q.waiters) > 0 || q.IsFull(request.SizeVT())) {
		return &p.queues[admission.Background]
	}
	return q
}

// isUpload reports whether a large message must assume a slow link. All nodes start their uploads together when an archiver
// returns, so each has a small part of its downlink, and a full initial window would block the connection for over a minute.
func isUpload(message *wire.Message) bool { return message.GetArchiveCall() != nil }

// Send is Peer.Send in the class of q.
func (q *SendQueue) Send(message *wire.Message) {
	if message.CallId != 0 || message.ReplyTo != 0 {
		message = &wire.Message{Key: message.Key, Body: message.Body}
	}
	q.enqueueMessage(message)
}

// SendAwaited is Peer.SendAwaited in the class of q.
func (q *SendQueue) SendAwaited(message *wire.Message) {
	q.Send(message)
	q.peer.prober.awaitAcknowledgement()
}

// IsLarge reports whether a message of sizeBytes can wait in a queue whatever its class.
func IsLarge(sizeBytes int) bool { return sizeBytes > maxUrgentBytes }

func (q *SendQueue) isSmall(sizeBytes int) bool {
	return sizeBytes <= maxSmallBytes || q.class <= admission.Edit && !IsLarge(sizeBytes)
}

// IsFull reports whether the sender of a message of sizeBytes should wait, or refuse its request. This is what
// bounds the queue. An empty queue takes a message of any size.
func (q *SendQueue) IsFull(sizeBytes int) bool {
	if q.queuedBytes == 0 || q.isSmall(sizeBytes) {
		return false
	}
	return q.queuedBytes >= fullQueueBytes || q.peer.manager.env.Admission.GetFreeBytes(q.class) < sizeBytes
}

// IsOverfull reports whether a message of sizeBytes would wait behind far more than senders that obey IsFull can queue.
func (q *SendQueue) IsOverfull(sizeBytes int) bool {
	return q.queuedBytes >= 2*fullQueueBytes && !q.isSmall(sizeBytes)
}

// AwaitCapacity calls resume once the queue is not full for sizeBytes. Callers resume in order, and bound their number.
func (q *SendQueue) AwaitCapacity(sizeBytes int, resume func()) {
	q.waiters = append(q.waiters, capacityWaiter{sizeBytes, resume})
	q.scheduleWaiters()
}

func (q *SendQueue) scheduleWaiters() {
	if len(q.waiters) > 0 && !q.isResuming && !q.IsFull(q.waiters[0].sizeBytes) {
		q.isResuming = true
		q.peer.manager.env.Admission.Post(q.class, q.resumeWaiter)
	}
}

// resumeWaiter runs one waiter in each event, because a waiter reads and encodes a large message.
func (q *SendQueue) resumeWaiter() {
	if next := q.waiters[0]; !q.IsFull(next.sizeBytes) {
		q.waiters[0], q.waiters = capacityWaiter{}, q.waiters[1:]
		next.resume()
	}
	q.isResuming = false
	q.scheduleWaiters()
}

// enqueueMessage returns the connection that will carry message, or nil if it needs none or was discarded.
func (q *SendQueue) enqueueMessage(message *wire.Message) *connection {
	p := q.peer
	m := p.manager
	m.env.Admission.NoteStep()
	if p.IsSelf() {
		m.local.messages = append(m.local.messages, message)
		return nil
	}
	if p.IsSuspected() && !p.IsConnected() || p.dialler.ensureControl() == nil {
		p.losses.hasDiscarded = true
		return nil
	}
	sizeBytes := message.SizeVT()
	if stream := p.bulk.connection.findStream(message); stream != nil {
		return p.queues[stream.class].pushMessage(message, sizeBytes)
	}
	if !q.isSmall(sizeBytes) && (isUpload(message) || !p.bulk.borrowControl(sizeBytes)) {
		return q.pushMessage(message, sizeBytes)
	}
	p.control.addToFrame(message, sizeBytes)
	return p.control
}

func (q *SendQueue) pushMessage(message *wire.Message, sizeBytes int) *connection {
	if sizeBytes > maxAttachedBytes {
		message = q.pushPayload(message)
		sizeBytes = message.SizeVT()
	}
	c := q.appendMessage(message, sizeBytes, message.CallId)
	q.peer.manager.uplink.addQueue(q)
	q.peer.manager.uplink.sendMessages()
	return c
}

func (q *SendQueue) appendMessage(message *wire.Message, sizeBytes int, callID uint64) *connection {
	m, c := q.peer.manager, q.peer.bulk.ensureConnection()
	q.messages = append(q.messages, queuedMessage{message, sizeBytes, c, c.joinStream(message, q.class), callID})
	q.queuedBytes += sizeBytes
	c.bulk.queuedCount++
	m.env.Admission.Reserve(q.class, sizeBytes)
	return c
}

func (q *SendQueue) popMessage() queuedMessage {
	next := q.messages[0]
	q.messages[0], q.messages = queuedMessage{}, q.messages[1:]
	q.queuedBytes -= next.sizeBytes
	next.connection.bulk.queuedCount--
	q.peer.manager.env.Admission.Release(q.class, next.sizeBytes)
	q.scheduleWaiters()
	return next
}

// canSend reports whether the queue has a message for which its connection has capacity.
func (q *SendQueue) canSend() bool {
	return len(q.messages) > 0 && q.peer.bulk.hasWindow(q.class, q.messages[0].message)
}

// sendMessage moves the oldest message to its connection, and returns its size. It drops the request of a
// call that has ended, because the caller has queued its next attempt behind that (I10).
func (q *SendQueue) sendMessage() int {
	next := q.popMessage()
	if next.stream != nil {
		next.stream.queuedCount--
	}
	if next.callID != 0 && q.peer.calls.byID[next.callID] == nil {
		if next.message.PayloadQueue != 0 && next.message.GetPayloadFragment() == nil {
			next.connection.cancelPayload(q.class)
		}
		return 0
	}
	if next.stream != nil {
		next.stream.lastNumber = next.connection.sent.getNextNumber()
	}
	if next.message.CallId != 0 {
		q.peer.calls.byID[next.callID].frameNumber = next.connection.sent.getNextNumber()
	}
	next.connection.addToFrame(next.message, next.sizeBytes)
	return next.sizeBytes
}

// discardMessages empties the queue after its connection has ended, and leaves the connection with the loss.
func (q *SendQueue) discardMessages() {
	for len(q.messages) > 0 {
		c := q.popMessage().connection
		c.sent.lastMessageNumber = c.sent.getNextNumber()
	}
}
