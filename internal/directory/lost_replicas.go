package directory

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	lossSearchConcurrency = 32
	lossSearchRetryDelay  = time.Second
)

// lossSearch finds the replicas that a node has forgotten after damage in its catalog. A voter is always
// in its document's registered record (I9), so the home shards know them all. A shard that answers has a
// quorum, so it needs no forgotten replica of its own.
type lossSearch struct {
	*Directory
	afterKey, endKey string
	// queue holds the next page of each shard that is neither finished nor being read.
	queue           []shardPage
	unfinishedCount int
}

type shardPage struct {
	shardKey, afterKey string
	// isIncomplete is set if an earlier page may have lacked documents that nodes register again after a revival.
	isIncomplete bool
}

// FindForgottenReplicas has the engine quarantine the replicas whose catalog entries were damaged, if there
// are any. shardIndexes is nil unless only some home shards exist.
func (d *Directory) FindForgottenReplicas(shardIndexes []int) {
	afterKey, endKey, hasDamage := d.engine.GetForgottenRange()
	if !hasDamage {
		return
	}
	s := &lossSearch{Directory: d, afterKey: afterKey, endKey: endKey}
	for index := range location.ShardCount {
		if shardIndexes == nil || slices.Contains(shardIndexes, index) {
			s.queue = append(s.queue, shardPage{shardKey: location.ShardKey(index), afterKey: afterKey})
		}
	}
	s.unfinishedCount = len(s.queue)
	for range lossSearchConcurrency {
		d.env.Clock.AfterFunc(lossSearchRetryDelay, s.readNextPage)
	}
}

func (s *lossSearch) readNextPage() {
	if len(s.queue) == 0 {
		return
	}
	page := s.queue[0]
	s.queue = s.queue[1:]
	request := &wire.Request{Operation: &wire.Request_ShardList{ShardList: &wire.ShardList{AfterKey: page.afterKey}}}
	s.router.Submit(page.shardKey, request, func(response *wire.Response, _ *link.Peer) {
		if response.Error != nil {
			s.retryPage(page)
			return
		}
		s.handleListing(page, response.Listing)
	})
}

func (s *lossSearch) retryPage(page shardPage) {
	s.queue = append(s.queue, page)
	s.env.Clock.AfterFunc(lossSearchRetryDelay, s.readNextPage)
}

func (s *lossSearch) handleListing(page shardPage, listing *wire.ShardListing) {
	for _, listed := range listing.Records {
		if page.afterKey = listed.Key; listed.Key < s.endKey {
			s.engine.QuarantineIfForgotten(listed.Key, listed.Record)
		}
	}
	page.isIncomplete = page.isIncomplete || listing.IsIncomplete
	switch {
	case listing.More && page.afterKey < s.endKey:
		s.queue = append(s.queue, page)
	case page.isIncomplete:
		s.retryPage(shardPage{shardKey: page.shardKey, afterKey: s.afterKey})
		return
	default:
		if s.unfinishedCount--; s.unfinishedCount == 0 {
			s.engine.EndSearchForForgotten()
		}
	}
	s.env.Admission.Defer(admission.Repair, time.Millisecond, s.readNextPage)
}
