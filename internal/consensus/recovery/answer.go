package recovery

import (
	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

// HandleQueries answers a batch of queries with synced state.
func (r *Recovery) HandleQueries(from *link.Peer, request *wire.Message) {
	bootID := from.BootID()
	answer := func() { r.answerQueries(from, bootID, request, &wire.ReportBatch{}, false) }
	switch batch := request.GetQueryBatch(); {
	case len(batch.Hashes) > 0:
		r.answerFingerprints(from, request)
	case batch.Urgent:
		answer()
		r.joinDemand(batch.Queries)
	default:
		r.env.Admission.Post(admission.Repair, answer)
	}
}

// answerFingerprints is not paced, because each replica that it does not settle costs a survey, which is 50 times as much.
func (r *Recovery) answerFingerprints(from *link.Peer, request *wire.Message) {
	batch := request.GetQueryBatch()
	answer := &wire.ReportBatch{Matches: make([]wire.FingerprintMatch, min(len(batch.Positions), len(batch.Hashes)))}
	for index := range answer.Matches {
		answer.Matches[index] = r.engine.Catalog().MatchFingerprint(catalog.Fingerprint{Position: batch.Positions[index], Hash: batch.Hashes[index]})
	}
	r.replyAfterSync(from, request, answer)
}

func (r *Recovery) replyAfterSync(from *link.Peer, request *wire.Message, batch *wire.ReportBatch) {
	r.env.Disk.AfterSync(func() {
		from.Reply(request, &wire.Message{Body: &wire.Message_ReportBatch{ReportBatch: batch}})
	})
}

// answerQueries completes batch. An answer that starts an election waits for its step of the pacer,
// so concurrent batches take turns and a short one, which a request waits for, ends first.
func (r *Recovery) answerQueries(from *link.Peer, bootID uint64, request *wire.Message, batch *wire.ReportBatch, mayElect bool) {
	if from.BootID() != bootID {
		return
	}
	for _, query := range request.GetQueryBatch().Queries[len(batch.Reports):] {
		if r.engine.NeedsNewTerm(from, query) {
			if !mayElect && !request.GetQueryBatch().Urgent {
				r.env.Admission.Defer(admission.Read, electionCost, func() { r.answerQueries(from, bootID, request, batch, true) })
				return
			}
			mayElect = false
		}
		batch.Reports = append(batch.Reports, r.answerQuery(from, query, request.GetQueryBatch().StopToken))
	}
	r.replyAfterSync(from, request, batch)
}

func (r *Recovery) answerQuery(from *link.Peer, query *wire.Query, stopToken uint64) *wire.Report {
	if query.Recovering {
		r.recordBlockReasonOfAsker(query)
		r.confirmOwnership(query)
	}
	report := r.engine.AnswerQuery(from, query)
	report.ShardIndex = r.shardIndexes.getEntry(query.Key)
	report.AcceptsToken = r.heldTokens.acceptsToken(from, stopToken)
	if stopToken != 0 {
		report.AskerPreviousBootId = from.GetPreviousBootID()
	}
	// An unregistered replica is present too, but not in the catalog.
	if report.Status == wire.ReplicaStatus_REPLICA_STATUS_PRESENT && !report.Intact &&
		r.engine.Catalog().FindState(query.Key).GetRecord().GetConfiguration().GetGroupId() == query.GroupId {
		r.HandleSender(query.Key, from, query.AskerId)
	}
	return report
}
