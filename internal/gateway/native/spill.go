package native

import (
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// A client is new for newClientPeriod, which exceeds the time in which a node finds that it stays busy.
	newClientPeriod = 5 * time.Second
	// departureDuration lets a client connect to a neighbouring site.
	departureDuration = 500 * time.Millisecond
	// The clients of a site that stays busy return to it after a random time between these.
	minAvoidDuration, maxAvoidDuration = time.Minute, 10 * time.Minute
	// A recovery that lasts longer than maxRecoveryDuration waits for another node, and uses little CPU time.
	maxRecoveryDuration = time.Minute
	// minLoadedOccupancy leaves connections for the y-websocket sockets of the clients that the node has.
	minLoadedOccupancy = 0.9
)

// isLoaded paces the clients that return to a site: each costs an open and a move, and has a working connection meanwhile.
func (h *Handler) isLoaded() bool {
	isRecovering := h.config.IsRecovering != nil && h.config.IsRecovering() && time.Since(h.startedAt) < maxRecoveryDuration
	return isRecovering || h.config.Gate.GetDelay(admission.Read) >= timeouts.BusyDelay || h.config.Hub.GetOccupancy() >= minLoadedOccupancy
}

// spillState belongs to the reader of a connection.
type spillState struct {
	ticket uint64
	// spilledAt is zero until the client is asked to use another site.
	connectedAt, spilledAt time.Time
}

// spillClient asks the client once to use another site, if its ticket is spilled. It runs for each open, and
// for other requests only if the client is new or the node is busy, so a typist that was here first normally stays.
func (c *connection) spillClient() {
	if isSpilled := c.config.IsSpilled; isSpilled != nil && c.spill.spilledAt.IsZero() && isSpilled(c.spill.ticket) {
		c.spill.spilledAt = time.Now()
		duration := minAvoidDuration + rand.N(maxAvoidDuration-minAvoidDuration)
		c.sendMessage(&protocol.ServerMessage{Body: &protocol.ServerMessage_AvoidSiteMs{AvoidSiteMs: uint32(duration.Milliseconds())}})
	}
}

// spillOpen refuses the opens of a client that is about to leave, because they would cost as much as if it
// stayed. A client that does stay repeats them.
func (c *connection) spillOpen() *protocol.Error {
	if c.spillClient(); time.Since(c.spill.spilledAt) >= departureDuration {
		return nil
	}
	return &protocol.Error{
		Code: protocol.CodeOverloaded, Message: "the site stays busy", Retryable: true, RetryAfterMs: uint32(departureDuration.Milliseconds()),
	}
}
