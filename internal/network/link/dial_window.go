package link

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
	// dialQueued is a connection that only collects messages. Its peer cannot become suspected.
	dialQueued
	dialInWindow
	dialRepeated
	dialStateCount
)

type dialWindow struct {
	size   int
	counts [dialStateCount]int
	// queue has at most one live connection for each peer.
	queue []*connection
}

// ShouldDeferDials reports that optional work should not open connections now.
func (m *Manager) ShouldDeferDials() bool {
	return m.dials.counts[dialQueued] > 0 || m.IsBusy()
}

// admitDial starts the dial of a new control connection, or queues it.
func (m *Manager) admitDial(c *connection) {
	switch p := c.peer; {
	case p.watchCount > 0:
		p.dialler.dialControl(dialUncounted)
	case p.IsSuspected():
		p.dialler.dialControl(dialRepeated)
	case m.dials.counts[dialInWindow] < m.dials.size:
		p.dialler.dialControl(dialInWindow)
	default:
		m.setDialState(c, dialQueued)
		m.dials.queue = append(m.dials.queue, c)
	}
}

func (m *Manager) setDialState(c *connection, state dialState) {
	m.dials.counts[c.dialState]--
	m.dials.counts[state]++
	c.dialState = state
}

// endDial takes c out of the window, and starts the queued dials that then fit.
func (m *Manager) endDial(c *connection, next dialState, hasSucceeded bool) {
	if c.dialState == dialInWindow && hasSucceeded {
		m.dials.size = min(m.dials.size+1, maxDialWindow)
	} else if c.dialState == dialInWindow && next == dialRepeated {
		m.dials.size = max(m.dials.size/2, minDialWindow)
	} else if c.dialState == dialRepeated && hasSucceeded {
		// Peers that failed together tend to return together.
		m.redials.timer.RunWithin(0)
	}
	m.setDialState(c, next)
	for len(m.dials.queue) > 0 && m.dials.counts[dialInWindow] < m.dials.size {
		queued := m.dials.queue[0]
		m.dials.queue = m.dials.queue[1:]
		if queued.dialState == dialQueued {
			m.admitDial(queued)
		}
	}
}
