package repair

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// settingKeyPrefix and a node's name are the key of the cluster entry with that node's `replicas`
// setting. Its value is the setting and the node's site. A node without an entry has the default.
const settingKeyPrefix = "replicas/"

type replicaSetting struct {
	node       *wire.Node
	voterCount int
}

// voterTarget is the number of voters that every document converges to: the `replicas` setting of a majority of the nodes
// that are not removed, and the higher one in a tie. All nodes derive the same number, so during a rolling change
// documents are resized once and never alternate, and one mistyped setting has no effect.
//
// Release 0.3.0 takes the highest setting of any node. Until the upgrade is finalized this build does too, or the
// owners of the two releases would undo each other's repairs.
type voterTarget struct {
	repairer  *Repairer
	settings  map[string]replicaSetting
	count     int
	changedAt time.Duration
	// isMajorityRule is the state of the cluster version's gate when count was computed.
	isMajorityRule bool
	// hasRaisedSetting is false while no node has ever had more than the default.
	hasRaisedSetting bool
}

// GetVoterTarget returns the number of voters that every document converges to.
func (r *Repairer) GetVoterTarget() int { return r.target.count }

func (t *voterTarget) followSettings() {
	for _, entry := range t.repairer.Membership.ListEntries(settingKeyPrefix) {
		t.storeSetting(entry)
	}
	t.repairer.Membership.Subscribe(settingKeyPrefix, func(entry *wire.ClusterEntry) {
		t.storeSetting(entry)
		t.applySettings()
	})
	for _, node := range t.repairer.Links.ListStartedNodes() {
		t.addNode(node)
	}
	t.repairer.Links.SubscribeState(func(changed []*wire.ClusterEntry) {
		nodeCount := len(t.settings)
		for _, entry := range changed {
			if node := link.FindStartedNode(entry); node != nil {
				t.addNode(node)
			}
		}
		if len(t.settings) != nodeCount || t.isMajorityRule != t.repairer.Env.ClusterVersion.IsFinalized() {
			t.applySettings()
		}
	})
}

func (t *voterTarget) applySettings() {
	if t.updateCount() {
		t.repairer.HandleMembershipChange()
	}
}

// addNode gives node the default unless it has published a setting, which precedes or accompanies its boot.
func (t *voterTarget) addNode(node *wire.Node) {
	if _, isKnown := t.settings[node.Name]; isKnown {
		return
	}
	t.settings[node.Name] = replicaSetting{node, location.MinVoterCount}
	if entry := t.repairer.Membership.GetEntry(settingKeyPrefix + node.Name); entry != nil {
		t.storeSetting(entry)
	}
}

func (t *voterTarget) storeSetting(entry *wire.ClusterEntry) {
	count, site, _ := strings.Cut(string(entry.Value), " ")
	voterCount, _ := strconv.Atoi(count)
	name := strings.TrimPrefix(entry.Key, settingKeyPrefix)
	t.settings[name] = replicaSetting{&wire.Node{Name: name, Site: site}, voterCount}
	t.hasRaisedSetting = t.hasRaisedSetting || voterCount > location.MinVoterCount
}

// publishOwnSetting supersedes an entry of an earlier boot, which an old disk learns only from its peers.
func (t *voterTarget) publishOwnSetting() {
	r, self := t.repairer, t.repairer.Env.Self
	if max(location.MinVoterCount, t.settings[self.Name].voterCount) == r.ReplicaCount {
		return
	}
	entry := &wire.ClusterEntry{Key: settingKeyPrefix + self.Name, Value: fmt.Appendf(nil, "%d %s", r.ReplicaCount, self.Site)}
	entry.Version = r.Membership.GetEntry(entry.Key).GetVersion() + 1
	r.Membership.MergeEntries(entry)
	t.storeSetting(entry)
}

// updateCount reports whether the target has changed.
func (t *voterTarget) updateCount() bool {
	t.publishOwnSetting()
	r, highestCount, nodeCount, raisedCount := t.repairer, location.MinVoterCount, 0, 0
	for _, setting := range t.settings {
		if !t.hasRaisedSetting {
			break // Each boot of a growing cluster would otherwise cost each node a visit of all nodes.
		}
		if r.Membership.IsLost(setting.node) {
			continue
		}
		nodeCount++
		if setting.voterCount > location.MinVoterCount {
			highestCount, raisedCount = max(highestCount, setting.voterCount), raisedCount+1
		}
	}
	count := highestCount
	if t.isMajorityRule = r.Env.ClusterVersion.IsFinalized(); t.isMajorityRule {
		if 2*raisedCount < nodeCount {
			count = location.MinVoterCount
		}
		r.Placer.SetReplicaCount(count)
	}
	if count == t.count {
		return false
	}
	t.count, t.changedAt = count, t.repairer.Env.Clock.Now()
	return true
}

// needsResize reports whether the document of key has another number of voters than the target, and
// enough failure domains can take those.
func (r *Repairer) needsResize(key string, configuration *wire.Configuration) bool {
	return r.differsFromTarget(key, configuration) && r.Placer.CheckDomainCount(r.target.count, configuration.Residency) == nil
}

func (r *Repairer) differsFromTarget(key string, configuration *wire.Configuration) bool {
	return !location.IsShardKey(key) && !configuration.Deleted && location.CountVoters(configuration) != r.target.count
}
