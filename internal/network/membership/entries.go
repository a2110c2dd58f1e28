package membership

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

type subscription struct {
	keyPrefix string
	onChange  func(*wire.ClusterEntry)
}

// GetEntry returns the newest entry for key, or nil. Like any write to the store, a merged entry is
// visible at once and durable after the next Disk.AfterSync. Callers do not modify it.
func (m *Membership) GetEntry(key string) *wire.ClusterEntry { return m.entries.byKey[key] }

// ListEntries returns the entries whose keys start with keyPrefix, sorted by key.
func (m *Membership) ListEntries(keyPrefix string) []*wire.ClusterEntry {
	var entries []*wire.ClusterEntry
	for key, entry := range m.entries.byKey {
		if strings.HasPrefix(key, keyPrefix) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b *wire.ClusterEntry) int { return strings.Compare(a.Key, b.Key) })
	return entries
}

// MergeEntries writes, in the current turn, each entry that has a higher (version, value) than the
// known one, and spreads it after the sync. It skips nil entries.
func (m *Membership) MergeEntries(entries ...*wire.ClusterEntry) {
	var changed []*wire.ClusterEntry
	for _, entry := range entries {
		if entry != nil && m.entries.mergeEntry(entry) {
			m.env.Disk.Set(disk.TableClusterEntry.Key(entry.Key), disk.Encode(entry))
			changed = append(changed, entry)
		}
	}
	if len(changed) > 0 {
		m.env.Disk.AfterSync(func() { m.publishEntries(changed) })
	}
}

// Subscribe runs onChange for each later change of an entry whose key starts with keyPrefix, once
// that change is durable.
func (m *Membership) Subscribe(keyPrefix string, onChange func(*wire.ClusterEntry)) {
	m.subscriptions = append(m.subscriptions, subscription{keyPrefix, onChange})
}

func (m *Membership) publishEntries(changed []*wire.ClusterEntry) {
	m.updateDigest()
	for _, peer := range m.overlay.GossipPeers() {
		m.sendEntries(peer, changed)
	}
	for _, entry := range changed {
		for _, s := range m.subscriptions {
			if strings.HasPrefix(entry.Key, s.keyPrefix) {
				s.onChange(entry)
			}
		}
	}
}

// entryTable holds the newest entry of each key.
type entryTable struct {
	byKey map[string]*wire.ClusterEntry
	// digest is the exclusive or of the entries' hashes.
	digest uint64
}

func loadEntryTable(store host.Reader) *entryTable {
	t := &entryTable{byKey: map[string]*wire.ClusterEntry{}}
	start, end := disk.TableClusterEntry.Bounds()
	store.Scan(start, end, func(_, value []byte) bool {
		t.mergeEntry(disk.Decode[wire.ClusterEntry](value))
		return true
	})
	return t
}

// mergeEntry reports whether entry is newer than the known one, which it then replaces.
func (t *entryTable) mergeEntry(entry *wire.ClusterEntry) bool {
	if known := t.byKey[entry.Key]; known != nil {
		if cmp.Or(cmp.Compare(entry.Version, known.Version), bytes.Compare(entry.Value, known.Value)) <= 0 {
			return false
		}
		t.digest ^= xxhash.Sum64(disk.Encode(known))
	}
	t.byKey[entry.Key] = entry
	t.digest ^= xxhash.Sum64(disk.Encode(entry))
	return true
}
