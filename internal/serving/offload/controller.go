// Package offload decides how much of its new work a node leaves to neighbouring sites. The metrics and the wire
// protocol call that share spilled.
//
// The share rises while sessions or documents arrive and the delay of the node's edits stays well above
// that of its neighbours. It falls slowly afterwards.
//
// The comparison keeps a region that is busy as a whole from passing its clients around,
// which would only add work (I10). journal/decisions/spill.md has the measurements.
package offload

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

const (
	// neighbourCount sites are asked for their delay, once in each queryInterval while the node's own is high or it spills.
	neighbourCount = 3
	queryInterval  = 500 * time.Millisecond
	// maxNeighbourRTT is the farthest that a client library moves.
	maxNeighbourRTT = 30 * time.Millisecond
)

// Node describes the work of the node.
type Node interface {
	// CountWork rises with each session and document that arrives.
	CountWork() int
	// HasMoveBacklog reports whether more documents wait to move here than the node can admit soon.
	HasMoveBacklog() bool
}

// Controller holds the share of one node.
type Controller struct {
	env     *host.Environment
	overlay *overlay.Overlay
	timer   *host.Timer
	rule    rule
	node    Node
	// workCount is the last result of CountWork, which last rose a second before growthEndsAt.
	workCount    int
	growthEndsAt time.Duration
	// neighbourDelay is the median of the last answers, which are too old from nextQueryAt on.
	neighbourDelay, nextQueryAt time.Duration

	// Tickets below ticketLimit are spilled.
	ticketLimit atomic.Uint64
	// hasNewWork is set from NoteNewWork until the next sample, so an idle node runs no timer.
	hasNewWork atomic.Bool
}

// New returns a controller whose share is 0.
func New(env *host.Environment, ring *overlay.Overlay, node Node) *Controller {
	c := &Controller{env: env, overlay: ring, node: node, neighbourDelay: admission.MaxDelay}
	c.timer = env.Clock.NewTimer(c.takeSample)
	return c
}

// IsSpilled reports whether the client that has drawn the random ticket should use another site. It is
// safe for concurrent use.
func (c *Controller) IsSpilled(ticket uint64) bool {
	c.NoteNewWork()
	return ticket%math.MaxUint32 < c.ticketLimit.Load()
}

// NoteNewWork makes the controller watch the node's delay. It is safe for concurrent use.
func (c *Controller) NoteNewWork() {
	if !c.hasNewWork.Load() && !c.hasNewWork.Swap(true) {
		c.env.Admission.Post(admission.Control, func() { c.timer.RunWithin(sampleInterval) })
	}
}

// GetShare returns the share, from 0 to 1.
func (c *Controller) GetShare() float64 { return c.rule.share }

// HandleQuery answers a neighbour's LoadReport with the node's own.
func (c *Controller) HandleQuery(from *link.Peer, message *wire.Message) {
	from.Reply(message, newLoadReport(c.getDelay()))
}

// getDelay counts a backlog of moves as overload. It shows a storm seconds before edits wait, because the
// sessions that it brings arrive before their documents.
func (c *Controller) getDelay() time.Duration {
	delay := c.env.Admission.GetDelay(admission.Edit)
	if c.node.HasMoveBacklog() {
		return max(delay, admission.MaxDelay)
	}
	return delay
}

func newLoadReport(delay time.Duration) *wire.Message {
	return &wire.Message{Body: &wire.Message_LoadReport{LoadReport: &wire.LoadReport{DelayUs: uint64(delay.Microseconds())}}}
}

func (c *Controller) takeSample() {
	now, delay, previousShare := c.env.Clock.Now(), c.getDelay(), c.rule.share
	if (delay > targetDelay || previousShare > 0) && now >= c.nextQueryAt {
		c.nextQueryAt = now + queryInterval
		c.queryNeighbours(delay)
	}
	workCount := c.node.CountWork()
	if workCount > c.workCount {
		c.growthEndsAt = now + time.Second
	}
	c.workCount = workCount
	if c.rule.recordSample(delay, c.neighbourDelay, now < c.growthEndsAt); c.rule.share != previousShare {
		c.ticketLimit.Store(uint64(c.rule.share * math.MaxUint32))
		c.overlay.SetSpillShare(c.rule.share)
	}
	if c.hasNewWork.Swap(false) || !c.rule.isIdle() {
		c.timer.Reset(sampleInterval)
	}
}

// queryNeighbours asks a random node of each site. One that does not answer counts as overloaded.
func (c *Controller) queryNeighbours(delay time.Duration) {
	var peers []*link.Peer
	for _, site := range c.overlay.NearestSites() {
		if len(peers) < neighbourCount && site.CanHost(overlay.Constraints{}) && c.overlay.EstimateRTT(c.overlay.LocalSite(), site) <= maxNeighbourRTT {
			peers = append(peers, c.overlay.HostPeer(site, c.env.Random.Uint64(), overlay.Constraints{}))
		}
	}
	if len(peers) == 0 {
		c.neighbourDelay = admission.MaxDelay
	}
	var delays []time.Duration
	for _, peer := range peers {
		peer.Call(newLoadReport(delay), admission.MaxDelay+peer.GetDelay(), func(reply *wire.Message, err error) {
			reported := time.Duration(reply.GetLoadReport().GetDelayUs()) * time.Microsecond
			if err != nil {
				reported = admission.MaxDelay
			}
			if delays = append(delays, reported); len(delays) == len(peers) {
				slices.Sort(delays)
				c.neighbourDelay = delays[len(delays)/2]
			}
		})
	}
}
