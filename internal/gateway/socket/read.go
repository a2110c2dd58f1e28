package socket

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/gateway/upload"
)

var (
	// ErrMessageTooLarge reports a message above the reader's limit.
	ErrMessageTooLarge = upload.ErrTooLarge
	// ErrClientClosed reports the client's close frame. It is the only end of the input that proves that no message is unread.
	ErrClientClosed = fmt.Errorf("the client has sent a close frame: %w", net.ErrClosed)
	// errTextMessage reports a text message. Like every WebSocket violation, it is a ws.ProtocolError.
	errTextMessage = ws.ProtocolError("text messages are not allowed")
)

// Message is the unread part of one binary message.
type Message interface {
	io.Reader
	io.ByteReader
}

// messageReader returns io.EOF for every read after the end of a message.
type messageReader struct {
	frames  wsutil.Reader
	ended   bool
	oneByte [1]byte
}

func (m *messageReader) Read(buffer []byte) (int, error) {
	if m.ended {
		return 0, io.EOF
	}
	count, err := m.frames.Read(buffer)
	m.ended = errors.Is(err, io.EOF)
	if m.ended && m.frames.State.Fragmented() {
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (m *messageReader) ReadByte() (byte, error) {
	_, err := io.ReadFull(m, m.oneByte[:])
	return m.oneByte[0], err
}

// ReadMessage returns the next binary message, which may have up to limit bytes. One of up to
// MaxBorrowedBytes is valid only until ReceiveMessage returns.
func (c *Conn) ReadMessage(limit int) ([]byte, error) {
	header, err := c.readDataHeader()
	if err != nil {
		return nil, err
	}
	if !header.Fin && header.Length <= int64(limit) {
		header.Length = -1
	}
	return c.ReadPart(c.scratch[:], header.Length, limit)
}

// NextMessage waits for the next binary message, for a caller that consumes it in parts. The
// previous message must have been read to io.EOF.
func (c *Conn) NextMessage() (Message, error) {
	_, err := c.readDataHeader()
	return &c.message, err
}

// HasBufferedInput reports whether the next read needs no system call.
func (c *Conn) HasBufferedInput() bool { return c.buffer.Buffered() > 0 }

// ReadPart returns the next size bytes of the current message, or all of them if size is -1. It
// uses scratch if that is large enough. The part counts as one message for the rate limit.
func (c *Conn) ReadPart(scratch []byte, size int64, limit int) (data []byte, err error) {
	c.releaseMessage()
	if size >= 0 && size <= int64(min(c.buffer.Buffered(), limit)) {
		data = append(scratch[:0], make([]byte, size)...)
		if _, err = io.ReadFull(&c.message, data); errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
	} else {
		data, err = c.readUnbuffered(size, limit)
	}
	if err == nil {
		c.throttleInput(len(data))
	}
	if c.ctx.Err() != nil {
		err = net.ErrClosed
	}
	if err != nil {
		c.releaseMessage()
		return nil, err
	}
	return data, nil
}

func (c *Conn) readUnbuffered(size int64, limit int) (data []byte, err error) {
	c.waitWithHeartbeat(func() {
		var memory *capacity.Reservation
		source := upload.Source{Reader: &c.message, Size: size, SetReadDeadline: c.reader.setDeadline}
		data, memory, err = upload.ReadAll(c.ctx, c.hub.gate, source, limit)
		c.messageMemory.Store(memory)
		c.reader.deadline = time.Time{}
	})
	return data, err
}

// DiscardPart skips the next size bytes of the current message without using the memory budget.
func (c *Conn) DiscardPart(size int64) (err error) {
	for ; size > 0 && err == nil; size -= upload.ChunkBytes {
		_, err = c.ReadPart(nil, min(size, upload.ChunkBytes), upload.ChunkBytes)
	}
	return err
}

// DiscardMessage skips the rest of the current message without using the memory budget.
func (c *Conn) DiscardMessage() (err error) {
	for !c.message.ended && err == nil {
		err = c.DiscardPart(upload.ChunkBytes)
	}
	if c.message.ended {
		return nil // The last part is incomplete. If the message is too, the next read fails.
	}
	return err
}

func (c *Conn) releaseMessage() { c.messageMemory.Swap(nil).Release() }

// readDataHeader handles control frames up to the start of the next message.
func (c *Conn) readDataHeader() (header ws.Header, err error) {
	c.releaseMessage()
	for err == nil {
		if err = c.findInput(); err != nil {
			break
		}
		c.message.ended = false
		switch header, err = c.message.frames.NextFrame(); {
		case err != nil:
		case header.OpCode.IsControl():
			err = c.handleControlFrame(header, &c.message)
		case header.OpCode == ws.OpText:
			err = errTextMessage
		default:
			return header, nil
		}
	}
	return header, err
}

// findInput fails with errNoInput unless the next frame has started to arrive.
func (c *Conn) findInput() error {
	c.reader.isBetweenFrames = true
	_, err := c.buffer.Peek(1)
	c.reader.isBetweenFrames = false
	return err
}

func (c *Conn) handleControlFrame(header ws.Header, frame io.Reader) error {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(frame, payload); err != nil {
		return err
	}
	c.throttleInput(len(payload))
	switch header.OpCode {
	case ws.OpPing:
		c.sendControlFrame(ws.OpPong, payload)
	case ws.OpPong:
		c.handlePong(payload)
	case ws.OpClose:
		if !c.options.DrainsInput {
			c.Close(CloseNormal, "")
		}
		return ErrClientClosed
	}
	return nil
}
