package listing

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// commitDelay lets the summaries of many nodes share an entry, and the entries of a node's shards share frames and a sync.
const commitDelay = 500 * time.Millisecond

// Server serves the requests of this package at the owners of a node's home shards.
type Server struct {
	Dependencies
	// batches has at most one for each shard.
	batches []*batch
	timer   *host.Timer
}

// batch holds the summaries that a shard has yet to propose.
type batch struct {
	replica *replication.Replica
	command wire.ShardCommand
	replies []func(*wire.Error)
}

// NewServer returns an idle server.
func NewServer(dependencies Dependencies) *Server {
	s := &Server{Dependencies: dependencies}
	s.timer = s.Env.Clock.NewTimer(func() {
		batches := s.batches
		s.batches = nil
		for _, due := range batches {
			due.propose()
		}
	})
	return s
}

// ServeRequest takes a request whose operation is PublishSummaries, ListDocuments or ReadChanges. replica owns shard.
func (s *Server) ServeRequest(replica *replication.Replica, shard *directory.Shard, request *wire.Request, reply func(*wire.Response)) {
	if publish := request.GetPublishSummaries(); publish != nil {
		s.acceptSummaries(replica, shard, publish.Summaries, reply)
	} else if failure := s.CheckShard(replica.Key()); failure != nil {
		reply(&wire.Response{Error: failure})
	} else if list := request.GetListDocuments(); list != nil {
		replica.ReplyWhenConfirmed(reply, func() *wire.Response { return &wire.Response{SummaryPage: shard.ListDocuments(list)} })
	} else {
		reply(&wire.Response{SummaryPage: shard.ReadChanges(request.GetReadChanges())})
	}
}

func (s *Server) acceptSummaries(replica *replication.Replica, shard *directory.Shard, summaries []*wire.Summary, reply func(*wire.Response)) {
	var accepted []*wire.Summary
	page := &wire.SummaryPage{}
	for _, summary := range summaries {
		stored := shard.FindSummary(summary.DocumentId)
		historyID := stored.GetHistoryId()
		if stored == nil {
			if record := shard.FindRecord(location.DocumentKey(summary.DocumentId)); record != nil {
				historyID = location.GetHistoryID(record.Configuration)
			}
		}
		switch {
		case historyID != summary.HistoryId:
			page.RefusedIds = append(page.RefusedIds, summary.DocumentId)
		case stored == nil || stored.LogIndex < summary.LogIndex && (stored.Seq != summary.Seq || stored.SizeBytes != summary.SizeBytes):
			accepted = append(accepted, summary)
		}
	}
	if len(accepted) == 0 {
		reply(&wire.Response{SummaryPage: page})
		return
	}
	s.commitSummaries(replica, accepted, func(failure *wire.Error) { reply(&wire.Response{Error: failure, SummaryPage: page}) })
}

func (s *Server) commitSummaries(replica *replication.Replica, summaries []*wire.Summary, done func(*wire.Error)) {
	index := slices.IndexFunc(s.batches, func(waiting *batch) bool { return waiting.replica == replica })
	if index < 0 {
		index, s.batches = len(s.batches), append(s.batches, &batch{replica: replica})
	} else if full := s.batches[index]; len(full.command.Summaries)+len(summaries) > directory.MaxSummaryCount {
		s.batches[index] = &batch{replica: replica}
		defer full.propose()
	}
	open := s.batches[index]
	open.command.Summaries, open.replies = append(open.command.Summaries, summaries...), append(open.replies, done)
	s.timer.RunWithin(commitDelay)
}

func (b *batch) propose() {
	reply := func(response *wire.Response) {
		for _, done := range b.replies {
			done(response.Error.CloneVT())
		}
	}
	if !b.replica.IsOwner() || !b.replica.IsInService() || !b.replica.TryRead(func() { b.replica.StateMachine().(*directory.Shard).Write(&b.command, reply) }) {
		reply(replication.NewRedirect())
	}
}
