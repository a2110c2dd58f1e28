package link

import "time"

// A follower awaits nothing from its owner, so it would start to check it only when a request arrives,
// after the client's own timeout. A busy link that falls silent is probed without a request.
const (
	// minBusyFrameCount frames in one sweepInterval make a link busy.
	minBusyFrameCount = 12
	// A pause of silentGapCount mean gaps, and at least minBusySilence, causes the probe. Independent
	// arrivals so add one probe to 55 frames.
	silentGapCount    = 4
	minBusySilence    = 100 * time.Millisecond
	busyCheckInterval = 50 * time.Millisecond
)

type busyLink struct {
	connection *connection
	maxSilence time.Duration
}

// selectBusyLinks finds the watched links that were busy since the last sweep.
func (m *Manager) selectBusyLinks() {
	m.busyLinks = m.busyLinks[:0]
	for _, p := range m.peers {
		c := p.control
		if c == nil {
			continue
		}
		frameCount := c.receivedNumber - c.sweptNumber
		c.sweptNumber = c.receivedNumber
		if frameCount >= minBusyFrameCount && p.watchCount > 0 && m.QueueingDelay() == 0 {
			m.busyLinks = append(m.busyLinks, busyLink{c, max(minBusySilence, silentGapCount*sweepInterval/time.Duration(frameCount))})
			m.busyTimer.RunWithin(busyCheckInterval)
		}
	}
}

func (m *Manager) probeSilentLinks() {
	for _, busy := range m.busyLinks {
		if c := busy.connection; c == c.peer.control && m.env.Clock.Now()-c.receivedAt >= busy.maxSilence {
			c.peer.Probe()
		}
		m.busyTimer.RunWithin(busyCheckInterval)
	}
}
