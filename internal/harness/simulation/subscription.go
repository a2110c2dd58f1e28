package simulation

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// A subscriber stops reading after a page with this probability, for up to maxReadPause.
	readPauseProbability = 0.03
	maxReadPause         = time.Second
	// maxSubscriberSilence is how long a subscriber may lack a committed edit without an error.
	maxSubscriberSilence = 15 * time.Second
)

// subscription is what a client has received, on its current connection unless a field says otherwise.
type subscription struct {
	// reader spans all connections.
	reader   *checker.Reader
	checkSeq func(uint64)
	isOpened bool
	// isStalled is set from a retryable error until the next event.
	isStalled bool
	// informedAt is the last time at which the subscriber had an event, or needed none.
	informedAt time.Duration
}

func (c *client) handleConnect(connection testbed.Connection) {
	c.tracef("%s of %s connects to %s", c.name, c.key, connection.Node)
	c.subscription = subscription{reader: c.reader, checkSeq: c.beginLinearizableRead(), informedAt: c.Now()}
	c.reader.RecordReopen()
	c.Options.After = c.reader.Position()
}

func (c *client) handleOpened(head *wire.Page, route service.RouteStatistics) {
	c.isOpened, c.isStalled, c.informedAt = true, false, c.Now()
	c.checkSeq(head.Seq)
	c.history.RecordRoute(route.ForwardCount, route.LookupHops)
	c.reader.RecordHead(checker.Head{Seq: head.Seq, Epoch: head.Epoch, Owner: head.Owner})
}

func (c *client) handlePage(page *wire.Page) bool {
	c.isStalled, c.informedAt = false, c.Now()
	c.recordPage(c.reader, page)
	if !c.DrawBool(readPauseProbability) {
		return true
	}
	paused := c.Connection()
	c.AfterFunc(c.DrawDuration(0, maxReadPause), func() {
		if c.Connection() == paused {
			c.UseSession(service.Session.Resume)
		}
	})
	return false
}

func (c *client) handleError(failure *wire.Error) {
	c.isStalled = true
	if c.kind == viewerClient && !c.isOpened {
		c.checkError(failure, wire.ErrorCode_ERROR_CODE_NOT_FOUND)
	} else {
		c.checkError(failure)
	}
}

// checkCaughtUp returns an error if the client still waits for an ack or a delivery.
func (c *client) checkCaughtUp() error {
	switch {
	case c.IsClosed():
		return nil
	case c.PendingCount() > 0:
		return fmt.Errorf("%s has %d unacknowledged edits of %s", c.name, c.PendingCount(), c.key)
	case !c.HasSession:
		return nil
	case c.isDeleted():
		return fmt.Errorf("%s has not been told that %s is deleted", c.name, c.key)
	case c.Connection() == nil || !c.isOpened || c.reader.Position() < c.group.Seq():
		return fmt.Errorf("%s has received %s up to seq %d of %d", c.name, c.key, c.reader.Position(), c.group.Seq())
	}
	return nil
}

// checkSubscribers checks that a subscriber which lacks a commit gets it or an error, also while faults
// last. The time counts from the last change of the faults, and not while frames are dropped at random.
func (w *workload) checkSubscribers(injected *injector) {
	isLossy := w.MessageFaults.DropProbability > 0 || len(injected.droppedSteps)+len(injected.blockedSteps) > 0
	for _, c := range w.clients {
		through := c.Connection()
		switch {
		case through == nil || !c.HasSession || !through.IsOpen():
		// A real gateway disconnects the clients of an isolated node, and is silent for a hung one.
		// A node whose own events wait for a whole timeout cannot report one either.
		case c.reader.Position() >= c.group.Seq() && !c.isDeleted(), c.isStalled, isLossy,
			through.Node.IsPaused(), through.Node.IsLoopHung(), getFabric(through.Node).Links().IsIsolated(),
			through.Node.Environment().Admission.GetDelay(admission.Read) >= service.RequestTimeout:
			c.informedAt = w.Now()
		case w.Now()-max(c.informedAt, injected.changedAt) > maxSubscriberSilence:
			w.reportf("silent subscriber", "%s at %s has %s up to seq %d of %d (deleted: %t), and no error",
				c.name, through.Node, c.key, c.reader.Position(), c.group.Seq(), c.isDeleted())
		}
	}
}
