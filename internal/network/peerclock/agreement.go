package peerclock

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	checkInterval = 5 * time.Second
	maxDrift      = time.Second
)

// Agreement sets host.Clock.AgreedTime. It sends messages only until a comparison has had a full sample, and while the wall time differs.
type Agreement struct {
	env           *host.Environment
	links         *link.Manager
	hasFullSample func() bool
	isConfirmed   bool
	// queriedPeers is nil after the first comparison.
	queriedPeers map[*link.Peer]bool
	// earlierStarts has, for each queried voter whose clock is behind, its time when this node's monotonic clock was 0.
	earlierStarts []time.Time
}

// NewAgreement takes the node's HasFullSample.
func NewAgreement(env *host.Environment, links *link.Manager, hasFullSample func() bool) *Agreement {
	a := &Agreement{env: env, links: links, hasFullSample: hasFullSample, queriedPeers: map[*link.Peer]bool{}}
	env.Clock.Schedule(checkInterval, a.compareClocks)
	return a
}

func (a *Agreement) compareClocks() {
	clock := a.env.Clock
	clock.Schedule(checkInterval, a.compareClocks)
	if a.isConfirmed && clock.WallTime().Sub(clock.AgreedTime()).Abs() <= maxDrift {
		return
	}
	isFullSample := a.hasFullSample()
	MeasureOffset(a.env, a.links, func(offset time.Duration) {
		a.isConfirmed, a.queriedPeers, a.earlierStarts = isFullSample, nil, nil
		clock.SetAgreedTime(clock.WallTime().Add(offset))
	})
}

// QueryVoter precedes the handling of a Raft message, so the answer arrives no later than the vote of peer. Until the first
// comparison the node takes an earlier time on which two voters agree. One alone may have the wrong clock itself.
func (a *Agreement) QueryVoter(peer *link.Peer) {
	if a.queriedPeers == nil || a.queriedPeers[peer] {
		return
	}
	a.queriedPeers[peer] = true
	peer.Call(newReading(a.env), callTimeout, func(reply *wire.Message, err error) {
		peerTime := time.UnixMilli(reply.GetWallTime().GetUnixMilliseconds())
		if err != nil {
			delete(a.queriedPeers, peer)
		} else if a.queriedPeers != nil && a.env.Clock.AgreedTime().Sub(peerTime) > maxSkew {
			a.addEarlierTime(peerTime)
		}
	})
}

func (a *Agreement) addEarlierTime(peerTime time.Time) {
	start := peerTime.Add(-a.env.Clock.Now())
	if slices.ContainsFunc(a.earlierStarts, func(other time.Time) bool { return other.Sub(start).Abs() <= maxSkew }) {
		a.env.Clock.SetAgreedTime(peerTime)
	}
	a.earlierStarts = append(a.earlierStarts, start)
}
