package maintenance

import (
	"cmp"
	"time"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/signing"
)

const (
	// serviceTimeout is how long a revival waits for the repair that lets the group serve again. Concurrent revivals share
	// the nodes' repair capacity, so it starts again whenever another revived group begins to serve.
	serviceTimeout = time.Minute
	// maxServicePollCount bounds the concurrent requests to revived groups, whose retries take CPU time from the repairs.
	maxServicePollCount = 32
)

// servicePolls is the state that concurrent calls of awaitService share.
type servicePolls struct {
	runningCount int
	// lastSuccessAt is when a revived group last began to serve.
	lastSuccessAt time.Duration
}

// concludeInspection checks that no owner answers, in case the group lives on in a configuration that
// the inspection has not found. Then it revives the group if shouldRevive is set.
func (i *inspection) concludeInspection(answers []*answer, shouldRevive bool, done func(*wire.Diagnosis)) {
	diagnosis, survivor := i.diagnoseGroup(answers)
	isIntact := diagnosis.Condition == wire.Condition_CONDITION_INTACT
	if isIntact && location.HasSingleVoter(i.newest.Configuration) {
		i.awaitService(i.Env.Clock.Now()+serviceTimeout, func(obstacle string) {
			if obstacle != "" {
				diagnosis = newUndecided("it was revived earlier, but %s", obstacle)
			}
			done(diagnosis)
		})
		return
	}
	hasRecovered := func(member *wire.Member) bool { return i.findAnswer(member).report.GetIntact() }
	if configuration := i.newest.Configuration; isIntact && !configuration.Deleted && !location.HasQuorum(configuration, hasRecovered) {
		// A quorum exists, but its restarted replicas may wait for a node or a home shard (I8).
		i.Router.Submit(i.key, wire.NewLocateRequest(), func(response *wire.Response, _ *link.Peer) {
			if response.Error.IsRetryable() {
				diagnosis = newUndecided("it does not serve: %s", response.Error.Message)
			}
			done(diagnosis)
		})
		return
	}
	isUndecided := diagnosis.Condition == wire.Condition_CONDITION_UNDECIDED
	if isIntact || isUndecided && (i.isRepeated || !location.IsShardKey(i.key)) {
		done(diagnosis)
		return
	}
	i.Router.Submit(i.key, wire.NewLocateRequest(), func(response *wire.Response, _ *link.Peer) {
		switch {
		case response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_DELETED && survivor != nil:
			i.concludeDeletion(answers, diagnosis, shouldRevive, done)
		case !response.Error.IsRetryable():
			done(&wire.Diagnosis{})
		case isUndecided:
			// A node with an empty disk boots twice, so it misses queries just after an operator has started it.
			i.answers, i.isRepeated = nil, true
			i.queryMembers()
		case shouldRevive && survivor != nil:
			i.reviveSurvivor(survivor, diagnosis, done)
		default:
			done(diagnosis)
		}
	})
}

// reviveSurvivor starts the next generation of the group. The home shard takes its record only in place
// of an older one of the same group, so a revival never undoes a restore.
func (i *inspection) reviveSurvivor(survivor *answer, diagnosis *wire.Diagnosis, done func(*wire.Diagnosis)) {
	if err := i.Env.ClusterVersion.CheckFeature("a revival"); err != nil {
		done(newUndecided("%v, after removing the nodes that are lost", err))
		return
	}
	// A revival that the home shard has missed has the same group ID, so only higher terms and replica IDs exclude its replicas.
	lowerBound := location.GetFirstEpoch(&wire.Configuration{Generation: i.Directory.GetMinGeneration(i.key)})
	request := &wire.Revive{
		GroupId: i.newest.Configuration.GroupId, Generation: i.Directory.GetNextGeneration(i.key, i.newest), ReplicaId: survivor.member.ReplicaId,
		LastTerm: survivor.report.LastTerm, LastIndex: survivor.report.LastIndex,
		Term: max(i.newest.Epoch, lowerBound) + location.RevivalTermGap, NextReplicaId: lowerBound,
	}
	if diagnosis.UnsignedOrder = i.attachOrder(request); diagnosis.UnsignedOrder != nil {
		diagnosis.ClusterId = i.Membership.ClusterID()
		done(diagnosis)
		return
	}
	i.Directory.SetRevivalLineage(i.key, i.newest.Configuration, request)
	for _, known := range i.answers {
		request.Term = max(request.Term, known.report.GetTerm()+location.RevivalTermGap)
		if known.report.GetStatus() == wire.ReplicaStatus_REPLICA_STATUS_LOST && !known.report.Quarantined &&
			location.IsVoter(known.member) && !i.Membership.IsLost(known.member.Node) {
			i.Placer.MarkEmptied(known.member.Node)
		}
	}
	for _, configuration := range append(i.pending, i.newest.Configuration) {
		request.NextReplicaId = max(request.NextReplicaId, configuration.NextReplicaId+location.ReplicaIDGap)
	}
	message := &wire.Message{Key: i.key, Body: &wire.Message_Revive{Revive: request}}
	i.Links.GetPeer(survivor.member.Node).Call(message, callTimeout, func(reply *wire.Message, err error) {
		switch response := reply.GetResponse(); {
		case err != nil:
			done(newUndecided("node %q did not confirm the revival, which may have taken effect: %v", diagnosis.Survivor, err))
		case response.Error != nil:
			done(newUndecided("node %q refused: %s", diagnosis.Survivor, response.Error.Message))
		default:
			i.awaitService(i.Env.Clock.Now()+serviceTimeout, func(obstacle string) {
				diagnosis.Condition, diagnosis.Seq, diagnosis.Reason = wire.Condition_CONDITION_REVIVED, response.Page.GetSeq(), obstacle
				diagnosis.CommittedSeq = response.CommittedSeq
				done(diagnosis)
			})
		}
	})
}

