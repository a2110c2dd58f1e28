package invariant

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

var cleanStopKey = disk.TableNode.Key("clean-stop")

// promiseHistory holds, by boot number, the highest term of a replica's votes, acks and leaderships, and the highest
// index that it has acknowledged in that term.
type promiseHistory map[int]raft.Position

// getHighest returns the highest promise of the boots up to lastBootNumber, or floor if that is higher.
func (h promiseHistory) getHighest(lastBootNumber int, floor raft.Position) raft.Position {
	for bootNumber, promise := range h {
		if bootNumber <= lastBootNumber && floor.IsBefore(promise) {
			floor = promise
		}
	}
	return floor
}

// hasPromiseBetween reports whether a boot after firstBootNumber and before lastBootNumber has made a promise.
func (h promiseHistory) hasPromiseBetween(firstBootNumber, lastBootNumber int) bool {
	for bootNumber := range h {
		if firstBootNumber < bootNumber && bootNumber < lastBootNumber {
			return true
		}
	}
	return false
}

// notePromise takes a granted vote, an ack, or a leader's append. A leader counts its own vote and log without a message.
func (g *Group) notePromise(bootNumber int, response *wire.RaftMessage) {
	promise := raft.Position{Term: response.Term}
	if raftpb.MessageType(response.Type) == raftpb.MsgAppResp {
		promise.Index = response.Index
	}
	if g.promises[response.From] == nil {
		g.promises[response.From] = promiseHistory{}
	}
	if history := g.promises[response.From]; history[bootNumber].IsBefore(promise) {
		history[bootNumber] = promise
	}
}

// noteAcceptances takes the reports that a holder is sending to this boot.
func (b *bootHistory) noteAcceptances(answered namedCall, reports []*wire.Report) {
	b.visitReports(answered, reports, func(key string, replicaID uint64, replica *replicaHistory, report *wire.Report) {
		if report.AcceptsToken || b.isConfirmation(report) {
			replica.promiseAtAcceptance = new(b.monitor.GetGroup(key).promises[replicaID].getHighest(math.MaxInt, raft.Position{}))
		}
	})
}

func (b *bootHistory) isConfirmation(report *wire.Report) bool {
	return b.stoppedBootID != 0 && report.AskerPreviousBootId == b.stoppedBootID
}

// hasKeptPromises reports whether the replica of key has forgotten no vote and no ack. Only then may it
// resume by a token, whatever the holders have said.
//
// It need not know what a later boot has promised after the last acceptance was sent. A process that
// pauses just before it resumes has the same inputs as one that pauses just afterwards, and rule 8 fences both.
func (b *bootHistory) hasKeptPromises(key string, replica *replicaHistory) bool {
	state := ReadState(b.written, key)
	history := b.monitor.GetGroup(key).promises[state.ReplicaId]
	promise := history.getHighest(math.MaxInt, raft.Position{})
	if replica.promiseAtAcceptance != nil {
		promise = history.getHighest(b.number, *replica.promiseAtAcceptance)
	}
	// A higher term on the disk does not show that the disk has the entries which a boot since the stop has acknowledged.
	if history.hasPromiseBetween(b.monitor.stopBootNumbers[b.stoppedBootID], b.number) {
		return false
	}
	return state.Term > promise.Term || b.mayLackSyncedKeys(key) ||
		state.Term == promise.Term && replication.HasStoredEntry(b.written, state, raft.Position{Index: promise.Index})
}

// noteStopToken applies the last clause of the fault bound at the start of a boot: no copy of a cleanly
// stopped disk starts while all token holders of a home shard of three are removed or duplicated but still run.
func (b *bootHistory) noteStopToken() {
	stored, found := b.written.Get(cleanStopKey)
	if !found {
		return
	}
	m, stop := b.monitor, disk.Decode[wire.CleanStop](stored)
	b.stoppedBootID = stop.BootId
	if !slices.Contains(m.presentedTokens, stop.Token) {
		m.presentedTokens = append(m.presentedTokens, stop.Token)
		return
	}
	for key := range m.groups {
		configuration := ReadState(b.written, key).GetRecord().GetConfiguration()
		if !location.IsShardKey(key) || configuration == nil || countEarlierVoters(configuration) > location.MinVoterCount {
			continue
		}
		var holderCount, fencedCount int
		for _, member := range configuration.Members {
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

func countEarlierVoters(configuration *wire.Configuration) (count int) {
	for _, member := range configuration.Members {
		if member.Role == wire.Role_ROLE_VOTER || member.Role == wire.Role_ROLE_OUTGOING {
			count++
		}
	}
	return count
}
