package invariant

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// maxArrivalCount bounds the memory of a long run. Older requests are not checked when forwarded.
const maxArrivalCount = 1024

// CheckSentMessage checks a message as it leaves from.
func (m *Monitor) CheckSentMessage(from, to *world.Node, message *wire.Message) {
	boot := m.boots[from]
	switch body := message.Body.(type) {
	case *wire.Message_Raft:
		boot.noteCampaign(message.Key, body.Raft)
		boot.checkRaftMessage(message.Key, body.Raft)
	case *wire.Message_ClosedStep:
		boot.checkClosedStep(body.ClosedStep)
	case *wire.Message_ClosedStepResult:
		boot.checkClosedStepResult(call{to, message.ReplyTo}, body.ClosedStepResult)
	case *wire.Message_Request:
		boot.checkForward(message.Key, body.Request)
	case *wire.Message_QueryBatch:
		boot.undeliveredQueries[message.CallId] = append(boot.undeliveredQueries[message.CallId], body.QueryBatch)
	case *wire.Message_ReportBatch:
		boot.checkReports(call{to, message.ReplyTo}, body.ReportBatch.Reports)
		if asker := m.boots[to]; asker != nil {
			asker.noteAcceptances(namedCall{from.Self.Name, message.ReplyTo}, body.ReportBatch.Reports)
		}
	}
}

// NoteReceivedMessage precedes the delivery of a message.
func (m *Monitor) NoteReceivedMessage(from, to *world.Node, message *wire.Message) {
	boot := m.boots[to]
	if request := message.GetRequest(); request != nil && !request.FromGateway {
		if len(boot.arrivals) >= maxArrivalCount {
			clear(boot.arrivals)
		}
		boot.arrivals[request.Operation] = request
	}
	if request := message.GetRaft(); isVoteRequest(request) {
		replica := boot.replicas[replicaName{request.GroupId, request.To}]
		last := getLastPosition(request)
		if replica != nil && replica.candidates != nil && replica.candidates[request.From].IsBefore(last) {
			replica.candidates[request.From] = last
		}
	}
	if step := message.GetClosedStep(); step != nil {
		boot.noteClosedStep(call{from, message.CallId}, step)
	}
	if batch := message.GetQueryBatch(); batch != nil {
		m.boots[from].noteQueryDelivery(namedCall{to.Self.Name, message.CallId}, batch)
		// A duplicate, or the same call ID from the peer's next boot, makes the answer ambiguous.
		if _, isRepeated := boot.receivedQueries[call{from, message.CallId}]; isRepeated {
			batch = nil
		}
		boot.receivedQueries[call{from, message.CallId}] = batch
	}
	if message.GetReportBatch() == nil {
		return
	}
	answered := namedCall{from.Self.Name, message.ReplyTo}
	boot.noteReports(answered, message.GetReportBatch().Reports)
	boot.noteMatches(answered, message.GetReportBatch().Matches)
	delete(boot.queries, answered)
}

// noteQueryDelivery records the receiver of batch, if this boot sent it. The receiver is unknown when
// the batch is sent, because a retried dial can reach another node at the same address.
func (b *bootHistory) noteQueryDelivery(delivered namedCall, batch *wire.QueryBatch) {
	sent := b.undeliveredQueries[delivered.id]
	if index := slices.IndexFunc(sent, func(other *wire.QueryBatch) bool { return proto.Equal(other, batch) }); index >= 0 {
		b.queries[delivered] = append(b.queries[delivered], sent[index])
		// Two peers may get equal fingerprints with one call ID, and a duplicate for one must not take the other's batch.
		if len(batch.Hashes) == 0 {
			b.undeliveredQueries[delivered.id] = slices.Delete(sent, index, index+1)
		}
	}
}

