package link

const (
	// A link is lossy if it loses more than maxLossFraction packets for each frame. Below that, losses on the
	// way to a follower and back stay out of the 99th percentile of acks.
	maxLossFraction = 0.002
	// In each sweepInterval, the counts fall by lossDecay.
	lossDecay = 1.0 / 60
	// A sweep counts one loss and one for every framesPerCountedLoss frames at most. More is an outage.
	framesPerCountedLoss = 20
)

// packetLoss estimates the recent loss on control connections from TCP's own count. Late answers would also
// show it, but a shortage of CPU causes those too, and must not cause more messages (I10).
type packetLoss struct{ lostCount, frameCount float64 }

func (l *packetLoss) addSweep(sweep packetLoss) {
	l.lostCount += sweep.lostCount - lossDecay*l.lostCount
	l.frameCount += sweep.frameCount - lossDecay*l.frameCount
}

func (l *packetLoss) isHigh() bool { return l.lostCount > maxLossFraction*l.frameCount }

// updatePacketLoss reads the counts of the watched links that have sent frames since the last sweep.
func (m *Manager) updatePacketLoss() {
	var total packetLoss
	for _, p := range m.peers {
		c := p.control
		if p.watchCount == 0 || c == nil || c.sent.number == c.path.countedNumber {
			continue
		}
		frameCount, lostCount := int(c.sent.number-c.path.countedNumber), m.env.Network.CountLostPackets(c.id)
		sweep := packetLoss{float64(min(lostCount-c.path.lostCount, 1+frameCount/framesPerCountedLoss)), float64(frameCount)}
		c.path.countedNumber, c.path.lostCount = c.sent.number, lostCount
		c.path.packetLoss.addSweep(sweep)
		total = packetLoss{total.lostCount + sweep.lostCount, total.frameCount + sweep.frameCount}
	}
	m.packetLoss.addSweep(total)
}

// IsLossy reports whether the path to the peer has recently lost enough packets to delay one ack in a hundred.
func (p *Peer) IsLossy() bool { return p.control != nil && p.control.path.packetLoss.isHigh() }
