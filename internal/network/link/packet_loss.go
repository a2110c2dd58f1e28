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

// packetLoss estimates the recent loss on a control connection from TCP's own count. Late answers would also
// show it, but a shortage of CPU causes those too, and must not cause more messages (I10).
type packetLoss struct {
	lostCount, frameCount float64
	// The connection had these totals at the last sweep.
	lostTotal  int
	sentNumber uint64
}

func (m *Manager) updatePacketLoss(c *connection) {
	loss := &c.packetLoss
	frameCount := int(c.sentNumber - loss.sentNumber)
	if frameCount == 0 {
		return
	}
	lostTotal := m.env.Network.CountLostPackets(c.id)
	loss.lostCount += float64(min(lostTotal-loss.lostTotal, 1+frameCount/framesPerCountedLoss)) - lossDecay*loss.lostCount
	loss.frameCount += float64(frameCount) - lossDecay*loss.frameCount
	loss.lostTotal, loss.sentNumber = lostTotal, c.sentNumber
}

// IsLossy reports whether the path to the peer has recently lost enough packets to delay one ack in a hundred.
func (p *Peer) IsLossy() bool {
	return p.control != nil && p.control.packetLoss.lostCount > maxLossFraction*p.control.packetLoss.frameCount
}
