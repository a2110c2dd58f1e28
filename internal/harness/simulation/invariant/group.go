package invariant

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// firstEntryIndex follows the position at which a group is created.
const firstEntryIndex = 2

// Group is what one group has committed.
type Group struct {
	// Residency is the label that the clients have requested, or empty.
	Residency string
	// OnEffect receives each change of a document as it commits.
	OnEffect func(Effect)

	key     string
	id      uint64
	leaders map[uint64]leader // by term
	entries []committedEntry
	// configurations holds every committed configuration, oldest first.
	configurations []*wire.Configuration
	seq            uint64
	// clientSeqs holds the seq of each edit of each client.
	clientSeqs map[string][]uint64
	// snapshot is the last one, and partPrefixes holds the start of each snapshot part by its log index.
	snapshot     Effect
	partPrefixes map[uint64][]byte
	// repairedLossCounts holds, by replica ID, the number of its node's disk losses that do not damage the replica.
	repairedLossCounts map[uint64]int
	promises           map[uint64]promiseHistory // by replica ID
	registration
}

type leader struct{ replicaID, bootID uint64 }

type committedEntry struct{ term, hash uint64 }

// Configuration returns the last committed configuration, or nil before the first commit.
func (g *Group) Configuration() *wire.Configuration {
	if len(g.configurations) == 0 {
		return nil
	}
	return g.configurations[len(g.configurations)-1]
}

// Configurations returns every committed configuration, oldest first.
func (g *Group) Configurations() []*wire.Configuration { return g.configurations }

// LastCommitted returns the position of the last committed entry.
func (g *Group) LastCommitted() raft.Position {
	if len(g.entries) == 0 {
		return raft.Position{}
	}
	return raft.Position{Term: g.entries[len(g.entries)-1].term, Index: uint64(len(g.entries)) + firstEntryIndex - 1}
}

// Seq returns the seq of the last committed edit.
func (g *Group) Seq() uint64 { return g.seq }

// FindSeq returns the seq of a client's edit, or 0 if it is not committed.
func (g *Group) FindSeq(clientID string, clientSeq uint64) uint64 {
	if seqs := g.clientSeqs[clientID]; clientSeq <= uint64(len(seqs)) {
		return seqs[clientSeq-1]
	}
	return 0
}

// getStartedGroup checks I6: only one group ever starts for a key.
func (m *Monitor) getStartedGroup(key string, groupID uint64) *Group {
	group := m.GetGroup(key)
	if group.id != 0 && group.id != groupID {
		m.reportf("I6 two groups", "%s started as groups %x and %x", key, group.id, groupID)
	}
	group.id = groupID
	return group
}

func (b *bootHistory) checkElection(key string, groupID, replicaID, term uint64) {
	if !b.isAlive() {
		return
	}
	group, elected := b.monitor.getStartedGroup(key, groupID), leader{replicaID, b.env.BootID}
	b.checkElectedLog(group, replicaID, term)
	if earlier, found := group.leaders[term]; found {
		b.monitor.reportf("P3 two owners", "%s elected replicas %d and %d in term %d", key, earlier.replicaID, replicaID, term)
	}
	group.leaders[term] = elected
}

func (b *bootHistory) checkAppliedEntry(key string, configuration *wire.Configuration, replicaID uint64, entry *wire.Entry) {
	if !b.isAlive() {
		return
	}
	m := b.monitor
	group := m.getStartedGroup(key, configuration.GroupId)
	applied := committedEntry{entry.Term, xxhash.Sum64(entry.Data)}
	switch offset := int(entry.Index - firstEntryIndex); {
	case offset == len(group.entries):
		group.entries = append(group.entries, applied)
		m.checkDurability(group)
		m.applyEntry(group, entry)
	case offset > len(group.entries):
		m.reportf("I2 skipped entry", "replica %d of %s applied index %d after %d",
			replicaID, key, entry.Index, group.LastCommitted().Index)
	case group.entries[offset] != applied:
		m.reportf("I2 divergent logs", "replica %d of %s applied term %d at index %d, where term %d was committed",
			replicaID, key, entry.Term, entry.Index, group.entries[offset].term)
	}
}

