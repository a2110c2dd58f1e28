package link

import (
	"time"

	"github.com/bivane/fabric/internal/host"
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

// activeLinkMonitor probes the active links that fall silent.
type activeLinkMonitor struct {
	manager *Manager
	links   []activeLink
	// timer is pending while there are links.
	timer *host.Timer
}

// selectActiveLinks finds the watched links that were active since the last sweep.
func (a *activeLinkMonitor) selectActiveLinks() {
	a.links = a.links[:0]
	for _, p := range a.manager.peers {
		c := p.control
		if c == nil {
			continue
		}
		frameCount := c.received.number - c.received.sweptNumber
		c.received.sweptNumber = c.received.number
		if frameCount >= minActiveFrameCount && p.watchCount > 0 && a.manager.tracker.GetNetworkDelay() == 0 {
			a.links = append(a.links, activeLink{c, max(minActiveSilence, silentGapCount*sweepInterval/time.Duration(frameCount))})
			a.timer.RunWithin(activeCheckInterval)
		}
	}
}

func (a *activeLinkMonitor) probeSilentLinks() {
	for _, active := range a.links {
		c := active.connection
		remaining := c.received.at + active.maxSilence - a.manager.env.Clock.Now()
		if c == c.peer.control && remaining <= 0 {
			c.peer.Probe()
			c.peer.monitor.Detector.CountMissingFrames(c.received.at + active.maxSilence/silentGapCount)
		}
		// The checks before the silence can be due would only wake the node.
		a.timer.RunWithin(max(1, (remaining+activeCheckInterval-1)/activeCheckInterval) * activeCheckInterval)
	}
}
