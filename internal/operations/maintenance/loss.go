package maintenance

import (
	"slices"

	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// checkLoss returns the error for a request to a lost document, and nil unless every voter of record is
// on a removed node or has answered that it is quarantined. It is retryable, so that clients keep their
// edits until an operator restores it.
func (e *Executor) checkLoss(record *wire.Record, answers []*answer) *wire.Error {
	configuration := record.GetConfiguration()
	if configuration == nil || configuration.Deleted || e.hasRemainingVoter(configuration, answers) {
		return nil
	}
	failure := wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the document is lost, because the nodes of all its replicas were removed: restore it with `bivane restore`, or delete it")
	failure.IsDocumentLost = true
	return failure
}

func (e *Executor) hasRemainingVoter(configuration *wire.Configuration, answers []*answer) bool {
	return slices.ContainsFunc(configuration.Members, func(member *wire.Member) bool {
		return location.IsVoter(member) && !e.Membership.IsLost(member.Node) && !slices.ContainsFunc(answers, func(a *answer) bool {
			return a.member.ReplicaId == member.ReplicaId && a.report.GetQuarantined()
		})
	})
}

// ResolveLoss finds out whether a document that no owner answers for is lost. If it is, and request is a
// deletion or a restore, it starts the next generation. request may be nil. done receives the newest
// record, or why the document stays unavailable.
func (e *Executor) ResolveLoss(loss directory.Loss, request *wire.Request, done func(*wire.Record, *wire.Error)) {
	// Only a restore is told which nodes it waits for, because every slow failover gets here too.
	if e.checkLoss(loss.Newest, nil) == nil && request.GetRestore() == nil {
		done(loss.Newest, nil)
		return
	}
	// The voters may have moved the document to their learners before they were removed.
	started := &inspection{Executor: e, key: loss.Key, newest: loss.Newest}
	started.done = func(answers []*answer) {
		refuse := func(format string, arguments ...any) {
			done(loss.Newest, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...))
		}
		loss.Newest = started.newest
		failure := e.checkLoss(loss.Newest, answers)
		switch diagnosis, _ := started.diagnoseGroup(answers); {
		case diagnosis.Condition == wire.Condition_CONDITION_INTACT:
			done(loss.Newest, nil)
		case diagnosis.Condition == wire.Condition_CONDITION_UNDECIDED:
			refuse("the document has no quorum, and %s", diagnosis.Reason)
		case diagnosis.Condition == wire.Condition_CONDITION_REVIVABLE:
			refuse("the document has no quorum, but node %q has a replica: run `bivane revive`", diagnosis.Survivor)
		case failure == nil:
			refuse("no replica of the document survives on the nodes %q: bring back one of their disks, or remove all of them", diagnosis.LostNodes)
		case request.GetDelete() != nil:
			if refusal := checkConditions(request, loss.Newest.Configuration); refusal != nil {
				done(loss.Newest, refusal)
			} else {
				e.deleteLostDocument(loss, done)
			}
		case request.GetRestore() != nil:
			e.Directory.ReplaceLostDocument(loss, done)
		default:
			done(nil, failure)
		}
	}
	started.queryMembers()
}

// checkConditions makes the checks of history_id and of the residency that an owner would make.
func checkConditions(request *wire.Request, configuration *wire.Configuration) *wire.Error {
	if request.HistoryId != 0 && request.HistoryId != location.GetHistoryID(configuration) {
		return wire.NewHistoryChange(request.HistoryId)
	}
	return request.Residency.CheckDocument(configuration.Residency)
}
