package link

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/timeouts"
)

const (
	// progressLifetime is how long a sign of progress lasts. The peer sends one in each timeouts.ProgressNotice.
	progressLifetime      = 2 * timeouts.ProgressNotice
	progressCheckInterval = 500 * time.Millisecond
)

// ExtendWhileProgressing postpones the timeout by up to extension, for as long as IsProgressing holds. It returns c.
func (c *Call) ExtendWhileProgressing(extension time.Duration) *Call {
	c.progressExtension = extension
	return c
}

// IsProgressing reports whether the request is on its way, or the peer has recently called ReportProgress for it. A connection
// that stops carrying it fails the call. c may be nil.
func (c *Call) IsProgressing() bool {
	if c == nil || c.done == nil {
		return false
	}
	now := c.peer.calls.env.Clock.Now()
	if c.connection != nil && (c.frameNumber == 0 || c.frameNumber > c.connection.sent.acknowledgedNumber) {
		c.progressAt = now
	}
	return c.progressAt != 0 && now < c.progressAt+progressLifetime
}

// ReportProgress tells the caller of request that it is still running. The cluster version must be finalized.
func (p *Peer) ReportProgress(request *wire.Message) {
	p.Reply(&wire.Message{CallId: request.CallId}, &wire.Message{Body: &wire.Message_CallProgress{CallProgress: &wire.CallProgress{}}})
}

func (c *Call) handleReply(reply *wire.Message) {
	if reply.GetCallProgress() == nil {
		c.finish(reply, nil)
	} else {
		c.progressAt = c.peer.calls.env.Clock.Now()
	}
}
