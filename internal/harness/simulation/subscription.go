package simulation

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	// A subscriber stops reading after a page with this probability, for up to maxReadPause.
	readPauseProbability = 0.03
	maxReadPause         = time.Second
	// maxSubscriberSilence is how long a subscriber may lack a committed edit without an error.
	maxSubscriberSilence = 15 * time.Second
)

// HandleOpened implements service.Listener.
func (a *attempt) HandleOpened(head *wire.Page, route service.RouteStatistics) {
	if a.isCurrent() {
		a.isOpened, a.isStalled, a.informedAt = true, false, a.client.Now()
		a.checkSeq(head.Seq)
		a.client.history.RecordRoute(route.ForwardCount, route.LookupHops)
		a.client.reader.RecordHead(checker.Head{Seq: head.Seq, Epoch: head.Epoch, Owner: head.Owner})
	}
}

// HandlePage implements service.Listener.
func (a *attempt) HandlePage(page *wire.Page) bool {
	c := a.client
	if !a.isCurrent() {
		return true
	}
	a.isStalled, a.informedAt = false, c.Now()
	c.recordPage(c.reader, page)
	if !c.DrawBool(readPauseProbability) {
		return true
	}
	c.AfterFunc(c.DrawDuration(0, maxReadPause), func() { a.callService(func(service.Service) { a.session.Resume() }) })
	return false
}

// HandleRouteToken implements service.Listener.
func (a *attempt) HandleRouteToken(token []byte) { a.client.routeToken = token }

// HandlePresence implements service.Listener.
func (a *attempt) HandlePresence([]*wire.Presence) {}

// HandleError implements service.Listener. After a retryable error the client stays, so the
// session has to recover by itself.
func (a *attempt) HandleError(failure *wire.Error) {
	if !a.isCurrent() {
		return
	}
	a.isStalled = true
	if a.client.kind == viewerClient && !a.isOpened {
		a.client.checkError(failure, wire.ErrorCode_ERROR_CODE_NOT_FOUND)
	} else {
		a.client.checkError(failure)
	}
	if !failure.IsRetryable() {
		a.client.close()
	}
}

// checkCaughtUp returns an error if the client still waits for an ack or a delivery.
func (c *client) checkCaughtUp() error {
	switch {
	case c.isClosed:
		return nil
	case len(c.pending) > 0:
		return fmt.Errorf("%s has %d unacknowledged edits of %s", c.name, len(c.pending), c.key)
	case !c.hasSession():
		return nil
	case c.isDeleted():
		return fmt.Errorf("%s has not been told that %s is deleted", c.name, c.key)
	case c.attempt == nil || !c.attempt.isOpened || c.reader.Position() < c.group.Seq():
		return fmt.Errorf("%s has received %s up to seq %d of %d", c.name, c.key, c.reader.Position(), c.group.Seq())
	}
	return nil
}

// checkSubscribers checks that a subscriber which lacks a commit gets it or an error, also while faults
// last. The time counts from the last change of the faults, and not while frames are dropped at random.
func (w *workload) checkSubscribers(injected *injector) {
	isLossy := w.MessageFaults.DropProbability > 0 || len(injected.droppedSteps)+len(injected.blockedSteps) > 0
	for _, c := range w.clients {
		a := c.attempt
		switch {
		case a == nil || !c.hasSession() || !a.isOpen():
		// The gateway, which the simulator lacks, disconnects the clients of an isolated node.
		case c.reader.Position() >= c.group.Seq() && !c.isDeleted(), a.isStalled, isLossy, a.node.IsPaused(), getFabric(a.node).Links().IsIsolated():
			a.informedAt = w.Now()
		case w.Now()-max(a.informedAt, injected.changedAt) > maxSubscriberSilence:
			w.reportf("silent subscriber", "%s at %s has %s up to seq %d of %d (deleted: %t), and no error",
				c.name, a.node, c.key, c.reader.Position(), c.group.Seq(), c.isDeleted())
		}
	}
}
