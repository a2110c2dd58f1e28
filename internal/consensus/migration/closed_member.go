package migration

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// installSliceSize is closedSliceSize for the steps that create or remove replicas, which read the store.
	installSliceSize = 4
	// ownershipCost is the CPU time that a batch takes at its leader to make that the owner of one document.
	ownershipCost = 100 * time.Microsecond
)

// memberBatch holds a node's claims for a batch that another node leads.
type memberBatch struct {
	leader   *link.Peer
	replicas map[string]*replication.ClosedReplica
	// keys lists the keys of replicas in a deterministic order.
	keys   []string
	expiry *host.Timer
}

// GetLastBatchAge returns how long ago peer has last led a batch of repairs that includes this node, and false if it never has.
func (m *Migrator) GetLastBatchAge(peer *link.Peer) (age time.Duration, hasLed bool) {
	ledAt, hasLed := m.lastBatchTimes[peer]
	return m.env.Clock.Now() - ledAt, hasLed
}

// HandleClosedStep takes one step of a batch that from leads, and answers after a sync.
func (m *Migrator) HandleClosedStep(from *link.Peer, message *wire.Message) {
	step, priority := message.GetClosedStep(), &wire.Priority{Repair: message.GetClosedStep().IsRepair}
	result, call := &wire.ClosedStepResult{IsAccepted: make([]bool, len(step.Items))}, &wire.Message{CallId: message.CallId}
	bootID := from.BootID()
	reply := func() {
		if from.BootID() == bootID {
			from.Reply(call, &wire.Message{Body: &wire.Message_ClosedStepResult{ClosedStepResult: result}})
		}
	}
	if batch := m.memberBatches[step.BatchId]; batch != nil && batch.leader != from {
		reply()
		return
	}
	switch step.Kind {
	case wire.ClosedStepKind_CLOSED_STEP_KIND_TAKE_OWNERSHIP:
		m.takeOwnership(from, step, priority, result, reply)
		return
	case wire.ClosedStepKind_CLOSED_STEP_KIND_RELEASE:
		m.releaseBatch(step.BatchId)
		return
	}
	if step.IsRepair {
		m.lastBatchTimes[from] = m.env.Clock.Now()
	}
	sliceSize := closedSliceSize
	if step.Kind >= wire.ClosedStepKind_CLOSED_STEP_KIND_INSTALL {
		sliceSize = installSliceSize
	}
	visitInSlices(m.env, getClass(priority), len(step.Items), sliceSize, func(index int) {
		result.IsAccepted[index] = from.BootID() == bootID && m.takeClosedStep(from, step, step.Items[index])
	}, func() {
		if batch := m.memberBatches[step.BatchId]; batch != nil && len(batch.replicas) == 0 {
			m.releaseBatch(step.BatchId)
		} else if batch != nil {
			batch.expiry.Reset(closedStepTimeout)
		}
		m.env.Disk.AfterSync(reply)
	})
}

func (m *Migrator) takeClosedStep(from *link.Peer, step *wire.ClosedStep, item *wire.ClosedItem) (isAccepted bool) {
	switch step.Kind {
	case wire.ClosedStepKind_CLOSED_STEP_KIND_CLAIM:
		replica := m.claimForMember(from, item.Key)
		if replica != nil && replica.GetFingerprintHash() != item.FingerprintHash {
			replica.Release()
			return false
		}
		return m.addToBatch(from, step.BatchId, replica)
	case wire.ClosedStepKind_CLOSED_STEP_KIND_INSTALL:
		header := item.Chunk.GetHeader()
		return isOnPeer(header.GetRecord().GetConfiguration(), header.GetSenderId(), from) && m.addToBatch(from, step.BatchId, m.installClosed(item.Key, item.Chunk))
	}
	batch := m.memberBatches[step.BatchId]
	if batch == nil || batch.leader != from || batch.replicas[item.Key] == nil || !batch.replicas[item.Key].IsClaimed() {
		return false
	}
	switch replica := batch.replicas[item.Key]; step.Kind {
	case wire.ClosedStepKind_CLOSED_STEP_KIND_VOTE:
		return isOnPeer(replica.Configuration(), item.CandidateId, from) && replica.GrantVote(item.Term, item.CandidateId)
	case wire.ClosedStepKind_CLOSED_STEP_KIND_APPEND:
		return replica.AppendConfiguration(item.Record)
	case wire.ClosedStepKind_CLOSED_STEP_KIND_COMMIT:
		delete(batch.replicas, item.Key)
		return replica.CommitConfiguration(item.Record)
	default:
		return false
	}
}

