package link

import "slices"

// First dials to unwatched peers share a window, which halves when one is too slow and grows when
// one succeeds. A burst of cold requests so queues here, and does not overload the network or the
// peers with handshakes that time out and are repeated.
const (
	minDialWindow     = 3
	initialDialWindow = 12
	maxDialWindow     = 24
)

// dialState is what an unfinished dial counts against.
type dialState uint8

const (
	dialUncounted dialState = iota
	dialInWindow
	dialRepeated
	dialStateCount
)

// dialWindow decides when the dial of a control connection starts.
type dialWindow struct {
	size   int
	counts [dialStateCount]int
	// queue holds the connections in phaseQueued, at most one for each peer.
	queue []*connection
}

// ShouldDeferDials reports that optional work should not open connections now.
func (m *Manager) ShouldDeferDials() bool { return len(m.dials.queue) > 0 || m.IsBusy() }

// admitDial starts the dial of a new control connection, or queues it.
func (w *dialWindow) admitDial(c *connection) {
	switch p := c.peer; {
	case p.watchCount > 0:
		p.dialler.dialControl(dialUncounted)
	case p.IsSuspected():
		p.dialler.dialControl(dialRepeated)
	case w.counts[dialInWindow] < w.size:
		p.dialler.dialControl(dialInWindow)
	default:
		w.queue = append(w.queue, c)
	}
}

func (w *dialWindow) setDialState(c *connection, state dialState) {
	w.counts[c.setup.dialState]--
	w.counts[state]++
	c.setup.dialState = state
	if index := slices.Index(w.queue, c); index >= 0 {
		w.queue = slices.Delete(w.queue, index, index+1)
	}
}

// endDial takes c out of the window or its queue, and starts the queued dials that then fit.
func (w *dialWindow) endDial(c *connection, next dialState, hasSucceeded bool) {
	switch state := c.setup.dialState; {
	case state == dialInWindow && hasSucceeded:
		w.size = min(w.size+1, maxDialWindow)
	case state == dialInWindow && next == dialRepeated:
		w.size = max(w.size/2, minDialWindow)
	case state == dialRepeated && hasSucceeded:
		// Peers that failed together tend to return together.
		c.manager.redials.timer.RunWithin(0)
	}
	w.setDialState(c, next)
	for len(w.queue) > 0 && w.counts[dialInWindow] < w.size {
		w.admitDial(w.queue[0])
	}
}