// checkReports checks that each report describes synced state (I8).
func (b *bootHistory) checkReports(answered call, reports []*wire.Report) {
	synced := b.node.Disk.Synced()
	for index, query := range b.receivedQueries[answered].GetQueries() {
		report, state := reports[index], ReadState(synced, query.Key)
		if state.GetReplicaId() == query.ReplicaId && (state.Term < report.Term ||
			state.Term == report.LastTerm && !replication.HasStoredEntry(synced, state, raft.Position{Index: report.LastIndex})) &&
			!b.mayLackSyncedKeys(query.Key) {
			b.monitor.reportf("I8 report before sync", "%s reported term %d and index %d of %s",
				b.node, report.Term, report.LastIndex, query.Key)
		}
	}
}

func isVoteRequest(message *wire.RaftMessage) bool {
	messageType := raftpb.MessageType(message.GetType())
	return messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote
}

func getLastPosition(request *wire.RaftMessage) raft.Position {
	return raft.Position{Term: request.LogTerm, Index: request.Index}
}

// checkRaftMessage checks that a replica is silent until it has recovered and then supports no log
// that lacks an earlier commit (I8), and that its votes and acknowledgements are on its synced disk (I2).
func (b *bootHistory) checkRaftMessage(key string, message *wire.RaftMessage) {
	messageType := raftpb.MessageType(message.Type)
	replica := b.replicas[replicaName{message.GroupId, message.From}]
	if replica.isRecovering {
		b.monitor.reportf("I8 message before recovery", "%s sent %s for %s", b.node, messageType, key)
	}
	isGrant := !message.Reject && (messageType == raftpb.MsgPreVoteResp || messageType == raftpb.MsgVoteResp)
	if isVoteRequest(message) && getLastPosition(message).IsBefore(replica.committed) ||
		isGrant && replica.candidates[message.To].IsBefore(replica.committed) {
		b.monitor.reportf("I8 support for a stale log",
			"%s sent %s for %s, which had committed %v before the boot", b.node, messageType, key, replica.committed)
	}
	if messageType == raftpb.MsgApp && ReadState(b.node.Disk.Synced(), key).GetTerm() >= message.Term {
		b.monitor.GetGroup(key).notePromise(b.number, message)
	}
	if message.Reject || messageType != raftpb.MsgAppResp && messageType != raftpb.MsgVoteResp || replica.isRemoved || replica.isQuarantined {
		return
	}
	if messageType == raftpb.MsgAppResp && message.Index == 0 {
		return // It only tells a stale leader of a later term.
	}
	b.monitor.GetGroup(key).notePromise(b.number, message)
	synced := b.node.Disk.Synced()
	state := ReadState(synced, key)
	isDurable := state.GetReplicaId() == message.From && state.Term >= message.Term
	if isDurable && state.Term == message.Term {
		if messageType == raftpb.MsgVoteResp {
			isDurable = state.Vote == message.To || state.Record.Epoch == state.Term
		} else {
			isDurable = replication.HasStoredEntry(synced, state, raft.Position{Index: message.Index})
		}
	}
	if !isDurable && !b.mayLackSyncedKeys(key) {
		b.monitor.reportf("I2 response before sync", "%s sent %s for %s in term %d with index %d",
			b.node, messageType, key, message.Term, message.Index)
	}
}

// checkForward checks I5 against the request that arrived.
func (b *bootHistory) checkForward(key string, sent *wire.Request) {
	if sent.ForwardCount > checker.MaxForwardCount {
		b.monitor.reportf("I5 too many forwards", "%s sent a request for %s with forward_count %d", b.node, key, sent.ForwardCount)
	}
	arrived := b.arrivals[sent.Operation]
	if arrived == nil {
		return
	}
	getVersion := func(request *wire.Request) location.Version {
		return location.GetFollowedVersion(request)
	}
	isFirstRelay := getVersion(sent) == getVersion(arrived) && sent.Relayed && !arrived.Relayed
	if sent.ForwardCount <= arrived.ForwardCount || !isFirstRelay && !getVersion(sent).IsAfter(getVersion(arrived)) {
		b.monitor.reportf("I5 forward without progress", "%s received a request for %s at version %v with forward_count %d, and sent it at %v with %d",
			b.node, key, getVersion(arrived), arrived.ForwardCount, getVersion(sent), sent.ForwardCount)
	}
}
