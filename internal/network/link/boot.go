package link

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// maxHeldFrames bounds the frames that wait for a challenge. Later ones are lost, which the frame
// numbers reveal.
const maxHeldFrames = 256

var (
	errStaleHandshake = errors.New("handshake started before the peer's current boot was accepted")
	errRestarted      = errors.New("peer restarted")
)

// bootChallenge holds a new boot's connection while the current boot is probed. An answer means
// that two processes have one name, and the newcomer is refused. Otherwise it is a restart.
type bootChallenge struct {
	// The current boot is alive if it acknowledges probeNumber on probed.
	probed      *connection
	probeNumber uint64
	frames      []*wire.Frame
}

func (b *bootChallenge) holdFrame(frame *wire.Frame) {
	if len(b.frames) < maxHeldFrames {
		b.frames = append(b.frames, frame)
	}
}

func newDuplicateNameError(running *wire.Node) error {
	return fmt.Errorf("a node named %q is already running at %s; node names must be unique", running.Name, running.Address)
}

// admitBoot reports whether the boot in the first hello of c is, or has now become, the current
// one. Otherwise it closes or holds c.
func (p *Peer) admitBoot(c *connection, frame *wire.Frame) bool {
	m, hello := p.manager, frame.Hello
	switch {
	case hello.BootId == p.bootID:
		return true
	case p.bootID == 0:
		p.bootID, p.bootAcceptedAt = hello.BootId, m.env.Clock.Now()
		return true
	case slices.Contains(p.supersededBoots, hello.BootId):
		m.refuseConnection(c, fmt.Errorf("boot %016x of node %q was superseded by a later process with that name",
			hello.BootId, p.node.Name))
	case c.handshake.StartedAt <= p.bootAcceptedAt:
		// The hello may be a delayed one from a boot that ended before the current one began.
		m.closeConnection(c, errStaleHandshake)
	case p.mayBeRunningElsewhere(c, hello) && p.ensureControl() != nil:
		c.challenge = &bootChallenge{probed: p.control, probeNumber: p.control.sentNumber + 1, frames: []*wire.Frame{frame}}
		p.sendProbe()
		p.detector.Probe()
	default:
		p.replaceBoot(hello.BootId)
		if c.isBulk {
			p.ensureControl()
		}
		return !c.isClosed
	}
	return false
}

// mayBeRunningElsewhere reports whether the current boot may be alive beside the one on c.
func (p *Peer) mayBeRunningElsewhere(c *connection, hello *wire.Hello) bool {
	if p.health.isSuspected || c == p.control || c.address == p.node.Address {
		return false
	}
	return p.IsConnected() || hello.Node.Address != p.node.Address
}

func (p *Peer) replaceBoot(bootID uint64) {
	m := p.manager
	p.supersededBoots = append(p.supersededBoots, p.bootID)
	p.bootID = bootID
	p.bootAcceptedAt = m.env.Clock.Now()
	p.remoteResetCount = 0
	p.stateVersion = 0
	p.gapCount, p.remoteGapCount = 0, 0
	p.failCalls(ErrReset, func(call *Call) bool { return call.connection.isEstablished })
	for _, c := range slices.Clone(p.connections) {
		if c.isEstablished {
			p.hasDiscarded = p.hasDiscarded || c.hasUnacknowledgedMessages()
			m.discardConnection(c, errRestarted)
		}
	}
	p.restartDetector()
	p.notifyReset()
	m.deferCallback(func() { m.handler.HandleRestart(p) })
	p.releaseChallengers()
}

// refuseChallengers refuses the held connections whose probe the current boot has answered.
func (p *Peer) refuseChallengers() {
	for index := len(p.connections) - 1; index >= 0; index-- {
		c := p.connections[index]
		if b := c.challenge; b != nil && b.probed.acknowledgedNumber >= b.probeNumber {
			p.manager.refuseConnection(c, newDuplicateNameError(p.node))
		}
	}
}

// releaseChallengers evaluates the held connections again, after the probed connection failed.
func (p *Peer) releaseChallengers() {
	for _, c := range p.connections {
		challenge := c.challenge
		if challenge == nil {
			continue
		}
		p.manager.env.Clock.AfterFunc(0, func() {
			if c.challenge != challenge {
				return
			}
			c.challenge = nil
			for _, frame := range challenge.frames {
				p.manager.HandleFrame(c.id, frame)
			}
		})
	}
}
