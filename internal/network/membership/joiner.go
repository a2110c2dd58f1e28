package membership

import (
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	minInquiryInterval = 100 * time.Millisecond
	maxInquiryInterval = time.Second
	// answerTimeout is how long a decision waits for the other seeds. It covers a handshake over any terrestrial path.
	answerTimeout = time.Second
)

// joiner finds the cluster of a node that has none. Being contacted is no reason to join, because another
// cluster may still list this node's address as a seed. The node joins in three cases:
//
//   - Its seeds name one cluster. A seed that is down or has no cluster abstains.
//   - The nodes that it has met through its seeds have created a cluster.
//   - No seed has a cluster, but one claims this node and every seed that answers. That is how seeds with
//     empty disks return.
type joiner struct {
	membership *Membership
	seeds      []*seedInquiry
	// inquiryTimer is pending for as long as the node has no cluster.
	inquiryTimer, decisionTimer *host.Timer
	roundCount                  int
	claimedClusterID            uint64
	// conflict is set while the seeds name different clusters.
	conflict error
}

type seedInquiry struct {
	address string
	phase   inquiryPhase
	// answer is nil if the last inquiry failed or reached this node itself.
	answer *wire.RefusalDetail
}

type inquiryPhase uint8

const (
	inquiryDue inquiryPhase = iota
	inquiryInFlight
	// inquiryComplete is a seed without a cluster. It is asked again only after contact with a cluster.
	inquiryComplete
)

func newJoiner(m *Membership) *joiner {
	j := &joiner{membership: m}
	j.inquiryTimer, j.decisionTimer = m.env.Clock.NewTimer(j.askSeeds), m.env.Clock.NewTimer(j.decideCluster)
	for _, address := range m.overlay.ListSeedAddresses() {
		j.seeds = append(j.seeds, &seedInquiry{address: address})
	}
	return j
}

func (j *joiner) startInquiries() { j.inquiryTimer.Reset(0) }

func (j *joiner) stopInquiries() {
	j.inquiryTimer.Stop()
	j.decisionTimer.Stop()
}

func (j *joiner) isJoining() bool { return j.inquiryTimer.IsPending() }

// HandleClusterContact implements link.Joiner.
func (j *joiner) HandleClusterContact(clusterID uint64, isClaim bool) {
	m := j.membership
	if !j.isJoining() {
		return
	}
	if m.IsProposed(clusterID) {
		m.storeCluster(&wire.ClusterState{ClusterId: clusterID})
		m.links.FoundCluster(clusterID)
		return
	}
	for _, seed := range j.seeds {
		if seed.phase == inquiryComplete {
			seed.phase = inquiryDue
		}
	}
	if isClaim {
		j.claimedClusterID = clusterID
		j.scheduleDecision()
	}
}

// GetClaimedClusterID implements link.Joiner.
func (j *joiner) GetClaimedClusterID() uint64 { return j.claimedClusterID }

// IsMemberSite implements link.Joiner.
func (j *joiner) IsMemberSite(name string) bool {
	return j.membership.state.GetEntry(domainKeyPrefix+name) != nil
}

// HasUpgradedDomain implements link.Joiner.
func (j *joiner) HasUpgradedDomain() bool {
	self := j.membership.env.Self
	entry := j.membership.domains.getEntry(self.Site)
	return entry.GetVersion() >= versionUpgradedNode && string(entry.Value) == self.FailureDomain
}

// HandleUpgradedDomain implements link.Joiner.
func (j *joiner) HandleUpgradedDomain(node *wire.Node) {
	if m := j.membership; m.removals.checkNode(m.state, node) == nil {
		m.domains.registerSite(node.Site, node.FailureDomain, versionUpgradedNode)
	}
}

func (j *joiner) askSeeds() {
	m := j.membership
	j.inquiryTimer.Reset(m.env.DrawBackoff(minInquiryInterval, maxInquiryInterval, j.roundCount, 4))
	j.roundCount++
	for _, seed := range j.seeds {
		if seed.phase == inquiryDue {
			seed.phase = inquiryInFlight
			m.links.InquireCluster(seed.address, func(answer *wire.RefusalDetail, err error) { j.handleAnswer(seed, answer, err) })
		}
	}
}

func (j *joiner) handleAnswer(seed *seedInquiry, answer *wire.RefusalDetail, err error) {
	seed.answer, seed.phase = answer, inquiryComplete
	if err != nil || answer.GetClusterId() != 0 {
		seed.phase = inquiryDue
	}
	if j.isJoining() && (err == nil || j.decisionTimer.IsPending()) {
		j.scheduleDecision()
	}
}

func (j *joiner) scheduleDecision() {
	if j.countSeeds(inquiryInFlight) > 0 {
		j.decisionTimer.RunWithin(answerTimeout)
	} else {
		j.decisionTimer.RunWithin(0)
	}
}

func (j *joiner) countSeeds(phase inquiryPhase) (count int) {
	for _, seed := range j.seeds {
		if seed.phase == phase {
			count++
		}
	}
	return count
}

func (j *joiner) decideCluster() {
	m := j.membership
	var answered []*seedInquiry
	for _, seed := range j.seeds {
		if seed.answer != nil {
			answered = append(answered, seed)
		}
	}
	clusterID, conflict := selectCluster(answered, j.claimedClusterID)
	switch {
	case conflict != nil:
		if j.conflict == nil {
			m.env.Logger.Error("cannot join a cluster", "reason", conflict)
		}
	case clusterID != 0 && m.IsProposed(clusterID):
		j.HandleClusterContact(clusterID, false)
	case clusterID != 0:
		m.env.Logger.Info("joining an existing cluster", "cluster_id", fmt.Sprintf("%016x", clusterID))
		m.storeCluster(&wire.ClusterState{ClusterId: clusterID, JoinedLater: true})
		m.links.JoinCluster(clusterID)
		m.overlay.ResetSeeds()
	case len(answered) > 0 || j.countSeeds(inquiryComplete) == len(j.seeds):
		m.overlay.ContactSeeds()
	}
	j.conflict = conflict
}

// selectCluster returns the cluster that the seeds which have answered agree on, or 0.
func selectCluster(answered []*seedInquiry, claimedClusterID uint64) (uint64, error) {
	var members, claimants []*seedInquiry
	for _, seed := range answered {
		if seed.answer.ClusterId == 0 {
			if seed.answer.ClaimedClusterId != claimedClusterID {
				claimedClusterID = 0
			}
			continue
		}
		members = append(members, seed)
		if seed.answer.ReceiverIsMember {
			claimants = append(claimants, seed)
		}
	}
	if len(members) == 0 {
		return claimedClusterID, nil
	}
	if len(claimants) > 0 {
		// A node that has lost its disk returns to its own cluster, even if another has taken over a seed's address.
		members = claimants
	}
	first := members[0]
	for _, other := range members {
		if other.answer.ClusterId != first.answer.ClusterId {
			return 0, fmt.Errorf("the seeds disagree: %s belongs to cluster %016x, but %s belongs to cluster %016x",
				first.address, first.answer.ClusterId, other.address, other.answer.ClusterId)
		}
	}
	return first.answer.ClusterId, nil
}
