package operations

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/placement/repair"
)

const (
	// coVoterProbeTimeout, together with two waits for a census, stays below repeatedQueryTimeout.
	coVoterProbeTimeout = 3 * time.Second
	// linkCheckTimeout exceeds the time until a silent peer is suspected.
	linkCheckTimeout = coVoterProbeTimeout / 2
	// linkCheckDelay lets the requests that one status query causes share a few rounds of probes.
	linkCheckDelay = 50 * time.Millisecond
	// diskCheckName never has a value in disk.TableNode. Deleting it gives a sync something to write.
	diskCheckName = "disk-check"
)

// verifiedCensus is a census whose co-voters have been probed.
type verifiedCensus struct {
	repair.Census
	isSafeToStop bool
	// isLate is set if the census has not ended within censusTimeout. It then has only Shards.
	isLate bool
}

// limitCensusWait returns the callback for the census of query. It calls done with that, or with a late census after censusTimeout.
func (m *Manager) limitCensusWait(query *wire.StatusQuery, done func(verifiedCensus)) func(verifiedCensus) {
	if !query.AcceptsLateCensus {
		return done
	}
	timer := m.Env.Clock.AfterFunc(censusTimeout, func() {
		done(verifiedCensus{Census: repair.Census{Inventory: m.Repairer.TakeShardInventory()}, isLate: true})
	})
	return func(census verifiedCensus) {
		if timer.IsPending() {
			timer.Stop()
			done(census)
		}
	}
}

// verifyCensus sends probe to the co-voters of the result of getCensus, and calls getCensus once more if one has failed.
// A census reads link state, which would otherwise show a silent failure only after a missed keepalive.
func (m *Manager) verifyCensus(getCensus func(func(repair.Census)), probe *wire.OperatorRequest, done func(verifiedCensus)) {
	getCensus(func(first repair.Census) {
		var peers []*link.Peer
		for _, name := range slices.Sorted(maps.Keys(first.CoVoters)) {
			peers = append(peers, first.CoVoters[name].Peer)
		}
		if len(peers) > 0 {
			// A voter's own answer shows its hung disk in this status already.
			peers = append(peers, m.Links.Self())
		}
		m.probePeers(peers, probe, coVoterProbeTimeout, func(isUnanswered map[*link.Peer]bool) {
			finish := func(census repair.Census) {
				done(verifiedCensus{Census: census, isSafeToStop: m.isSafeToStop(census, isUnanswered)})
			}
			if !m.Repairer.IsCensusOutdated(first) {
				finish(first)
				return
			}
			if m.Repairer.IsCensusOutdated(*m.census.last) {
				m.census.expireResult()
			}
			getCensus(finish)
		})
	})
}

// checkLinks probes the peers that share a group with this node, and announces those that it suspects. It ends only after a sync,
// because nothing else shows that the disk of an idle node has hung.
func (m *Manager) checkLinks(done func()) {
	m.linkCheckWaiters = append(m.linkCheckWaiters, done)
	if len(m.linkCheckWaiters) > 1 {
		return
	}
	m.Env.Clock.AfterFunc(linkCheckDelay, func() {
		waiters := m.linkCheckWaiters
		m.linkCheckWaiters = nil
		peers := slices.DeleteFunc(slices.Clone(m.Links.Peers()), func(peer *link.Peer) bool {
			return m.Engine.Catalog().CountShared(peer) == 0 || peer.IsSuspected()
		})
		m.probePeers(peers, &wire.OperatorRequest{}, linkCheckTimeout, func(map[*link.Peer]bool) {
			m.Repairer.Recovery.AnnounceSuspicions()
			m.Env.Disk.Delete(disk.TableNode.Key(diskCheckName))
			for _, done := range waiters {
				m.Env.Disk.AfterSync(done)
			}
		})
	})
}

// probePeers sends probe to peers, and passes those that have not answered within timeout to done.
func (m *Manager) probePeers(peers []*link.Peer, probe *wire.OperatorRequest, timeout time.Duration, done func(map[*link.Peer]bool)) {
	isUnanswered := map[*link.Peer]bool{}
	// The timer bounds all attempts of callPeer together.
	timer := m.Env.Clock.AfterFunc(timeout, func() { done(isUnanswered) })
	host.RunForEach(peers, func(peer *link.Peer, finish func()) {
		isUnanswered[peer] = true
		callPeer(peer, probe, timeout, func(_ *wire.Message, err error) {
			isUnanswered[peer] = err != nil
			finish()
		})
	}, func() {
		if timer.IsPending() {
			timer.Reset(0)
		}
	})
}

func (m *Manager) isSafeToStop(census repair.Census, isUnanswered map[*link.Peer]bool) bool {
	for _, voter := range census.CoVoters {
		if voter.IsServing && (isUnanswered[voter.Peer] || voter.Peer.IsStopping()) {
			return false
		}
	}
	return census.AtRiskGroups == 0 && !m.Repairer.IsCensusOutdated(census)
}
