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
	// failedShardTimeout is how long a poll that has made progress waits for the shards whose last answer was an error. They keep
	// their positions. It waits for every other shard, because a slow one would otherwise miss each poll.
	failedShardTimeout = 1500 * time.Millisecond
)

// poll reads each home shard once. It needs no quorum: a deposed owner has only fewer changes.
type poll struct {
	query
	request *wire.ReadChanges
	cursor  cursor
	pages   [location.ShardCount]*wire.SummaryPage
	failure *wire.Response
	// awaitedCount is the number of shards that must still answer. The timer counts as one.
	awaitedCount int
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
	p.timer, p.awaitedCount = p.Env.Clock.AfterFunc(failedShardTimeout, p.countAwaited), 1
	hadFailed := p.hasFailed
	for _, index := range p.ShardIndexes {
		if !hadFailed[index] {
			p.awaitedCount++
		}
	}
	p.askShards(p.ShardIndexes, func(index int) *wire.Request {
		read := &wire.ReadChanges{Filter: request.Filter, AfterPosition: p.cursor.positions[index]}
		return &wire.Request{Operation: &wire.Request_ReadChanges{ReadChanges: read}}
	}, func(index int, response *wire.Response) {
		if p.pages[index], p.hasFailed[index] = response.SummaryPage, response.Error != nil; response.Error != nil {
			p.failure = describeFailure(index, response.Error)
		}
		if !hadFailed[index] {
			p.countAwaited()
		}
	}, func() { p.concludePoll(true) })
}

func (p *poll) countAwaited() {
	if p.awaitedCount--; p.awaitedCount == 0 {
		p.concludePoll(false)
	}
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
	// An error would discard the new cursor, so a poll fails only if the next one would lose nothing by that.
	hasProgress := next.positions != p.cursor.positions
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
		hasProgress = hasProgress || len(page.Summaries) > 0 || page.More
	}
	if !hasProgress && !hasAllAnswers {
		return
	}
	p.timer.Stop()
	p.timer = nil
	if !hasProgress && p.failure != nil {
		p.finish(p.failure)
		return
	}
	result.Cursor = next.encode(p.getScope())
	p.finish(&wire.Response{SummaryPage: result})
}
