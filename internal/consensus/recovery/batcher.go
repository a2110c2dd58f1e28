package recovery

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

const queryTimeout = 10 * time.Second

// batcher sends the queries of one turn as one call for each peer.
type batcher struct {
	batches []*batch
}

type batch struct {
	peer      *link.Peer
	isUrgent  bool
	queries   []*wire.Query
	callbacks []func(*wire.Report)
}

// sendQuery calls done with the report, or with nil if the call fails.
func (b *batcher) sendQuery(peer *link.Peer, isUrgent bool, query *wire.Query, done func(*wire.Report)) {
	for _, open := range b.batches {
		if open.peer == peer && open.isUrgent == isUrgent {
			open.queries, open.callbacks = append(open.queries, query), append(open.callbacks, done)
			return
		}
	}
	b.batches = append(b.batches, &batch{peer, isUrgent, []*wire.Query{query}, []func(*wire.Report){done}})
}

func (b *batcher) sendBatches(stopToken uint64) bool {
	batches := b.batches
	b.batches = nil
	for _, batch := range batches {
		body := &wire.QueryBatch{Queries: batch.queries, Urgent: batch.isUrgent, StopToken: stopToken}
		request := &wire.Message{Body: &wire.Message_QueryBatch{QueryBatch: body}}
		batch.peer.Call(request, queryTimeout, func(reply *wire.Message, _ error) {
			reports := reply.GetReportBatch().GetReports()
			if len(reports) != len(batch.callbacks) {
				reports = make([]*wire.Report, len(batch.callbacks))
			}
			for index, done := range batch.callbacks {
				done(reports[index])
			}
		}).ExtendWhileBusy()
	}
	return len(batches) > 0
}
