// Package spill decides how much of its new work a node leaves to neighbouring sites.
//
// The share rises while sessions or documents arrive and the delay of the node's edits stays well above
// that of its neighbours. It falls slowly afterwards.
//
// The comparison keeps a region that is busy as a whole from passing its clients around,
// which would only add work (I10). journal/decisions/spill.md has the measurements.
package spill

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

// Spiller holds the share of one node.
type Spiller struct {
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

// New returns a spiller whose share is 0.
func New(env *host.Environment, ring *overlay.Overlay, node Node) *Spiller {
	s := &Spiller{env: env, overlay: ring, node: node, neighbourDelay: admission.MaxDelay}
	s.timer = env.Clock.NewTimer(s.takeSample)
	return s
}

// IsSpilled reports whether the client that has drawn the random ticket should use another site. It is
// safe for concurrent use.
func (s *Spiller) IsSpilled(ticket uint64) bool {
	s.NoteNewWork()
	return ticket%math.MaxUint32 < s.ticketLimit.Load()
}

// NoteNewWork makes the spiller watch the node's delay. It is safe for concurrent use.
func (s *Spiller) NoteNewWork() {
	if !s.hasNewWork.Load() && !s.hasNewWork.Swap(true) {
		s.env.Admission.Post(admission.Control, func() { s.timer.RunWithin(sampleInterval) })
	}
}

// GetShare returns the share, from 0 to 1.
func (s *Spiller) GetShare() float64 { return s.rule.share }

// HandleQuery answers a neighbour's LoadReport with the node's own.
func (s *Spiller) HandleQuery(from *link.Peer, message *wire.Message) {
	from.Reply(message, newLoadReport(s.getDelay()))
}

// getDelay counts a backlog of moves as overload. It shows a storm seconds before edits wait, because the
// sessions that it brings arrive before their documents.
func (s *Spiller) getDelay() time.Duration {
	delay := s.env.Admission.GetDelay(admission.Edit)
	if s.node.HasMoveBacklog() {
		return max(delay, admission.MaxDelay)
	}
	return delay
}

func newLoadReport(delay time.Duration) *wire.Message {
	return &wire.Message{Body: &wire.Message_LoadReport{LoadReport: &wire.LoadReport{DelayUs: uint64(delay.Microseconds())}}}
}

func (s *Spiller) takeSample() {
	now, delay, previousShare := s.env.Clock.Now(), s.getDelay(), s.rule.share
	if (delay > targetDelay || previousShare > 0) && now >= s.nextQueryAt {
		s.nextQueryAt = now + queryInterval
		s.queryNeighbours(delay)
	}
	workCount := s.node.CountWork()
	if workCount > s.workCount {
		s.growthEndsAt = now + time.Second
	}
	s.workCount = workCount
	if s.rule.recordSample(delay, s.neighbourDelay, now < s.growthEndsAt); s.rule.share != previousShare {
		s.ticketLimit.Store(uint64(s.rule.share * math.MaxUint32))
		s.overlay.SetSpillShare(s.rule.share)
	}
	if s.hasNewWork.Swap(false) || !s.rule.isIdle() {
		s.timer.Reset(sampleInterval)
	}
}

// queryNeighbours asks a random node of each site. One that does not answer counts as overloaded.
func (s *Spiller) queryNeighbours(delay time.Duration) {
	var peers []*link.Peer
	for _, site := range s.overlay.NearestSites() {
		if len(peers) < neighbourCount && site.CanHost(overlay.Constraints{}) && s.overlay.EstimateRTT(s.overlay.LocalSite(), site) <= maxNeighbourRTT {
			peers = append(peers, s.overlay.HostPeer(site, s.env.Random.Uint64(), overlay.Constraints{}))
		}
	}
	if len(peers) == 0 {
		s.neighbourDelay = admission.MaxDelay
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
				s.neighbourDelay = delays[len(delays)/2]
			}
		})
	}
}