// attachOrder gives request an operator's signature on its generation, or returns the order that an operator must sign.
func (i *inspection) attachOrder(request *wire.Revive) (unsigned *wire.ClusterEntry) {
	unsigned = &wire.ClusterEntry{Key: signing.RevivalOrderPrefix + i.key, Version: request.Generation}
	// The generation of a home shard is the time, which has advanced while the operator signed.
	if order := i.order; order.GetKey() == unsigned.Key &&
		(order.Version == request.Generation || location.IsShardKey(i.key) && order.Version > i.newest.Configuration.Generation) {
		request.Generation, request.Order = order.Version, order
	} else {
		request.Order, _ = i.Links.Guard().ApproveOrder(unsigned)
	}
	if request.Order != nil {
		return nil
	}
	return unsigned
}

// admitOrder refuses a revival without an operator's order for its generation. A replay would not raise the replica's generation.
func (e *Executor) admitOrder(key string, request *wire.Revive) *wire.Error {
	order := request.Order
	if !e.Links.Guard().IsSignedByOperator(order) || order.Key != signing.RevivalOrderPrefix+key || order.Version != request.Generation {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "no authority in its ca_file has signed the revival")
	}
	if state := e.Engine.Catalog().FindState(key); state != nil && state.Record.Configuration.Generation >= order.Version {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the replica has changed since it was inspected")
	}
	if location.IsShardKey(key) {
		// Other nodes accept the announcement of the revival only with its order.
		e.Membership.MergeEntries(order)
	}
	return nil
}

// awaitService waits until the revived group answers. obstacle is empty if it does, and otherwise says why not.
func (i *inspection) awaitService(deadline time.Duration, done func(obstacle string)) {
	polls := &i.servicePolls
	isExpired := func() bool { return i.Env.Clock.Now() >= max(deadline, polls.lastSuccessAt+serviceTimeout) }
	retry := func() { i.Env.Clock.AfterFunc(pollInterval, func() { i.awaitService(deadline, done) }) }
	// A group's last poll is exempt from the limit, so that a failure is reported in time.
	if polls.runningCount >= maxServicePollCount && !isExpired() && i.Placer.CheckDomainCount(location.MinVoterCount, i.newest.Configuration.Residency) == nil {
		retry()
		return
	}
	polls.runningCount++
	i.Router.Submit(i.key, wire.NewLocateRequest(), func(response *wire.Response, _ *link.Peer) {
		polls.runningCount--
		switch shortage := i.Placer.CheckDomainCount(location.MinVoterCount, i.newest.Configuration.Residency); {
		case !response.Error.IsRetryable():
			polls.lastSuccessAt = i.Env.Clock.Now()
			done("")
		case shortage != nil:
			done("it does not serve yet: " + shortage.Error())
		case isExpired():
			done("it does not serve yet, because its repair has not finished: " + response.Error.Message)
		default:
			retry()
		}
	})
}

// HandleRevive revives this node's replica.
func (e *Executor) HandleRevive(from *link.Peer, message *wire.Message) {
	response := &wire.Response{Page: &wire.Page{}, CommittedSeq: e.findCommittedSeq(message.Key, message.GetRevive().GroupId)}
	if refusal := cmp.Or(e.Directory.CheckOwnReport(message.Key), e.admitOrder(message.Key, message.GetRevive())); refusal != nil {
		response = &wire.Response{Error: refusal}
	} else if replica, err := e.Engine.Revive(message.Key, message.GetRevive()); err != nil {
		response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	} else {
		if split, isSplit := replica.StateMachine().(*document.Split); isSplit {
			response.Page.Seq = split.Seq()
		} else {
			e.Directory.AnnounceRevival(replica)
		}
		e.Env.Logger.Warn("revived a group from this replica; later acknowledged writes may be lost",
			"key", message.Key, "seq", response.Page.Seq)
	}
	e.Env.Disk.AfterSync(func() { from.Reply(message, wire.NewResponseMessage(response)) })
}

// findCommittedSeq returns the seq up to which this node's replica has every acknowledged edit, or 0. A revival also keeps the
// replica's uncommitted edits, but the lost voters may have acknowledged others at those seqs.
func (e *Executor) findCommittedSeq(key string, groupID uint64) uint64 {
	if replica := e.Engine.LoadGroup(key, groupID); replica != nil {
		if split, isSplit := replica.StateMachine().(*document.Split); isSplit {
			return split.Seq()
		}
	}
	return 0
}
