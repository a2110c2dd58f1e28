package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

// The cluster state has an entry for the newest boot of each node. Its version is the start counter of the
// node's disk, and its value the boot ID followed by the address. The order of entries is therefore the
// order of boots, which every node agrees on.
const (
	bootKeyPrefix = "boot/"
	bootIDBytes   = 8
)

// maxChallengeFrames bounds the frames that wait for a challenge. Later ones are lost, which the frame
// numbers reveal.
const maxChallengeFrames = 256

var errRestarted = errors.New("peer restarted")

func newBootEntry(node *wire.Node, startCount, bootID uint64) *wire.ClusterEntry {
	value := append(binary.BigEndian.AppendUint64(nil, bootID), node.Address...)
	return &wire.ClusterEntry{Key: bootKeyPrefix + node.Name, Version: startCount, Value: value}
}

func decodeBootEntry(entry *wire.ClusterEntry) (bootID uint64, address string) {
	return binary.BigEndian.Uint64(entry.Value), string(entry.Value[bootIDBytes:])
}

// HasStarted reports whether the cluster has ever accepted a boot of the named node.
func (m *Manager) HasStarted(name string) bool { return m.getBootEntry(name) != nil }

func (m *Manager) getBootEntry(name string) *wire.ClusterEntry {
	return m.state.GetEntry(bootKeyPrefix + name)
}

// bootChallenge holds another boot's connection while the current boot is probed. An answer means
// that two processes have one name, and the newcomer is refused. Otherwise it is a restart.
type bootChallenge struct {
	// The current boot is alive if it acknowledges probeNumber on probed.
	probed      *connection
	probeNumber uint64
	// frames starts with the frame of the hello.
	frames []*wire.Frame
}

func (b *bootChallenge) holdFrame(frame *wire.Frame) {
	if len(b.frames) < maxChallengeFrames {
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
	offered, current := newBootEntry(hello.Node, hello.StartCount, hello.BootId), m.getBootEntry(p.node.Name)
	switch order := clusterstate.CompareEntries(offered, current); {
	case order == 0:
	case current != nil && p.mayBeRunningElsewhere(c, hello) && p.ensureControl() != nil:
		p.startQueuedDial()
		c.challenge = &bootChallenge{probed: p.control, probeNumber: p.control.sentNumber + 1, frames: []*wire.Frame{frame}}
		p.sendProbe()
		p.detector.Probe()
		return false
	case order < 0:
		m.refuseConnection(c, p.buildBootRefusal(hello, false))
		// The suspicion may be older than the current boot, and the next refusal should not rest on it.
		p.Probe()
		return false
	default:
		m.state.MergeEntries(offered)
	}
	p.bootID = hello.BootId
	if p.reportedBootID != 0 && p.reportedBootID != p.bootID {
		p.notifyReset()
		m.deferCallback(func() { m.handler.HandleRestart(p) })
		if c.isBulk {
			p.ensureControl()
		}
	}
	p.reportedBootID = p.bootID
	return !c.isClosed
}

// mayBeRunningElsewhere reports whether the current boot may be alive beside the one on c.
func (p *Peer) mayBeRunningElsewhere(c *connection, hello *wire.Hello) bool {
	if p.health.isSuspected || c == p.control || c.address == p.node.Address {
		return false
	}
	return p.IsConnected() || hello.Node.Address != p.node.Address
}

// buildBootRefusal returns why the boot of hello may not replace the current one.
func (p *Peer) buildBootRefusal(hello *wire.Hello, isCurrentRunning bool) error {
	current := p.manager.getBootEntry(p.node.Name)
	if clusterstate.CompareEntries(newBootEntry(hello.Node, hello.StartCount, hello.BootId), current) > 0 {
		return newDuplicateNameError(p.node)
	}
	reason := fmt.Sprintf("start %d of node %q was superseded by start %d", hello.StartCount, p.node.Name, current.Version)
	if isCurrentRunning {
		reason += ": " + newDuplicateNameError(p.node).Error()
	}
	return &ExclusionError{Reason: reason, Entry: current, isSuccessorRunning: isCurrentRunning}
}

// applyBootEntry ends all communication with the peer's earlier boots. The entry usually comes from a third
// node, so the handler hears of the restart only when the new boot connects.
func (p *Peer) applyBootEntry(entry *wire.ClusterEntry) {
	bootID, address := decodeBootEntry(entry)
	p.setAddress(address)
	if p.bootID != 0 {
		p.bootID = bootID
		p.discardPreviousBoot()
	}
	p.releaseChallengers()
	p.failedDialCount = 0
	// The entry may come from the hello of a connection that is about to be established.
	p.manager.deferCallback(p.dialNewBoot)
}

func (p *Peer) discardPreviousBoot() {
	p.remoteResetCount = 0
	p.stateVersion = 0
	p.gapCount, p.remoteGapCount = 0, 0
	p.failCalls(ErrReset, func(call *Call) bool { return call.connection.isEstablished })
	if p.IsConnected() {
		p.notifyReset()
	}
	for _, c := range slices.Clone(p.connections) {
		if c.isEstablished {
			p.hasDiscarded = p.hasDiscarded || c.hasUnacknowledgedMessages()
			c.heldFrames = nil
			p.manager.discardConnection(c, errRestarted)
		}
	}
	if p.hasDiscarded {
		// The first hello then has the reset. In a later one it would fail the new boot's first calls.
		p.hasDiscarded = false
		p.resetLink()
	}
	p.restartDetector()
}

func (p *Peer) dialNewBoot() {
	if c := p.control; c != nil && !c.isEstablished && c.address != p.node.Address {
		p.manager.closeConnection(c, errRestarted)
	}
	if p.health.isSuspected {
		p.redialTimer.Stop()
		p.scheduleRedial()
	} else if p.watchCount > 0 || p.health != (health{}) {
		p.ensureControl()
	}
}

// refuseChallengers refuses the held connections whose probe the current boot has answered.
func (p *Peer) refuseChallengers() {
	for index := len(p.connections) - 1; index >= 0; index-- {
		c := p.connections[index]
		if b := c.challenge; b != nil && b.probed.acknowledgedNumber >= b.probeNumber && b.frames[0].Hello.BootId != p.bootID {
			p.manager.refuseConnection(c, p.buildBootRefusal(b.frames[0].Hello, true))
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
