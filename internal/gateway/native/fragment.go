package native

import (
	"io"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/socket"
)

const (
	// fragmentBytes takes 0.5 s at 1 Mbit/s. An ack waits for one fragment, and for what the kernel has not sent.
	fragmentBytes = 64 << 10
	// Field numbers of ServerMessage.fragment and Fragment.data.
	fragmentField, fragmentDataField = 680, 1
)

// takeBytes removes and returns the first maxBytes of p, or all if it has fewer.
func (p *parts) takeBytes(maxBytes int) (taken parts) {
	for len(*p) > 0 && maxBytes > 0 {
		first := (*p)[0]
		if len(first) > maxBytes {
			(*p)[0] = first[maxBytes:]
			return append(taken, first[:maxBytes])
		}
		taken, *p, maxBytes = append(taken, first), (*p)[1:], maxBytes-len(first)
	}
	return taken
}

// sendFragments consumes frame and then tail, which hold a page of the session sessionID. It returns when they are written,
// or the session has ended. The caller holds their memory.
func (c *connection) sendFragments(sessionID uint32, frame parts, tail socket.Tail) *protocol.Error {
	// Frames that took turns would all be incomplete when a slow connection breaks.
	c.fragmentMutex.Lock()
	defer c.fragmentMutex.Unlock()
	var tailBuffer []byte
	for remainingBytes := frame.countBytes() + tail.SizeBytes; remainingBytes > 0; {
		if !c.withSession(sessionID, func(*session) {}) {
			c.abandonFragments()
			return nil
		}
		data := frame.takeBytes(fragmentBytes)
		if len(data) == 0 {
			if tailBuffer == nil {
				tailBuffer = make([]byte, fragmentBytes)
			}
			data = parts{tailBuffer[:min(remainingBytes, fragmentBytes)]}
			if _, err := io.ReadFull(tail.Reader, data[0]); err != nil {
				c.abandonFragments()
				return protocol.NewError(protocol.CodeUnavailable, "the download of the snapshot has failed: %v", err)
			}
		}
		remainingBytes -= data.countBytes()
		fragment := encodeWithFields(&protocol.Fragment{RemainingBytes: uint32(remainingBytes)}, encodeField(fragmentDataField, data))
		if !c.socket.SendAndWait(encodeField(messagesField, encodeField(fragmentField, fragment))...) {
			return nil
		}
	}
	return nil
}

func (c *connection) abandonFragments() {
	c.sendMessage(&protocol.ServerMessage{Body: &protocol.ServerMessage_Fragment{Fragment: &protocol.Fragment{}}})
}
