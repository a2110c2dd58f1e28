package link

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// peerDialler opens a link's control connection: it chooses the address, the timeout and the time of each attempt.
type peerDialler struct {
	peer *Peer
	env  *host.Environment
	// alternateAddress, unless empty, is dialled in turn with the address of the peer's node.
	alternateAddress string
	failedDialCount  int
	redialTimer      *host.Timer
	// demandedUntil is when the fast redialling of a suspected, unwatched peer ends.
	demandedUntil, dialledAt time.Duration
}

func (d *peerDialler) addConnection(address string) *connection {
	p := d.peer
	c := p.manager.newConnection(p, address)
	p.connections.all = append(p.connections.all, c)
	return c
}

// ensureControl returns the control connection, or nil if the peer fails the admission check.
func (d *peerDialler) ensureControl() *connection {
	p := d.peer
	if p.control != nil {
		return p.control
	}
	d.dialledAt = d.env.Clock.Now()
	if err := p.manager.validator.checkNode(&wire.Node{Name: p.node.Name, Site: p.node.Site}); err != nil {
		d.failedDialCount++
		p.prober.markSuspected(err)
		d.scheduleRedial()
		return nil
	}
	address := p.node.Address
	if d.failedDialCount%2 == 1 {
		address = cmp.Or(d.alternateAddress, address)
	}
	p.control = d.addConnection(address)
	p.manager.dials.admitDial(p.control)
	return p.control
}

func (d *peerDialler) computeDialTimeout() time.Duration {
	// Without an RTT, an occasional long attempt reaches a peer behind a very slow path.
	if _, isMeasured := d.peer.RTT(); !isMeasured && d.failedDialCount%4 == 1 {
		return timeouts.MaxConnectionSilence
	}
	// A busy node may itself have delayed the last handshake. Repeating that at the same timeout would keep it busy (I10).
	if d.failedDialCount > 0 && d.peer.manager.IsBusy() {
		return timeouts.MaxConnectionSilence
	}
	return d.peer.prober.getSilenceTimeout()
}

// setAddress takes the address of the peer's newest boot.
func (d *peerDialler) setAddress(address string) {
	p := d.peer
	if address != p.node.Address {
		p.node, d.alternateAddress = p.node.CloneVT(), ""
		p.node.Address = address
	}
}

func (d *peerDialler) dialControl(state dialState) {
	p := d.peer
	p.manager.dials.setDialState(p.control, state)
	p.control.startDial(d.computeDialTimeout())
	p.prober.awaitAcknowledgement()
}

// startQueuedDial lets the peer's dial bypass the window.
func (d *peerDialler) startQueuedDial() {
	if d.peer.control != nil && d.peer.control.isQueued() {
		d.dialControl(dialUncounted)
	}
}

func (d *peerDialler) isDemanded() bool {
	return d.peer.watchCount > 0 || d.env.Clock.Now() < d.demandedUntil
}

// demandRedial notes that something waits for the suspected peer.
func (d *peerDialler) demandRedial() {
	d.demandedUntil = d.env.Clock.Now() + demandPeriod
	d.scheduleRedial()
}

// scheduleRedial dials a suspected peer after a jittered exponential backoff, if it is demanded.
func (d *peerDialler) scheduleRedial() {
	if d.peer.control != nil || d.redialTimer.IsPending() || !d.isDemanded() {
		return
	}
	env := d.env
	delay := env.DrawBackoff(minRedialDelay, timeouts.MaxRedialDelay, d.failedDialCount, 4)
	d.redialTimer = env.Clock.AfterFunc(max(0, d.dialledAt+delay-env.Clock.Now()), d.redialControl)
}

func (d *peerDialler) redialControl() {
	if m := d.peer.manager; d.peer.watchCount > 0 || m.dials.counts[dialRepeated] < maxRepeatedDials {
		d.ensureControl()
	} else if d.isDemanded() {
		d.redialTimer.Reset(backgroundDialInterval)
	}
}

// NoteAddress takes an address at which the peer may also be reachable, such as that of a seed.
func (p *Peer) NoteAddress(address string) {
	if address != "" && address != p.node.Address && address != p.dialler.alternateAddress {
		p.dialler.alternateAddress = address
		if p.IsSuspected() {
			p.dialler.demandRedial()
		}
	}
}
