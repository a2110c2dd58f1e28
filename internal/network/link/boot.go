package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

// The cluster state has an entry for the newest boot of each node. Its version is the start counter of the
// node's disk, and its value the boot ID, the site and the address. The order of entries is therefore the
// order of boots, which every node agrees on.
const (
	bootKeyPrefix  = "boot/"
	bootIDBytes    = 8
	siteTerminator = "\x00"
)

// maxCheckFrames bounds the frames that wait for a duplicateCheck. Later ones are lost, which the frame
// numbers reveal.
const maxCheckFrames = 256

var errRestarted = errors.New("peer restarted")

func newBootEntry(node *wire.Node, startCount, bootID uint64) *wire.ClusterEntry {
	value := append(binary.BigEndian.AppendUint64(nil, bootID), node.Site+siteTerminator+node.Address...)
	return &wire.ClusterEntry{Key: bootKeyPrefix + node.Name, Version: startCount, Value: value}
}

func decodeBootEntry(entry *wire.ClusterEntry) (bootID uint64, site, address string) {
	site, address, _ = strings.Cut(string(entry.Value[bootIDBytes:]), siteTerminator)
	return binary.BigEndian.Uint64(entry.Value), site, address
}

// HasStarted reports whether the cluster has ever accepted a boot of the named node.
func (m *Manager) HasStarted(name string) bool { return m.getBootEntry(name) != nil }

func (m *Manager) getBootEntry(name string) *wire.ClusterEntry {
	return m.state.GetEntry(bootKeyPrefix + name)
}

// GetPreviousBootID returns the newest boot of the peer that this node knew before the current one. It is 0 unless this
// node has learned of the current one since its own start.
func (p *Peer) GetPreviousBootID() (bootID uint64) {
	if replaced, _ := p.manager.state.GetReplacedEntry(bootKeyPrefix + p.node.Name); replaced != nil {
		bootID, _, _ = decodeBootEntry(replaced)
	}
	return bootID
}

// GetStartCount returns the start counter of this boot.
func (m *Manager) GetStartCount() uint64 { return m.localBoot.bootEntry.Version }

// IsOtherThanBoot reports whether entry is no boot entry. Nearly all changes of a large cluster's state are boots.
func IsOtherThanBoot(entry *wire.ClusterEntry) bool {
	return !strings.HasPrefix(entry.Key, bootKeyPrefix)
}

// FindStartedNode returns the name and the site of the node whose boot entry is entry, or nil for another kind of entry.
func FindStartedNode(entry *wire.ClusterEntry) *wire.Node {
	name, isBoot := strings.CutPrefix(entry.Key, bootKeyPrefix)
	if !isBoot {
		return nil
	}
	_, site, _ := decodeBootEntry(entry)
	return &wire.Node{Name: name, Site: site}
}

// ListStartedNodes returns FindStartedNode for every node that has ever started, the removed ones too.
func (m *Manager) ListStartedNodes() (nodes []*wire.Node) {
	for _, entry := range m.state.ListEntries(bootKeyPrefix) {
		nodes = append(nodes, FindStartedNode(entry))
	}
	return nodes
}

// bootTracker decides which process of a peer the link talks to.
type bootTracker struct {
	peer *Peer
	env  *host.Environment
	// reportedID is the last boot that has connected. id may be a later one from the cluster state.
	id, reportedID uint64
	// These are from the boot's newest hello.
	isRecovering, isStopping bool
	stateVersion             uint64
}

// IsStopping reports whether the peer has said that it is about to stop.
func (p *Peer) IsStopping() bool { return p.boot.isStopping }

// GetDiskPressure returns the pressure that the peer has last reported.
func (p *Peer) GetDiskPressure() host.DiskPressure { return p.diskPressure }

// duplicateCheck holds another boot's connection while the current boot is probed. An answer means
// that two processes have one name, and the newcomer is refused. Otherwise it is a restart.
type duplicateCheck struct {
	// The current boot is alive if it acknowledges probeNumber on probed.
	probed      *connection
	probeNumber uint64
	// frames starts with the frame of the hello.
	frames []*wire.Frame
}

func (check *duplicateCheck) holdFrame(frame *wire.Frame) {
	if len(check.frames) < maxCheckFrames {
		check.frames = append(check.frames, frame)
	}
}

func newDuplicateNameError(running *wire.Node) error {
	return fmt.Errorf("a node named %q is already running at %s; node names must be unique", running.Name, running.Address)
}

