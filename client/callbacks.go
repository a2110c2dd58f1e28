package client

import (
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
)

// The reader stops while the callbacks of this many received bytes have not started. While a call waits
// for an answer the limit is higher, because the running callback may be what has made that call.
const (
	maxBacklogBytes        = 1 << 20
	maxAwaitedBacklogBytes = 2 * protocol.MaxDocumentBytes
)

// callbackQueue holds the callbacks that are due. Client.mutex guards it.
type callbackQueue struct {
	callbacks   []func()
	dispatching bool
	// backlogBytes is the size of the frames that have added to callbacks.
	backlogBytes int
	// backlogChanged wakes a reader that has stopped.
	backlogChanged sync.Cond
	// dispatchingReader is the connection whose reader runs the callbacks instead of reading, or nil.
	dispatchingReader *connection
	// waiterCount counts the calls that wait for an answer. Closing blocked fails them.
	waiterCount int
	blocked     chan struct{}
}

// beginWait keeps the Client receiving until endWait, even if a callback is running. The result is
// closed if the backlog of callbacks reaches its limit.
func (c *Client) beginWait() (blocked <-chan struct{}) {
	c.mutex.Lock()
	defer c.unlock()
	c.waiterCount++
	c.backlogChanged.Broadcast()
	if conn := c.dispatchingReader; conn != nil {
		c.dispatchingReader = nil
		go conn.runReader()
	}
	return c.blocked
}

func (c *Client) endWait() {
	c.mutex.Lock()
	defer c.unlock()
	c.waiterCount--
}

// unlockAfterFrame releases Client.mutex when the reader may read the next frame. It saves a switch of
// goroutines by running the callbacks itself, and returns false if beginWait has replaced it meanwhile.
func (c *connection) unlockAfterFrame() (isStillReader bool) {
	client := c.client
	defer client.mutex.Unlock()
	if client.waiterCount == 0 && !client.dispatching {
		client.dispatchingReader = c
		client.runCallbacks()
		isStillReader, client.dispatchingReader = client.dispatchingReader == c, nil
		return isStillReader
	}
	client.startDispatcher()
	for client.backlogBytes > maxAwaitedBacklogBytes || client.backlogBytes > maxBacklogBytes && client.waiterCount == 0 {
		close(client.blocked)
		client.blocked = make(chan struct{})
		client.backlogChanged.Wait()
	}
	return true
}

// queueCallback makes callback run after c.mutex is released.
func (c *Client) queueCallback(callback func()) { c.callbacks = append(c.callbacks, callback) }

// unlock releases c.mutex. Queued callbacks run on another goroutine, because the caller may hold a
// lock that they take.
func (c *Client) unlock() {
	c.startDispatcher()
	c.mutex.Unlock()
}

func (c *Client) startDispatcher() {
	if len(c.callbacks) > 0 && !c.dispatching {
		go func() {
			c.mutex.Lock()
			c.unlockAndDispatch()
		}()
	}
}

// unlockAndDispatch runs the queued callbacks on the calling goroutine, and releases c.mutex.
func (c *Client) unlockAndDispatch() {
	c.runCallbacks()
	c.mutex.Unlock()
}

// runCallbacks requires c.mutex, and releases it while they run.
func (c *Client) runCallbacks() {
	for len(c.callbacks) > 0 && !c.dispatching {
		batch := c.callbacks
		c.callbacks, c.dispatching = nil, true
		c.backlogBytes = 0
		c.backlogChanged.Broadcast()
		c.runBatch(batch)
		c.dispatching = false
		if c.callbacks == nil {
			c.callbacks = batch[:0]
		}
	}
}

func (c *Client) runBatch(batch []func()) {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	for _, callback := range batch {
		callback()
	}
	clear(batch)
}

// runAfter runs action with c.mutex held, after delay.
func (c *Client) runAfter(delay time.Duration, action func()) {
	time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.unlockAndDispatch()
		action()
	})
}
