package listing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// commitDelay lets the summaries of many nodes share an entry, and the entries of a node's shards share frames and a sync.
const commitDelay = 500 * time.Millisecond

// Server serves the requests of this package at the owners of a node's home shards.
type Server struct {
	Dependencies
	// batches has at most one for each shard.
	batches []*batch
	timer   *host.Timer
	// While isProposing is set, an event is pending for the first dueCount batches.
	dueCount    int
	isProposing bool
}

// batch holds the requests that a shard has yet to propose.
type batch struct {
	replica      *replication.Replica
	requests     []publishRequest
	summaryCount int
}

type publishRequest struct {
	summaries []*wire.Summary
	reply     func(*wire.Response)
	page      *wire.SummaryPage
}

// NewServer returns an idle server.
func NewServer(dependencies Dependencies) *Server {
	s := &Server{Dependencies: dependencies}
	s.timer = s.Env.Clock.NewTimer(func() {
		if !s.isProposing {
			s.dueCount, s.isProposing = len(s.batches), true
			s.proposeNextBatch()
		}
	})
	return s
}

// ServeRequest takes a request whose operation is PublishSummaries, ListDocuments or ReadChanges. replica owns shard.
func (s *Server) ServeRequest(replica *replication.Replica, shard *directory.Shard, request *wire.Request, reply func(*wire.Response)) {
	if publish := request.GetPublishSummaries(); publish != nil {
		s.commitSummaries(replica, publish.Summaries, reply)
	} else if failure := s.CheckShard(replica.Key()); failure != nil {
		reply(&wire.Response{Error: failure})
	} else if list := request.GetListDocuments(); list != nil {
		replica.ReplyWhenConfirmed(reply, func() *wire.Response { return &wire.Response{SummaryPage: shard.ListDocuments(list)} })
	} else {
		reply(&wire.Response{SummaryPage: shard.ReadChanges(request.GetReadChanges())})
	}
}

func (s *Server) commitSummaries(replica *replication.Replica, summaries []*wire.Summary, reply func(*wire.Response)) {
	index := slices.IndexFunc(s.batches, func(waiting *batch) bool { return waiting.replica == replica })
	if index < 0 {
		index, s.batches = len(s.batches), append(s.batches, &batch{replica: replica})
	} else if full := s.batches[index]; full.summaryCount+len(summaries) > directory.MaxSummaryCount {
		s.batches[index] = &batch{replica: replica}
		defer full.propose()
	}
	open := s.batches[index]
	open.requests = append(open.requests, publishRequest{summaries, reply, &wire.SummaryPage{}})
	open.summaryCount += len(summaries)
	s.timer.RunWithin(commitDelay)
}

// proposeNextBatch takes one event for each batch, because each summary costs a read of the store.
func (s *Server) proposeNextBatch() {
	if s.dueCount > 0 {
		due := s.batches[0]
		s.batches[0], s.batches, s.dueCount = nil, s.batches[1:], s.dueCount-1
		due.propose()
		s.Env.Admission.Post(admission.Background, s.proposeNextBatch)
	} else if s.isProposing = false; len(s.batches) > 0 {
		s.timer.RunWithin(commitDelay)
	}
}

// propose reads the stored summaries in the turn in which the shard resolves the command, whose reads then hit the cache.
func (b *batch) propose() {
	reply := func(response *wire.Response) {
		for _, request := range b.requests {
			request.reply(&wire.Response{Error: response.Error.CloneVT(), SummaryPage: request.page})
		}
	}
	if !b.replica.IsOwner() || !b.replica.IsInService() || !b.replica.TryRead(func() {
		shard, command := b.replica.StateMachine().(*directory.Shard), &wire.ShardCommand{}
		for _, request := range b.requests {
			command.Summaries = request.appendAccepted(command.Summaries, shard)
		}
		shard.Write(command, reply)
	}) {
		reply(replication.NewRedirect())
	}
}

// appendAccepted appends the summaries that change shard, and notes those of another history in the page.
func (r publishRequest) appendAccepted(accepted []*wire.Summary, shard *directory.Shard) []*wire.Summary {
	for _, summary := range r.summaries {
		stored := shard.FindSummary(summary.DocumentId)
		historyID := stored.GetHistoryId()
		if stored == nil {
			if record := shard.FindRecord(location.DocumentKey(summary.DocumentId)); record != nil {
				historyID = location.GetHistoryID(record.Configuration)
			}
		}
		switch {
		case historyID != summary.HistoryId:
			r.page.RefusedIds = append(r.page.RefusedIds, summary.DocumentId)
		case stored == nil || summary.VerifiedHistoryId != 0 || hasLaterChange(summary, stored):
			accepted = append(accepted, summary)
		}
	}
	return accepted
}

// hasLaterChange ignores the entries of elections and moves. A summary without ChangedIndex shows a change only by its seq or size.
func hasLaterChange(summary, stored *wire.Summary) bool {
	return stored.LogIndex < summary.ChangedIndex || stored.LogIndex < summary.LogIndex && (stored.Seq != summary.Seq || stored.SizeBytes != summary.SizeBytes)
}