// checkDurability checks I2 at the moment of a commit: the entry is on the synced disks of a quorum,
// in two failure domains. A configuration takes effect when it is applied, so the one before it may
// commit the entries that closely follow it.
func (m *Monitor) checkDurability(group *Group) {
	position := group.LastCommitted()
	var domains []string
	hasSynced := func(member *wire.Member) bool {
		node := m.nodes[member.Node.Name]
		mayHaveSynced := func(store host.Reader) bool {
			return group.IsStoredBy(store, member) || node.mayLackSyncedKeys(group.key, ReadState(store, group.key))
		}
		if !node.hasDisk(mayHaveSynced) && group.repairedLossCounts[member.ReplicaId] != unrepaired {
			return false
		}
		if !slices.Contains(domains, node.failureDomain) {
			domains = append(domains, node.failureDomain)
		}
		return true
	}
	for _, configuration := range slices.Backward(group.configurations[max(0, len(group.configurations)-2):]) {
		if location.HasQuorum(configuration, hasSynced) && len(domains) >= 2 {
			return
		}
	}
	m.reportf("I2 commit without a synced quorum", "%s committed %v, which is synced in failure domains %v", group.key, position, domains)
}

// IsStoredBy reports whether store holds the replica of member with the last committed entry.
func (g *Group) IsStoredBy(store host.Reader, member *wire.Member) bool {
	state := ReadState(store, g.key)
	return state.GetReplicaId() == member.ReplicaId && replication.HasStoredEntry(store, state, g.LastCommitted())
}

func (m *Monitor) applyEntry(group *Group, entry *wire.Entry) {
	if entry.IsConfiguration {
		m.addConfiguration(group, replication.DecodeConfiguration(entry))
		return
	}
	if location.IsShardKey(group.key) {
		m.applyShardCommand(disk.Decode[wire.ShardCommand](entry.Data))
		return
	}
	command := disk.Decode[wire.DocumentCommand](entry.Data)
	group.reportEffects(entry.Index, command)
	for _, edit := range command.Edits {
		group.seq++
		group.clientSeqs[edit.ClientId] = append(group.clientSeqs[edit.ClientId], group.seq)
		if expected := uint64(len(group.clientSeqs[edit.ClientId])); edit.Seq != group.seq || edit.ClientSeq != expected {
			m.reportf("I4 edit out of order", "%s committed seq %d with client_seq %d of %s; expected seq %d and client_seq %d",
				group.key, edit.Seq, edit.ClientSeq, edit.ClientId, group.seq, expected)
		}
	}
}

// addConfiguration checks I2 and I7 for a committed configuration.
func (m *Monitor) addConfiguration(group *Group, next *wire.Configuration) {
	previous := group.Configuration()
	group.configurations = append(group.configurations, next)
	if previous.GetDeleted() {
		m.reportf("I6 configuration after deletion", "%s committed configuration %d", group.key, next.Index)
	}
	for _, excluded := range []wire.Role{wire.Role_ROLE_INCOMING, wire.Role_ROLE_OUTGOING} {
		var domains []string
		for _, member := range next.Members {
			if location.IsVoter(member) && member.Role != excluded {
				domains = append(domains, m.nodes[member.Node.Name].failureDomain)
			}
		}
		if len(domains) < 3 || len(slices.Compact(slices.Sorted(slices.Values(domains)))) < len(domains) {
			m.reportf("I2 failure domains", "configuration %d of %s has voters in %v", next.Index, group.key, domains)
		}
	}
	for _, member := range next.Members {
		earlier := location.FindMember(previous, member.ReplicaId)
		if member.ReplicaId < previous.GetNextReplicaId() && earlier.GetBootId() != member.BootId {
			m.reportf("I7 reused replica ID", "configuration %d of %s reuses replica %d", next.Index, group.key, member.ReplicaId)
		}
	}
	if next.Deleted {
		group.OnEffect(deletionEffect)
	}
	m.addMembers(group, next)
}
