package link

import (
	"maps"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

// streamID names messages that stay in order. It includes the class of their bodies, so that a document's
// Raft messages and deliveries do not wait for its pages.
type streamID struct {
	key       string
	bodyClass admission.Class
}

// orderedStream makes small messages follow a large one onto a bulk connection, until that has arrived.
type orderedStream struct {
	// class is the queue that holds queuedCount messages of the stream.
	class       admission.Class
	queuedCount int
	// lastNumber is the last frame that carries one.
	lastNumber uint64
}

func (c *connection) isInTransit(stream *orderedStream) bool {
	return stream != nil && (stream.queuedCount > 0 || stream.lastNumber > c.sent.acknowledgedNumber)
}

// findStream returns nil unless an earlier message of the stream of message is in transit. It accepts a nil connection.
func (c *connection) findStream(message *wire.Message) *orderedStream {
	// An attempt command must overtake the slow edit that it describes.
	if c == nil || len(c.bulk.streams) == 0 || message.GetRequest().IsAttemptCommand() {
		return nil
	}
	if stream := c.bulk.streams[streamID{message.Key, classifyMessage(message)}]; c.isInTransit(stream) {
		return stream
	}
	return nil
}

// joinStream records that message waits in the queue of class.
func (c *connection) joinStream(message *wire.Message, class admission.Class) *orderedStream {
	if message.Key == "" {
		return nil
	}
	stream := c.findStream(message)
	if stream == nil {
		if c.bulk.streams == nil {
			c.bulk.streams = map[streamID]*orderedStream{}
		}
		stream = &orderedStream{class: class}
		c.bulk.streams[streamID{message.Key, classifyMessage(message)}] = stream
	}
	stream.queuedCount++
	return stream
}

func (c *connection) deleteFinishedStreams() {
	maps.DeleteFunc(c.bulk.streams, func(_ streamID, stream *orderedStream) bool { return !c.isInTransit(stream) })
}
