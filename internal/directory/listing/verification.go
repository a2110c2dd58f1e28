package listing

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	minVerificationDelay, maxVerificationDelay = 5 * time.Second, 10 * time.Minute
	verificationStepCost                       = 5 * time.Millisecond
)

// verification renews the summaries of a revived home shard. The survivor may lack publications that their documents count
// as done. So its owner reads each document once, and repeats that for the unavailable ones. The summaries hold the progress.
type verification struct {
	*Server
	replica *replication.Replica
	term    uint64
	// delay precedes the next pass. hasFailure says that one is needed.
	delay      time.Duration
	hasFailure bool
}

// HandleOwnershipStart takes a replica that has become the owner of a home shard.
func (s *Server) HandleOwnershipStart(replica *replication.Replica) {
	s.startEarlyDeletions(replica)
	if replica.Configuration().Generation > 0 {
		(&verification{Server: s, replica: replica, term: replica.Term(), delay: minVerificationDelay}).schedulePass()
	}
}

func (v *verification) isCurrent() bool { return v.replica.IsOwner() && v.replica.Term() == v.term }

func (v *verification) schedulePass() {
	v.Env.Clock.Schedule(v.delay, func() {
		switch {
		case !v.isCurrent():
		case !v.Env.ClusterVersion.IsFinalized() || v.CheckShard(v.replica.Key()) != nil:
			v.schedulePass()
		default:
			v.hasFailure = false
			v.verifyAfter("")
		}
	})
}

func (v *verification) verifyAfter(afterID string) {
	var page *wire.SummaryPage
	var historyID uint64
	if !v.isCurrent() || !v.replica.TryRead(func() {
		shard := v.replica.StateMachine().(*directory.Shard)
		page, historyID = shard.ListDocuments(&wire.ListDocuments{AfterId: afterID, Limit: directory.MaxSummaryCount}), shard.HistoryID()
	}) {
		return
	}
	host.RunForEach(page.Summaries, func(stored *wire.Summary, finish func()) {
		if stored.VerifiedHistoryId == historyID {
			finish()
		} else {
			v.verifySummary(stored, historyID, finish)
		}
	}, func() {
		if page.More {
			v.Env.Admission.Defer(admission.Background, verificationStepCost, func() { v.verifyAfter(page.LastId) })
		} else if v.hasFailure {
			v.delay = min(2*v.delay, maxVerificationDelay)
			v.schedulePass()
		}
	})
}

func (v *verification) verifySummary(stored *wire.Summary, shardHistoryID uint64, done func()) {
	request := &wire.Request{Operation: &wire.Request_Summarize{Summarize: &wire.Summarize{}}}
	v.Router.Submit(location.DocumentKey(stored.DocumentId), request, func(response *wire.Response, _ *link.Peer) {
		summaries := response.SummaryPage.GetSummaries()
		if len(summaries) == 0 || summaries[0].HistoryId != stored.HistoryId {
			v.hasFailure = true
			done()
			return
		}
		summaries[0].VerifiedHistoryId = shardHistoryID
		v.commitSummaries(v.replica, summaries, func(response *wire.Response) {
			v.hasFailure = v.hasFailure || response.Error != nil || len(response.SummaryPage.RefusedIds) > 0
			done()
		})
	})
}
