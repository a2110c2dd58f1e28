package repair

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// settingKeyPrefix and a node's name are the key of the cluster entry with that node's `replicas`
// setting. Its value is the setting and the node's site. A node without an entry has the default.
const settingKeyPrefix = "replicas/"

type replicaSetting struct {
	node       *wire.Node
	voterCount int
}

// voterTarget is the number of voters that every document converges to: the highest `replicas`
// setting of any node that is not removed. All nodes derive the same number, so during a rolling
// change documents grow after the first restart, shrink after the last one, and never alternate.
type voterTarget struct {
	repairer  *Repairer
	settings  map[string]replicaSetting
	count     int
	changedAt time.Duration
}

// GetVoterTarget returns the number of voters that every document converges to.
func (r *Repairer) GetVoterTarget() int { return r.target.count }

func (t *voterTarget) followSettings() {
	for _, entry := range t.repairer.Membership.ListEntries(settingKeyPrefix) {
		t.storeSetting(entry)
	}
	t.repairer.Membership.Subscribe(settingKeyPrefix, func(entry *wire.ClusterEntry) {
		t.storeSetting(entry)
		if t.updateCount() {
			t.repairer.HandleMembershipChange()
		}
	})
}

func (t *voterTarget) storeSetting(entry *wire.ClusterEntry) {
	count, site, _ := strings.Cut(string(entry.Value), " ")
	voterCount, _ := strconv.Atoi(count)
	name := strings.TrimPrefix(entry.Key, settingKeyPrefix)
	t.settings[name] = replicaSetting{&wire.Node{Name: name, Site: site}, voterCount}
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
	count := location.MinVoterCount
	for _, setting := range t.settings {
		if setting.voterCount > count && !t.repairer.Membership.IsLost(setting.node) {
			count = setting.voterCount
		}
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
	return r.differsFromTarget(key, configuration) && r.Placer.CheckDomainCount(r.target.count) == nil
}

func (r *Repairer) differsFromTarget(key string, configuration *wire.Configuration) bool {
	return !location.IsShardKey(key) && !configuration.Deleted && location.CountVoters(configuration) != r.target.count
}
