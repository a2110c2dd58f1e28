package socket

import "github.com/gobwas/ws"

// receiptPayload distinguishes the pong for WaitUntilReceived from the one for an idle connection.
const receiptPayload = "receipt"

// WaitUntilReceived returns when the client has received every earlier message, which a drained queue
// does not show: the kernel and proxies buffer megabytes. It fails only if the connection closes. One
// goroutine at a time calls it, and not the reader.
func (c *Conn) WaitUntilReceived() error {
	receipt := make(chan struct{})
	c.mutex.Lock()
	c.receipt = receipt
	c.mutex.Unlock()
	c.sendControlFrame(ws.OpPing, []byte(receiptPayload))
	select {
	case <-receipt:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func (c *Conn) handlePong(payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.receipt != nil && string(payload) == receiptPayload {
		close(c.receipt)
		c.receipt = nil
	}
}
