package invariant

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// notePromise takes a granted vote or an ack.
func (g *Group) notePromise(response *wire.RaftMessage) {
	promise := raft.Position{Term: response.Term}
	if raftpb.MessageType(response.Type) == raftpb.MsgAppResp {
		promise.Index = response.Index
	}
	if g.promises[response.From].IsBefore(promise) {
		g.promises[response.From] = promise
	}
}

// hasKeptPromises reports whether the replica of key has forgotten no vote and no ack of any boot. Only
// then may it resume by a token, whatever the holders have said.
func (b *bootHistory) hasKeptPromises(key string) bool {
	state := ReadState(b.written, key)
	promise := b.monitor.GetGroup(key).promises[state.ReplicaId]
	return state.Term > promise.Term || b.mayLackSyncedKeys(key) ||
		state.Term == promise.Term && replication.HasStoredEntry(b.written, state, raft.Position{Index: promise.Index})
}

// noteStopToken applies the last clause of the fault bound at the start of a boot: no copy of a cleanly
// stopped disk starts while all of a group's token holders are removed or duplicated but still run.
func (b *bootHistory) noteStopToken() {
	stored, found := b.written.Get(disk.TableNode.Key("clean-stop"))
	if !found {
		return
	}
	m, stop := b.monitor, disk.Decode[wire.CleanStop](stored)
	if !slices.Contains(m.presentedTokens, stop.Token) {
		m.presentedTokens = append(m.presentedTokens, stop.Token)
		return
	}
	for key := range m.groups {
		var holderCount, fencedCount int
		for _, member := range ReadState(b.written, key).GetRecord().GetConfiguration().GetMembers() {
			if holder := m.nodes[member.Node.Name]; slices.Contains(stop.Holders, member.Node.Name) {
				holderCount++
				if len(holder.machines) > 1 || holder.isDeclaredLost && len(holder.machines) > 0 {
					fencedCount++
				}
			}
		}
		m.hasExceededTokenBound = m.hasExceededTokenBound || holderCount > 0 && fencedCount == holderCount
	}
	m.OnBoundChange()
}
