package operations

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
)

// SetSettings records the values of the keys that are usually equal on all nodes, for the status.
func (m *Manager) SetSettings(values map[string]string) {
	m.settings = nil
	for key, value := range values {
		m.settings = append(m.settings, &wire.SettingValue{Key: key, Value: value, NodeCount: 1, Nodes: []string{m.Env.Self.Name}})
	}
	slices.SortFunc(m.settings, compareSettings)
}

func compareSettings(a, b *wire.SettingValue) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value), slices.Compare(a.Nodes, b.Nodes))
}

// listSettingDifferences groups the settings of single nodes by value, and omits the keys that have only one.
func listSettingDifferences(settings []*wire.SettingValue) (groups []*wire.SettingValue) {
	valueCounts := map[string]int{}
	for _, setting := range slices.SortedFunc(slices.Values(settings), compareSettings) {
		if last := len(groups) - 1; last < 0 || groups[last].Key != setting.Key || groups[last].Value != setting.Value {
			groups = append(groups, &wire.SettingValue{Key: setting.Key, Value: setting.Value})
			valueCounts[setting.Key]++
		}
		group := groups[len(groups)-1]
		if group.NodeCount++; len(group.Nodes) < maxNamedNodes {
			group.Nodes = append(group.Nodes, setting.Nodes...)
		}
	}
	groups = slices.DeleteFunc(groups, func(group *wire.SettingValue) bool { return valueCounts[group.Key] == 1 })
	slices.SortStableFunc(groups, func(a, b *wire.SettingValue) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.NodeCount, a.NodeCount))
	})
	return groups
}

// checkReplicaSettings reports the nodes whose `replicas` has no effect.
func checkReplicaSettings(status *wire.ClusterStatus) {
	for _, group := range status.SettingDifferences {
		if group.Key == "replicas" && group.Value != fmt.Sprint(status.TargetReplicas) {
			status.Problems = append(status.Problems, fmt.Sprintf("documents have %d replicas, but replicas is %s on %d of the nodes, such as %s: use one value on all nodes",
				status.TargetReplicas, group.Value, group.NodeCount, strings.Join(group.Nodes, ", ")))
		}
	}
}