// admitBoot reports whether the boot in the first hello of c is, or has now become, the current
// one. Otherwise it closes or holds c.
func (t *bootTracker) admitBoot(c *connection, frame *wire.Frame) bool {
	p := t.peer
	m, hello := p.manager, frame.Hello
	offered, current := newBootEntry(hello.Node, hello.StartCount, hello.BootId), m.getBootEntry(p.node.Name)
	switch order := clusterstate.CompareEntries(offered, current); {
	case order == 0:
	case current != nil && t.mayBeRunningElsewhere(c, hello) && p.dialler.ensureControl() != nil:
		p.dialler.startQueuedDial()
		c.enterPhase(phaseHeld)
		c.setup.duplicateCheck = &duplicateCheck{probed: p.control, probeNumber: p.control.sent.getNextNumber(), frames: []*wire.Frame{frame}}
		p.prober.sendProbe()
		p.monitor.Detector.Probe()
		return false
	case order < 0:
		c.refuseConnection(t.buildRefusal(hello, false))
		// The suspicion may be older than the current boot, and the next refusal should not rest on it.
		p.Probe()
		return false
	default:
		// TLS has authenticated the node. Only those to which this one forwards the entry check its signature.
		offered.Signature = hello.BootSignature
		m.state.MergeEntries(offered)
	}
	t.id = hello.BootId
	if t.reportedID != 0 && t.reportedID != t.id {
		p.losses.notifyReset()
		m.local.deferCallback(func() { m.handler.HandleRestart(p) })
		if c.isBulk() {
			p.dialler.ensureControl()
		}
	}
	t.reportedID = t.id
	return !c.isClosed()
}

// mayBeRunningElsewhere reports whether the current boot may be alive beside the one on c.
func (t *bootTracker) mayBeRunningElsewhere(c *connection, hello *wire.Hello) bool {
	p := t.peer
	if p.IsSuspected() || c == p.control || c.address == p.node.Address {
		return false
	}
	return p.IsConnected() || hello.Node.Address != p.node.Address
}

// buildRefusal returns why the boot of hello may not replace the current one.
func (t *bootTracker) buildRefusal(hello *wire.Hello, isCurrentRunning bool) error {
	p := t.peer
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

// applyEntry ends all communication with the peer's earlier boots. The entry usually comes from a third
// node, so the handler hears of the restart only when the new boot connects.
func (t *bootTracker) applyEntry(entry *wire.ClusterEntry) {
	bootID, _, address := decodeBootEntry(entry)
	t.peer.dialler.setAddress(address)
	if t.id != 0 {
		t.id = bootID
		t.discardPreviousBoot()
	}
	t.retryHeldConnections()
	t.peer.dialler.failedDialCount = 0
	// The entry may come from the hello of a connection that is about to be established.
	t.peer.manager.local.deferCallback(t.dialNewBoot)
}

func (t *bootTracker) discardPreviousBoot() {
	p := t.peer
	p.losses.remoteResetCount = 0
	t.stateVersion, t.isStopping = 0, false
	p.losses.gapCount, p.losses.remoteGapCount = 0, 0
	p.calls.failCalls(ErrReset, func(call *Call) bool { return call.connection.phase >= phaseEstablished })
	if p.IsConnected() {
		p.losses.notifyReset()
	}
	for _, c := range slices.Clone(p.connections.all) {
		if c.isEstablished() {
			p.losses.hasDiscarded = p.losses.hasDiscarded || c.hasUnacknowledgedMessages()
			c.state.heldFrames = nil
			c.discardConnection(errRestarted)
		}
	}
	// The first hello then has the reset. In a later one it would fail the new boot's first calls.
	p.losses.reportDiscarded()
	p.prober.restartDetector()
}

func (t *bootTracker) dialNewBoot() {
	p := t.peer
	if c := p.control; c != nil && !c.isEstablished() && c.address != p.node.Address {
		c.closeConnection(errRestarted)
	}
	if p.IsSuspected() && !p.dialler.isDemanded() && len(p.connections.all) == 0 {
		// A returning region would otherwise get a handshake from every node that has noticed its failure (I10).
		p.monitor.ForgetFailure()
	} else if p.IsSuspected() {
		p.dialler.redialTimer.Stop()
		p.dialler.scheduleRedial()
	} else if p.watchCount > 0 || p.prober.needsUpdate() {
		p.dialler.ensureControl()
	}
}

// refuseDuplicates refuses the held connections whose probe the current boot has answered.
func (t *bootTracker) refuseDuplicates() {
	for index := len(t.peer.connections.all) - 1; index >= 0; index-- {
		c := t.peer.connections.all[index]
		if check := c.setup.duplicateCheck; check != nil && check.probed.sent.acknowledgedNumber >= check.probeNumber && check.frames[0].Hello.BootId != t.id {
			c.refuseConnection(t.buildRefusal(check.frames[0].Hello, true))
		}
	}
}

// retryHeldConnections evaluates the held connections again, after the probed connection failed.
func (t *bootTracker) retryHeldConnections() {
	for _, c := range t.peer.connections.all {
		check := c.setup.duplicateCheck
		if check == nil {
			continue
		}
		t.env.Clock.AfterFunc(0, func() {
			if c.setup.duplicateCheck != check {
				return
			}
			c.enterPhase(phaseOpen)
			c.setup.duplicateCheck = nil
			for _, frame := range check.frames {
				t.peer.manager.HandleFrame(c.id, frame)
			}
		})
	}
}
