package proxy

import (
	"bufio"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/gateway/upload"
)

// handoverTimeout is how long Finish waits for the other node to store or queue the client's updates.
const handoverTimeout = 30 * time.Second

var errInterrupted = protocol.NewError(protocol.CodeUnavailable, "the connection to the node that serves the document has ended")

// Client is the WebSocket whose messages an Upstream relays. It needs socket.Options.DrainsInput.
type Client struct {
	*socket.Conn
	// Deliver sends a message of the other node, and may retain it.
	Deliver func(message []byte)
	// ReceiptMutex is held during Conn.WaitUntilReceived.
	ReceiptMutex *sync.Mutex
}

// Upstream is a WebSocket to another node. Unless it ends with the confirmation that Finish waits for, it closes its client with an error.
type Upstream struct {
	dialer *Dialer
	tunnel net.Conn
	client Client
	reader *bufio.Reader
	// ended is closed after the last frame of the other node.
	ended chan struct{}
	// isFinishing is set before the close frame to the other node, and isConfirmed before ended if that has answered it with 1000.
	isFinishing, isConfirmed atomic.Bool

	writeMutex sync.Mutex
	writer     *bufio.Writer
}

// Start relays the other node's messages to client, and does not block.
func (u *Upstream) Start(client Client) {
	u.client = client
	go func() {
		defer close(u.ended)
		code, reason, err := u.relayFrames()
		switch {
		case err == nil && code != socket.CloseNormal:
			client.CloseOutput(int(code), reason)
		case err == nil && u.isFinishing.Load():
			u.isConfirmed.Store(true)
		default:
			u.tunnel.Close()
			client.CloseOutput(socket.CloseTryAgainLater, errInterrupted.Error())
		}
	}()
}

// Send writes the concatenation of parts as one message. It blocks while the other node does not read. After a failure the client is closed.
func (u *Upstream) Send(parts ...[]byte) { u.writeFrame(ws.OpBinary, parts...) }

// Finish follows the client's last message. It returns nil when the other node has stored or durably queued the client's updates.
func (u *Upstream) Finish() (loss *protocol.Error) {
	u.isFinishing.Store(true)
	defer time.AfterFunc(handoverTimeout, func() { u.tunnel.Close() }).Stop()
	u.writeFrame(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, ""))
	<-u.ended
	if u.Abort(); !u.isConfirmed.Load() {
		return errInterrupted
	}
	return nil
}

// Abort replaces Start and Finish.
func (u *Upstream) Abort() {
	u.tunnel.Close()
	u.dialer.openCount.Add(-1)
}

// writeFrame masks with the key 0, which saves a copy. Masks protect the caches between a browser and a server, and a tunnel has none.
func (u *Upstream) writeFrame(opCode ws.OpCode, parts ...[]byte) {
	header := ws.Header{Fin: true, OpCode: opCode, Masked: true}
	for _, part := range parts {
		header.Length += int64(len(part))
	}
	u.writeMutex.Lock()
	defer u.writeMutex.Unlock()
	// Flush returns the first error of these writes.
	_ = ws.WriteHeader(u.writer, header)
	for _, part := range parts {
		_, _ = u.writer.Write(part)
	}
	if u.writer.Flush() != nil {
		// The reader fails too, after the frames that have arrived. One of them may have the reason.
		_ = u.tunnel.SetReadDeadline(time.Now().Add(time.Second))
	}
}

// relayFrames returns the content of the close frame. A node never fragments a message.
func (u *Upstream) relayFrames() (code ws.StatusCode, reason string, err error) {
	for err == nil {
		var header ws.Header
		if header, err = ws.ReadHeader(u.reader); err != nil {
			break
		}
		if err = ws.CheckHeader(header, ws.StateClientSide); err != nil {
			break
		}
		if !header.OpCode.IsControl() {
			err = u.relayMessage(header.Length)
			continue
		}
		payload := make([]byte, header.Length)
		switch _, err = io.ReadFull(u.reader, payload); {
		case err != nil:
		case header.OpCode == ws.OpClose:
			code, reason = ws.ParseCloseFrameData(payload)
			return code, reason, nil
		case header.OpCode == ws.OpPing:
			go u.answerPing(payload)
		}
	}
	return 0, "", err
}

// relayMessage discards the message if the client is closing, because a tunnel that closes with unread input may lose its last output.
func (u *Upstream) relayMessage(sizeBytes int64) error {
	body := io.LimitReader(u.reader, sizeBytes)
	if ctx := u.client.InputContext(); ctx.Err() == nil {
		// The tunnel has its own failure detection.
		source := upload.Source{Reader: body, Size: sizeBytes, SetReadDeadline: func(time.Time) error { return nil }}
		message, memory, err := upload.ReadAll(ctx, u.dialer.Gate, source, httpapi.MaxYjsUpdateBytes)
		if err == nil {
			u.client.Deliver(message)
		}
		memory.Release()
		if refusal, isRefused := errors.AsType[*protocol.Error](err); isRefused {
			u.client.CloseOutput(socket.CloseTryAgainLater, refusal.Error())
		} else if err != nil {
			return err
		}
		u.client.WaitForDrain()
	}
	_, err := io.Copy(io.Discard, body)
	return err
}

// answerPing waits for the client, because the other node takes the pong for its receipt of all earlier messages.
func (u *Upstream) answerPing(payload []byte) {
	u.client.ReceiptMutex.Lock()
	defer u.client.ReceiptMutex.Unlock()
	if u.client.WaitUntilReceived() == nil {
		u.writeFrame(ws.OpPong, payload)
	}
}