func isOnPeer(configuration *wire.Configuration, replicaID uint64, peer *link.Peer) bool {
	return location.FindMember(configuration, replicaID).GetNode().GetName() == peer.Node().Name
}

// claimForMember is Engine.ClaimClosed, but also returns nil if peer has no replica in the group.
func (m *Migrator) claimForMember(peer *link.Peer, key string) *replication.ClosedReplica {
	replica := m.engine.ClaimClosed(key)
	isPeer := func(member *wire.Member) bool { return member.Node.Name == peer.Node().Name }
	if replica != nil && !slices.ContainsFunc(replica.Configuration().Members, isPeer) {
		replica.Release()
		return nil
	}
	return replica
}

// installClosed returns nil if the node refuses the replica.
func (m *Migrator) installClosed(key string, chunk *wire.Chunk) *replication.ClosedReplica {
	m.statistics.ReceivedBytes += chunk.StateBytes
	if m.inboundByKey[key] != nil || !m.admitChunk(key, chunk) {
		return nil
	}
	var transfer receiver
	m.disk.reserveSpace(&transfer, chunk.StateBytes)
	m.disk.releaseSpace(&transfer)
	return m.engine.InstallClosed(key, chunk)
}

// addToBatch reports whether replica is not nil.
func (m *Migrator) addToBatch(leader *link.Peer, batchID uint64, replica *replication.ClosedReplica) bool {
	if replica == nil {
		return false
	}
	batch := m.memberBatches[batchID]
	if batch == nil {
		batch = &memberBatch{leader: leader, replicas: map[string]*replication.ClosedReplica{}}
		batch.expiry = m.env.Clock.AfterFunc(closedStepTimeout, func() { m.releaseBatch(batchID) })
		m.memberBatches[batchID] = batch
	}
	batch.replicas[replica.Key()], batch.keys = replica, append(batch.keys, replica.Key())
	return true
}

func (m *Migrator) releaseBatch(batchID uint64) {
	batch := m.memberBatches[batchID]
	if batch == nil {
		return
	}
	delete(m.memberBatches, batchID)
	batch.expiry.Stop()
	for _, key := range batch.keys {
		if replica := batch.replicas[key]; replica != nil {
			replica.Release()
		}
	}
}

// takeOwnership moves each document of step to its present voters, with this node first.
func (m *Migrator) takeOwnership(from *link.Peer, step *wire.ClosedStep, priority *wire.Priority, result *wire.ClosedStepResult, done func()) {
	nextIndex := 0
	host.RunForEach(step.Items, func(item *wire.ClosedItem, finish func()) {
		index := nextIndex
		nextIndex++
		m.env.Admission.Defer(getClass(priority), ownershipCost, func() {
			replica := m.claimForMember(from, item.Key)
			if replica == nil {
				finish()
				return
			}
			plan := Plan{Voters: []*wire.Node{m.env.Self}, Priority: priority, Configure: func(*wire.Configuration) {}}
			for _, member := range replica.Configuration().Members {
				if member.ReplicaId != replica.ID() {
					plan.Voters = append(plan.Voters, member.Node)
				}
			}
			if !m.MoveClosed(replica, plan, func(err error) {
				result.IsAccepted[index] = err == nil
				finish()
			}) {
				replica.Release()
				finish()
			}
		})
	}, done)
}
