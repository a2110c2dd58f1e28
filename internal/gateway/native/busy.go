package native

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// noticeFlushDelay lets a first notice share the write of an answer. A client pings after 100 ms.
	noticeFlushDelay = 50 * time.Millisecond
	// Notices take at most 1/noticeShare of a core, and less of one that is short of time. So their interval
	// grows, within these bounds, with the number of connections that get them.
	minNoticeInterval, maxNoticeInterval = 400 * time.Millisecond, timeouts.Request
	noticeCost                           = 50 * time.Microsecond
	noticeShare                          = 4
	// noticeMargin is how late the next notice may be, unless edits wait even longer.
	noticeMargin = 300 * time.Millisecond
	// A connection is multiplexed if it awaits more answers than one typist would. Such connections may have
	// busyRequestCount Opens and Requests together, and each at most 1/minRequestShareCount of that. The others
	// need only one each, and counting them would leave a backend with one request at a time.
	minMultiplexedCount  = 5
	busyRequestCount     = 4096
	minRequestShareCount = 4
	// reconnectInterval is twice the CPU time of a handshake, an open and an election, so that a crowd takes half a core of
	// the node that serves it next. Below minReconnectSpread, the order does not matter.
	reconnectInterval                      = 2 * time.Millisecond
	minReconnectSpread, maxReconnectSpread = 100 * time.Millisecond, 8 * time.Second
)

// heartbeatNonce is one that no library's Ping reaches. With 0, a client would assume that a transfer is in progress.
const heartbeatNonce = math.MaxInt32

// busyState is what a connection has told its client of the node's load. None of it uses the event loop.
type busyState struct {
	// awaitedCount counts the Opens, Appends and Requests without an answer.
	awaitedCount atomic.Int64
	keepalive    capacity.KeepaliveState

	mutex sync.Mutex
	// isNotifying is set while a timer for repeatNotice is pending.
	isNotifying bool
	// multiplexedCount is what the connection adds to Handler.multiplexedCount: 0 or 1.
	multiplexedCount int64
	// noticeDueAt is when the last notice needs a successor.
	noticeDueAt time.Time

	// The reader owns the remaining fields.
	editedAt time.Time
	pongs    capacity.PongPacer
	reads    capacity.ReadPacer
	// requestCounts has the requests of each class since the input was last empty.
	requestCounts [admission.Read + 1]int
}

// handleLoad runs on the reader after each frame, so an idle node needs no timer. A client whose request
// arrived before the node became busy soon sends a Ping.
func (c *connection) handleLoad() {
	isBusy := c.config.Gate.IsBusy()
	if isBusy || time.Since(c.spill.connectedAt) < newClientPeriod {
		c.spillClient()
	}
	// A notice would end a standby, and its client would then need a handshake.
	if isBusy && (!c.isStandby || c.lastID > 0) {
		c.startNotices()
	}
	if c.lastID == 0 && c.primary == nil {
		c.socket.RecordClass(admission.Read)
	}
	if c.socket.HasBufferedInput() {
		return
	}
	if isBusy {
		c.pauseFlood()
	}
	clear(c.busy.requestCounts[:])
}

// pauseFlood counts edits only if they wait too, so that a backlog of reads does not delay them.
func (c *connection) pauseFlood() {
	requestCount := c.busy.requestCounts[admission.Read]
	if c.config.Gate.GetDelay(admission.Edit) >= admission.BusyDelay {
		requestCount += c.busy.requestCounts[admission.Edit]
	}
	time.Sleep(c.busy.reads.ChoosePause(time.Since(c.startedAt), requestCount))
}

func (c *connection) startNotices() {
	c.busy.mutex.Lock()
	defer c.busy.mutex.Unlock()
	if !c.busy.isNotifying {
		c.busy.isNotifying = true
		c.notifiedCount.Add(1)
		c.enqueueNotice()
		time.AfterFunc(noticeFlushDelay, c.repeatNotice)
	}
}

// enqueueNotice requires busyState.mutex.
func (c *connection) enqueueNotice() {
	notifiedCount := c.notifiedCount.Load()
	cost := time.Duration(notifiedCount) * noticeCost
	interval := min(max(minNoticeInterval, noticeShare*cost, c.config.Gate.GetInterval(admission.Read, cost)), maxNoticeInterval)
	c.busy.noticeDueAt = time.Now().Add(interval)
	duration := interval + max(noticeMargin, c.config.Gate.GetDelay(admission.Edit))
	shareCount := max(minRequestShareCount, c.setMultiplexed(min(1, c.busy.awaitedCount.Load()/minMultiplexedCount)))
	c.enqueueMessage(&protocol.ServerMessage{Body: &protocol.ServerMessage_Busy{Busy: &protocol.Busy{
		DurationMs: uint32(duration.Milliseconds()), MaxRequests: uint32(max(1, busyRequestCount/shareCount)),
	}}})
}

// setMultiplexed requires busyState.mutex, and returns the new Handler.multiplexedCount.
func (c *connection) setMultiplexed(count int64) int64 {
	delta := count - c.busy.multiplexedCount
	c.busy.multiplexedCount = count
	return c.multiplexedCount.Add(delta)
}

func (c *connection) repeatNotice() {
	defer c.socket.FlushUnlessHung()
	c.busy.mutex.Lock()
	defer c.busy.mutex.Unlock()
	if time.Until(c.busy.noticeDueAt) <= 0 {
		if c.busy.awaitedCount.Load() == 0 || !c.config.Gate.IsBusy() || c.socket.Context().Err() != nil {
			c.busy.isNotifying = false
			c.notifiedCount.Add(-1)
			c.setMultiplexed(0)
			return
		}
		c.enqueueNotice()
	}
	time.AfterFunc(time.Until(c.busy.noticeDueAt), c.repeatNotice)
}

// SendHeartbeat implements capacity.HeartbeatRecipient.
func (c *connection) SendHeartbeat() bool {
	if c.socket.Context().Err() != nil || c.config.CheckHealth() != nil || c.config.Gate.IsBusy() {
		return false
	}
	pong := c.newPong(heartbeatNonce)
	pong.KeepaliveMs = uint32(capacity.ShortKeepalive.Milliseconds())
	c.sendPong(pong)
	return true
}

// newPong sets the spread of reconnects, which a client replaces with that of each Pong.
func (c *connection) newPong(nonce uint32) *protocol.Pong {
	pong := &protocol.Pong{Nonce: nonce}
	if spread := time.Duration(c.config.Hub.Statistics().ConnectionCount) * reconnectInterval; spread > minReconnectSpread {
		pong.ReconnectSpreadMs = new(uint32(min(spread, maxReconnectSpread).Milliseconds()))
	}
	return pong
}

func (c *connection) sendPong(pong *protocol.Pong) {
	c.enqueueMessage(&protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: pong}})
	c.socket.FlushUnlessHung()
}

func (c *connection) handlePing(nonce uint32) {
	if c.closeIfUnhealthy() {
		return
	}
	pong, isBusy := c.newPong(nonce), c.config.Gate.IsBusy()
	if !isBusy {
		pong.KeepaliveMs = uint32(c.keepalives.HandlePing(c, &c.busy.keepalive, c.busy.editedAt).Milliseconds())
	}
	isWaiting := c.busy.awaitedCount.Load() > 0 && isBusy
	if delay := c.busy.pongs.ChooseDelay(time.Since(c.startedAt), isWaiting); delay > 0 {
		time.AfterFunc(delay, func() { c.sendPong(pong) })
	} else {
		c.sendPong(pong)
	}
}
