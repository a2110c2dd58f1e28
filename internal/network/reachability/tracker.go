// Package reachability makes all of a node's decisions about who can be reached: whether a peer is busy,
// silent or failed, whether the node's own disk or network has failed, and whether a document's quorum is
// lost or only cut off from this site. Its verdicts affect how soon the fabric reacts, never safety (I1).
//
// A Monitor holds the State of one peer, and the Tracker combines those of a node. The link package supplies
// the evidence and carries the probes.
package reachability

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// Tracker holds what concerns all the peers of a node.
type Tracker struct {
	env        *host.Environment
	getMonitor func(*wire.Node) *Monitor
	monitors   []*Monitor

	// The event loop counts as busy before busyUntil. loopDelay is its delay in the last turn.
	busyUntil, loopDelay time.Duration
	network              networkDelay
	overdueCount         int
	isolation            isolationCheck
	witness              isolationWitness
	reports              silenceReports
}

// NewTracker returns a tracker without peers. getMonitor creates the link to a node if necessary.
func NewTracker(env *host.Environment, getMonitor func(*wire.Node) *Monitor) *Tracker {
	return &Tracker{env: env, getMonitor: getMonitor}
}

// UpdateLoad reads the node's load. The event loop calls it in each turn.
func (t *Tracker) UpdateLoad() {
	t.env.Admission.SetLinkDelay(t.network.getQueueDelay(t.env.Clock.Now()))
	t.loopDelay = 0
	if requestDelay := t.env.Admission.GetDelay(admission.Read); requestDelay >= timeouts.BusyDelay {
		t.loopDelay = t.env.Admission.GetDelay(admission.Control)
		if t.loopDelay >= timeouts.BusyDelay || requestDelay >= admission.BusyDelay {
			t.busyUntil = t.env.Clock.Now() + timeouts.BusyLifetime
		}
	}
}

// IsBusy reports that this node has recently been short of CPU or of network capacity.
func (t *Tracker) IsBusy() bool { return t.IsLoopBusy() || t.GetNetworkDelay() > 0 }

// IsLoopBusy is IsBusy for the CPU alone.
func (t *Tracker) IsLoopBusy() bool { return t.env.Clock.Now() < t.busyUntil }

// GetDelay returns what the load of this node and of its network adds to each of its round trips.
func (t *Tracker) GetDelay() time.Duration { return t.loopDelay + t.GetNetworkDelay() }

// GetNetworkDelay returns the part of GetDelay that queues in the network cause.
func (t *Tracker) GetNetworkDelay() time.Duration { return t.network.getDelay(t.env.Clock.Now()) }

// RecordUplinkDelay takes a queue that the node has measured at its own uplink.
func (t *Tracker) RecordUplinkDelay(queueingDelay time.Duration) {
	t.network.raiseDelay(t.env.Clock.Now(), queueingDelay)
}

// GetBusyDelayMs returns the value of wire.Frame.BusyDelayMs.
func (t *Tracker) GetBusyDelayMs() uint32 {
	if !t.IsLoopBusy() {
		return 0
	}
	return uint32(max(1, t.loopDelay.Milliseconds()))
}

// GetInputTime returns the time up to which the event loop has handled what peers have sent. A timeout has
// expired only when this time passes it, because until then the answer may be in the node's own queue.
func (t *Tracker) GetInputTime() time.Duration {
	return t.env.Clock.Now() - t.env.Admission.GetDelay(admission.Control).Truncate(time.Millisecond)
}

// countConnectedDomains counts the other failure domains with a connected peer, up to lateDomainCount.
func (t *Tracker) countConnectedDomains() int {
	var domains []string
	for _, peer := range t.monitors {
		if domain := peer.link.Node().FailureDomain; t.isInOtherDomain(peer) && peer.link.IsConnected() && !slices.Contains(domains, domain) {
			if domains = append(domains, domain); len(domains) == lateDomainCount {
				break
			}
		}
	}
	return len(domains)
}
