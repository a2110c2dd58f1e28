package link

import (
	"time"
)

// A follower awaits nothing from its owner, so it would start to check it only when a request arrives,
// after the client's own timeout. An active link that falls silent is probed without a request.
const (
	// minActiveFrameCount frames in one sweepInterval make a link active.
	minActiveFrameCount = 12
	// A pause of silentGapCount mean gaps, and at least minActiveSilence, causes the probe. Independent
	// arrivals so add one probe to 55 frames.
	silentGapCount      = 4
	minActiveSilence    = 2 * activeCheckInterval
	activeCheckInterval = 30 * time.Millisecond
)

type activeLink struct {
	connection *connection
	maxSilence time.Duration
}

// selectActiveLinks finds the watched links that were active since the last sweep.
func (m *Manager) selectActiveLinks() {
	m.activeLinks = m.activeLinks[:0]
	for _, p := range m.peers {
		c := p.control
		if c == nil {
			continue
		}
		frameCount := c.receivedNumber - c.sweptNumber
		c.sweptNumber = c.receivedNumber
		if frameCount >= minActiveFrameCount && p.watchCount > 0 && m.tracker.GetNetworkDelay() == 0 {
			m.activeLinks = append(m.activeLinks, activeLink{c, max(minActiveSilence, silentGapCount*sweepInterval/time.Duration(frameCount))})
			m.activeTimer.RunWithin(activeCheckInterval)
		}
	}
}

func (m *Manager) probeSilentLinks() {
	for _, active := range m.activeLinks {
		if c := active.connection; c == c.peer.control && m.env.Clock.Now()-c.receivedAt >= active.maxSilence {
			c.peer.Probe()
			c.peer.monitor.Detector.CountMissingFrames(c.receivedAt + active.maxSilence/silentGapCount)
		}
		m.activeTimer.RunWithin(activeCheckInterval)
	}
}
