package invariant

import (
	"bytes"
	"slices"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

// bootHistory is what one boot has stored and received. It wraps the boot's store.
type bootHistory struct {
	host.Store
	// written reads the store without finding its damage, which would change the run.
	written host.Reader
	// number orders the boots of all nodes by their start.
	number   int
	monitor  *Monitor
	node     *world.Node
	env      *host.Environment
	replicas map[replicaName]*replicaHistory
	// stoppedBootID is the boot that has stopped cleanly on this disk, or 0.
	stoppedBootID uint64
	// storedByPosition holds the replicas that were stored at the start.
	storedByPosition map[uint64]storedReplica
	// undeliveredQueries holds the batches that the boot has sent and no node has received, by call ID.
	undeliveredQueries map[uint64][]*wire.QueryBatch
	// queries holds the boot's delivered batches. Each peer has its own call IDs, so two batches
	// share a call if the address of one peer now reaches another.
	queries         map[namedCall][]*wire.QueryBatch
	receivedQueries map[call]*wire.QueryBatch
	// closedResponses holds what accepting each item of an unanswered ClosedStep means.
	closedResponses map[call][]keyedResponse
	// arrivals holds the received requests by their operation, which a forward shares.
	arrivals map[any]*wire.Request
}

type replicaName struct{ groupID, replicaID uint64 }

type storedReplica struct {
	key  string
	name replicaName
}

// namedCall identifies the peer as a link does, by its name. Any machine with that name may answer.
type namedCall struct {
	peerName string
	id       uint64
}

type call struct {
	peer *world.Node
	id   uint64
}

type replicaHistory struct {
	isRecovering, isRemoved, isQuarantined bool
	// configurationCount is the number of configurations that were committed before the boot.
	configurationCount int
	// committed is the last entry that was committed before the boot.
	committed raft.Position
	// candidates holds the best log with which each replica has asked for a vote.
	candidates map[uint64]raft.Position
	campaign   campaign
	// reporters holds the names of the nodes that have answered a query of this boot.
	reporters []string
	// acceptors holds those whose intact replica has accepted the boot's stop token.
	acceptors []string
	// confirmers holds those that know of no boot between the stopped one and this one.
	confirmers []string
	// promiseAtAcceptance is the highest promise of any boot when a node last sent an acceptance or a confirmation, or nil.
	promiseAtAcceptance *raft.Position
}

func newBootHistory(monitor *Monitor, node *world.Node, env *host.Environment) *bootHistory {
	b := &bootHistory{
		Store: env.Disk.Store, written: node.Disk.Written(), number: len(monitor.bootLossCounts), monitor: monitor, node: node, env: env,
		replicas: map[replicaName]*replicaHistory{}, arrivals: map[any]*wire.Request{}, storedByPosition: map[uint64]storedReplica{},
		undeliveredQueries: map[uint64][]*wire.QueryBatch{}, closedResponses: map[call][]keyedResponse{},
		queries: map[namedCall][]*wire.QueryBatch{}, receivedQueries: map[call]*wire.QueryBatch{},
	}
	for _, table := range []disk.Table{disk.TableDormant, disk.TableReplicaState} {
		start, end := table.Bounds()
		node.Disk.Synced().Scan(start, end, func(storeKey, value []byte) bool {
			key, state := b.decodeReplica(storeKey, value)
			group := monitor.GetGroup(key)
			b.storedByPosition[location.Position(key)] = storedReplica{key, getReplicaName(state)}
			b.replicas[getReplicaName(state)] = &replicaHistory{
				isRecovering: true, configurationCount: len(group.configurations),
				committed: group.LastCommitted(), candidates: map[uint64]raft.Position{},
			}
			return true
		})
	}
	return b
}

func (b *bootHistory) isAlive() bool { return b.node.IsRunning() && b.node.Environment() == b.env }

func getReplicaName(state *wire.ReplicaState) replicaName {
	return replicaName{state.Record.Configuration.GroupId, state.ReplicaId}
}

// decodeReplica decodes a started or a dormant replica.
func (b *bootHistory) decodeReplica(storeKey, value []byte) (key string, state *wire.ReplicaState) {
	if disk.Table(storeKey[0]) == disk.TableReplicaState {
		return string(storeKey[1:]), disk.Decode[wire.ReplicaState](value)
	}
	group := disk.Decode[wire.KeyedRecord](value)
	members := group.Record.Configuration.Members
	own := members[slices.IndexFunc(members, func(member *wire.Member) bool { return member.Node.Name == b.env.Self.Name })]
	return group.Key, &wire.ReplicaState{ReplicaId: own.ReplicaId, Record: group.Record}
}

// Set implements host.Store. It checks the life cycle of a replica (I6, I7, I8).
func (b *bootHistory) Set(storeKey, value []byte) {
	b.Store.Set(storeKey, value)
	table := disk.Table(storeKey[0])
	b.checkResidency(storeKey, value)
	if bytes.Equal(storeKey, cleanStopKey) {
		b.monitor.stopBootNumbers[b.env.BootID] = len(b.monitor.bootLossCounts)
	}
	if table == disk.TableRecoveryMarks && b.isAlive() {
		b.checkRecoveryMarks(disk.Decode[wire.RecoveryMarks](value))
	}
	if table == disk.TableQuarantined && b.isAlive() {
		b.noteQuarantine(storeKey, disk.Decode[wire.ReplicaState](value))
	}
	if table != disk.TableReplicaState && table != disk.TableDormant || !b.isAlive() {
		return
	}
	key, state := b.decodeReplica(storeKey, value)
	name := getReplicaName(state)
	if table == disk.TableReplicaState {
		if group := b.monitor.getStartedGroup(key, name.groupID); group.Configuration() == nil {
			b.monitor.startGroup(group, state.Record.Configuration)
		}
	}
	switch replica := b.replicas[name]; {
	case replica == nil:
		b.replicas[name] = &replicaHistory{}
		if location.FindMember(state.Record.Configuration, state.ReplicaId).GetBootId() != b.env.BootID {
			b.monitor.reportf("I7 replica created in another boot", "%s created replica %d of %s", b.node, state.ReplicaId, key)
		}
	case replica.isRemoved:
		b.monitor.reportf("I7 replica created twice", "%s created replica %d of %s after its removal", b.node, state.ReplicaId, key)
	case replica.isRecovering && state.RecoveredBootId == b.env.BootID:
		replica.isRecovering = false
		b.checkReporters(key, replica)
	}
}

// Delete implements host.Store. It checks that a replica is given up only after that has committed.
func (b *bootHistory) Delete(storeKey []byte) {
	if disk.Table(storeKey[0]) != disk.TableReplicaState {
		b.Store.Delete(storeKey)
		return
	}
	key := string(storeKey[1:])
	state := ReadState(b.written, key)
	b.Store.Delete(storeKey)
	// A state transfer deletes a replica and stores it again within one turn.
	b.env.Clock.AfterFunc(0, func() {
		if state == nil || ReadState(b.written, key).GetReplicaId() == state.ReplicaId || !b.isAlive() {
			return
		}
		group, replica := b.monitor.GetGroup(key), b.replicas[getReplicaName(state)]
		replica.isRemoved = true
		if isErased := group.Configuration().Deleted && group.IsPublished(); !isErased && !replica.isQuarantined &&
			!location.IsRemoved(group.Configuration(), state.ReplicaId) {
			b.monitor.reportf("I7 member deleted", "%s deleted replica %d of %s", b.node, state.ReplicaId, key)
		}
	})
}
