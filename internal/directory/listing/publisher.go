package listing

import (
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/document/duty"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// publicationInterval leaves 10 s of the feed's 30 for sendDelay, commitDelay, a retry and the consumer's next poll.
	publicationInterval = 20 * time.Second
	// sendDelay lets a node's publications share frames and wake-ups.
	sendDelay = time.Second
	sendCost  = 100 * time.Microsecond
)

// Publisher sends the summaries of a node's documents to their home shards. It implements duty.Worker.
type Publisher struct {
	Dependencies
	// unsent is keyed by the index of a home shard.
	unsent map[int][]publication
	timer  *host.Timer
}

type publication struct {
	summary *wire.Summary
	done    func(isStored bool)
}

// NewPublisher returns an idle publisher.
func NewPublisher(dependencies Dependencies) *Publisher {
	p := &Publisher{Dependencies: dependencies, unsent: map[int][]publication{}}
	p.timer = p.Env.Clock.NewTimer(p.sendPublications)
	return p
}

// Summarize returns the summary of what replica has applied to split.
func Summarize(replica *replication.Replica, split *document.Split) *wire.Summary {
	_, logIndex := replica.AppliedRange()
	return &wire.Summary{
		DocumentId: location.DocumentID(replica.Key()), Seq: split.Seq(), SizeBytes: split.ContentBytes(), UpdatedMs: split.TimeMs(),
		HistoryId: location.GetHistoryID(replica.Configuration()), LogIndex: logIndex,
	}
}

// GetPolicy implements duty.Worker.
func (p *Publisher) GetPolicy() duty.Policy { return duty.Policy{Interval: publicationInterval} }

// Run implements duty.Worker.
func (p *Publisher) Run(task duty.Task, done func(*wire.DutyMark)) {
	index, mark := location.HomeShardIndex(task.Replica.Key()), task.Split.NewMark(wire.Duty_DUTY_FEED)
	p.unsent[index] = append(p.unsent[index], publication{Summarize(task.Replica, task.Split), func(isStored bool) {
		if isStored {
			done(mark)
		} else {
			done(nil)
		}
	}})
	p.timer.RunWithin(sendDelay)
}

func (p *Publisher) sendPublications() {
	for _, index := range slices.Sorted(maps.Keys(p.unsent)) {
		for batch := range slices.Chunk(p.unsent[index], directory.MaxSummaryCount) {
			p.Env.Admission.Defer(admission.Background, sendCost, func() { p.sendBatch(index, batch) })
		}
	}
	clear(p.unsent)
}

func (p *Publisher) sendBatch(shardIndex int, batch []publication) {
	publish := &wire.PublishSummaries{}
	for _, next := range batch {
		publish.Summaries = append(publish.Summaries, next.summary)
	}
	request := &wire.Request{Operation: &wire.Request_PublishSummaries{PublishSummaries: publish}}
	p.Router.Submit(location.ShardKey(shardIndex), request, func(response *wire.Response, _ *link.Peer) {
		for _, next := range batch {
			next.done(response.Error == nil && !slices.Contains(response.SummaryPage.GetRefusedIds(), next.summary.DocumentId))
		}
	})
}
