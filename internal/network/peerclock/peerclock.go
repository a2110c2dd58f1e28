// Package peerclock compares a node's wall clock with those of its peers.
//
// No protocol between nodes needs a right clock (I1), but tokens do: a node whose clock is ahead would
// refuse valid ones, and a node whose clock is behind would accept expired ones.
package peerclock

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// maxSkew is the difference up to which two clocks agree. It is well below the 30 s by which clients
	// refresh a token early, and well above callTimeout, which bounds the error of a sample.
	maxSkew     = 10 * time.Second
	callTimeout = 2 * time.Second
	sampleSize  = 4
	// minMedianOffset exceeds the error that the asymmetry of a path gives a sample.
	minMedianOffset = 200 * time.Millisecond
)

// MeasureOffset calls done with what the node must add to its wall time. That is 0 unless a majority of
// the compared clocks, its own included, agree on another time. If no peer answers, or only one whose clock
// disagrees, nothing is known, and done is not called.
func MeasureOffset(env *host.Environment, links *link.Manager, done func(offset time.Duration)) {
	MeasureOffsets(env, links, func(offset, _ time.Duration) { done(offset) })
}

// MeasureOffsets is MeasureOffset, and also gives the offset of the median clock. That corrects a skew below maxSkew too, but jitters.
func MeasureOffsets(env *host.Environment, links *link.Manager, done func(offset, medianOffset time.Duration)) {
	peers, sentAt := selectPeers(links), env.Clock.Now()
	pendingCount := len(peers)
	// A start is a peer's wall time when this node's monotonic clock was 0, so it outlasts a local step.
	// centredStarts assumes that each peer read its clock halfway through the call.
	var starts, centredStarts []time.Time
	for _, peer := range peers {
		peer.Call(newReading(env), callTimeout, func(reply *wire.Message, err error) {
			now := env.Clock.Now()
			if err == nil {
				starts = append(starts, time.UnixMilli(reply.GetWallTime().GetUnixMilliseconds()).Add(-now))
				centredStarts = append(centredStarts, starts[len(starts)-1].Add((now-sentAt)/2))
			}
			pendingCount--
			own := env.Clock.WallTime().Add(-now)
			if pendingCount == 0 && (len(starts) >= 2 || len(starts) == 1 && starts[0].Sub(own).Abs() <= maxSkew) {
				offset := findMajorityOffset(own, starts)
				done(offset, findMedianOffset(own, centredStarts, offset))
			}
		})
	}
}

// HasFullSample reports whether MeasureOffset would compare as many clocks as a cluster of siteCount sites allows.
func HasFullSample(links *link.Manager, siteCount int) bool {
	return len(selectPeers(links)) >= min(sampleSize, max(2, siteCount-1))
}

// CallPeers calls onAnswer for each of the same peers that answers. The node then has that peer's cluster state.
func CallPeers(env *host.Environment, links *link.Manager, onAnswer func()) {
	for _, peer := range selectPeers(links) {
		peer.Call(newReading(env), callTimeout, func(_ *wire.Message, err error) {
			if err == nil {
				onAnswer()
			}
		})
	}
}

// HandleQuery answers a call of MeasureOffset or CallPeers.
func HandleQuery(env *host.Environment, from *link.Peer, query *wire.Message) {
	from.Reply(query, newReading(env))
}

func newReading(env *host.Environment) *wire.Message {
	return &wire.Message{Body: &wire.Message_WallTime{WallTime: &wire.WallTime{UnixMilliseconds: env.Clock.WallTime().UnixMilli()}}}
}

// selectPeers takes one node of each other site, because a site's nodes may share a wrong time source.
// The choice is stable, so that the calls keep few links open.
func selectPeers(links *link.Manager) (peers []*link.Peer) {
	sites := []string{links.Self().Node().Site}
	for _, peer := range links.Peers() {
		if len(peers) < sampleSize && peer.IsConnected() && !slices.Contains(sites, peer.Node().Site) && !peer.IsSuspected() {
			peers, sites = append(peers, peer), append(sites, peer.Node().Site)
		}
	}
	return peers
}

// findMedianOffset only refines agreedOffset, because without a majority the median may be a wrong clock.
func findMedianOffset(own time.Time, others []time.Time, agreedOffset time.Duration) time.Duration {
	all := slices.SortedFunc(slices.Values(append(others, own)), time.Time.Compare)
	if offset := all[len(all)/2].Sub(own); offset.Abs() >= minMedianOffset && (offset-agreedOffset).Abs() <= maxSkew {
		return offset
	}
	return agreedOffset
}

func findMajorityOffset(own time.Time, others []time.Time) time.Duration {
	all := append([]time.Time{own}, others...)
	for _, candidate := range all {
		agreeingCount := 0
		for _, other := range all {
			if other.Sub(candidate).Abs() <= maxSkew {
				agreeingCount++
			}
		}
		if offset := candidate.Sub(own); agreeingCount > len(all)/2 {
			if offset.Abs() > maxSkew {
				return offset
			}
			break
		}
	}
	return 0
}
