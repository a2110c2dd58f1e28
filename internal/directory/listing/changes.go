package listing

import (
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	// maxChangeCount is the size from which a page takes no further shard's changes.
	maxChangeCount = 4096
	// slowShardTimeout ends a poll that has changes. The shards that have not answered keep their positions.
	slowShardTimeout = 1500 * time.Millisecond
)

// poll reads each home shard once. It needs no quorum: a deposed owner has only fewer changes.
type poll struct {
	query
	request *wire.ReadChanges
	cursor  cursor
	pages   [location.ShardCount]*wire.SummaryPage
	failure *wire.Response
	// timer is nil once the poll has ended.
	timer *host.Timer
}

func startPoll(started query, request *wire.ReadChanges) {
	p := &poll{query: started, request: request}
	if request.Cursor != "" && !p.cursor.decode(request.Cursor, p.getScope()) {
		p.Env.Clock.Schedule(0, func() {
			p.finish(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_CURSOR,
				"the cursor is damaged, or belongs to another prefix or cluster; start again without one"))
		})
		return
	}
	p.timer = p.Env.Clock.AfterFunc(slowShardTimeout, func() { p.concludePoll(false) })
	p.askShards(p.ShardIndexes, func(index int) *wire.Request {
		read := &wire.ReadChanges{Filter: request.Filter, AfterPosition: p.cursor.positions[index]}
		return &wire.Request{Operation: &wire.Request_ReadChanges{ReadChanges: read}}
	}, func(index int, response *wire.Response) {
		if p.pages[index] = response.SummaryPage; response.Error != nil {
			p.failure = describeFailure(index, response.Error)
		}
	}, func() { p.concludePoll(true) })
}

func (p *poll) getScope() scope {
	return scope{clusterID: p.Links.ClusterID(), prefix: p.request.Filter.GetPrefix()}
}

// concludePoll compares the cursor with the revivals only now, because a revived shard's answer brings the node its revival.
func (p *poll) concludePoll(hasAllAnswers bool) {
	if p.timer == nil {
		return
	}
	var historyIDs [location.ShardCount]uint64
	for _, index := range p.ShardIndexes {
		historyIDs[index] = p.Directory.GetRevivedHistoryID(location.ShardKey(index))
	}
	next, result := p.cursor, &wire.SummaryPage{}
	next.applyRevivals(&historyIDs)
	// A consumer that lags must not starve the last shards.
	first := p.Env.Random.IntN(len(p.ShardIndexes))
	for offset := range p.ShardIndexes {
		index := p.ShardIndexes[(first+offset)%len(p.ShardIndexes)]
		page := p.pages[index]
		isCurrent := page != nil && next.positions[index] == p.cursor.positions[index] && (historyIDs[index] == 0 || historyIDs[index] == page.ShardHistoryId)
		if !isCurrent || len(page.Summaries) > 0 && len(result.Summaries) >= maxChangeCount {
			result.More = true
			continue
		}
		result.Summaries, result.More = append(result.Summaries, page.Summaries...), result.More || page.More
		next.positions[index] = max(next.positions[index], page.LastPosition)
	}
	if len(result.Summaries) == 0 && !hasAllAnswers {
		return
	}
	p.timer.Stop()
	p.timer = nil
	if len(result.Summaries) == 0 && p.failure != nil {
		p.finish(p.failure)
		return
	}
	result.Cursor = next.encode(p.getScope())
	p.finish(&wire.Response{SummaryPage: result})
}
