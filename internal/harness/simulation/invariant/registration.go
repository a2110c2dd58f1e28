package invariant

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// registration is what the home shard has committed about a document.
type registration struct {
	chosen         *wire.Configuration
	abortedIDs     []uint64
	publishedIndex uint64
}

// IsPublished reports whether the home shard has committed the group's last configuration.
func (g *Group) IsPublished() bool { return g.publishedIndex == g.Configuration().GetIndex() }

func (m *Monitor) applyShardCommand(command *wire.ShardCommand) {
	for _, update := range command.Updates {
		group := m.GetGroup(update.Key)
		group.publishedIndex = max(group.publishedIndex, update.Record.Configuration.Index)
	}
	if aborted := command.Abort; aborted != nil {
		group := m.GetGroup(aborted.Key)
		group.abortedIDs = append(group.abortedIDs, aborted.Record.Configuration.GroupId)
	}
	if created := command.Create; created != nil {
		group, configuration := m.GetGroup(created.Key), created.Record.Configuration
		if group.chosen == nil && !slices.Contains(group.abortedIDs, configuration.GroupId) {
			group.chosen, group.publishedIndex = configuration, configuration.Index
			m.addMembers(group, configuration)
		}
	}
}

// startGroup checks I6 when the first replica of a key starts.
func (m *Monitor) startGroup(group *Group, configuration *wire.Configuration) {
	if !location.IsShardKey(group.key) && configuration.GroupId != group.chosen.GetGroupId() {
		m.reportf("I6 group was not chosen", "%s started as group %x, and its home shard chose %x",
			group.key, configuration.GroupId, group.chosen.GetGroupId())
	}
	m.addConfiguration(group, configuration)
}
