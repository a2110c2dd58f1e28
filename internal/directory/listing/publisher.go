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
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// publicationInterval leaves 10 s of the feed's 30 for sendDelay, commitDelay, a retry and the consumer's next poll.
	publicationInterval = 20 * time.Second
	// sendDelay lets a node's publications share frames and wake-ups.
	sendDelay = time.Second
	// maxUnsentCount publications take about 20 MB. The duty's backlog repeats a refused one from its checkpoint.
	maxUnsentCount = 32 << 10
	// requestCost and summaryCost include the CPU of the shard's replicas.
	requestCost, summaryCost = 200 * time.Microsecond, 60 * time.Microsecond
	// maxRelayCount covers both followers of a document, and bounds the extra requests to a home shard without a quorum.
	maxRelayCount = 2
)

// Publisher sends the summaries of a node's documents to their home shards. It implements duty.CheckpointWorker.
type Publisher struct {
	Dependencies
	engine *replication.Engine
	// unsent is keyed by the index of a home shard.
	unsent      map[int][]publication
	unsentCount int
	// dueIndexes holds the shards that the current round has yet to send to. A round has one deferred step at a time, so
	// on a busy node the batches grow and the cost of a summary falls.
	dueIndexes []int
	timer      *host.Timer
}

type publication struct {
	summary *wire.Summary
	done    func(duty.Outcome)
}

// NewPublisher returns an idle publisher.
func NewPublisher(dependencies Dependencies, engine *replication.Engine) *Publisher {
	p := &Publisher{Dependencies: dependencies, engine: engine, unsent: map[int][]publication{}}
	p.timer = p.Env.Clock.NewTimer(p.startRound)
	return p
}

// Summarize returns the summary of what replica has applied to split.
func Summarize(replica *replication.Replica, split *document.Split) *wire.Summary {
	summary := split.Summarize()
	summary.DocumentId = location.DocumentID(replica.Key())
	return summary
}

// GetPolicy implements duty.Worker.
func (p *Publisher) GetPolicy(string) duty.Policy { return duty.Policy{Interval: publicationInterval} }

// Run implements duty.Worker.
func (p *Publisher) Run(task duty.Task, done func(*wire.DutyMark)) {
	mark := task.Split.NewMark(wire.Duty_DUTY_FEED)
	p.addPublication(task.Replica.Key(), Summarize(task.Replica, task.Split), func(outcome duty.Outcome) {
		if outcome == duty.OutcomeDone {
			done(mark)
		} else {
			done(nil)
		}
	})
}

// RunOnCheckpoint implements duty.CheckpointWorker. A checkpoint is committed, and the home shard keeps the summary
// with the highest log index, so the replica need not be the owner.
func (p *Publisher) RunOnCheckpoint(key string, state *wire.ReplicaState, done func(duty.Outcome)) {
	var summary *wire.Summary
	if stored, isReadable := p.engine.InspectSummary(state); isReadable {
		summary = document.SummarizeCheckpoint(state, stored)
	}
	if summary == nil {
		done(duty.OutcomeNeedsOwner)
		return
	}
	summary.DocumentId = location.DocumentID(key)
	p.addPublication(key, summary, done)
}

func (p *Publisher) addPublication(key string, summary *wire.Summary, done func(duty.Outcome)) {
	if p.unsentCount >= maxUnsentCount {
		p.Env.Clock.Schedule(0, func() { done(duty.OutcomeFailed) })
		return
	}
	index := location.HomeShardIndex(key)
	p.unsentCount++
	p.unsent[index] = append(p.unsent[index], publication{summary, done})
	p.timer.RunWithin(sendDelay)
}

func (p *Publisher) startRound() {
	if len(p.dueIndexes) == 0 {
		p.dueIndexes = slices.Sorted(maps.Keys(p.unsent))
		p.deferNextBatch()
	}
}

func (p *Publisher) deferNextBatch() {
	if len(p.dueIndexes) == 0 {
		if len(p.unsent) > 0 {
			p.timer.RunWithin(sendDelay)
		}
		return
	}
	index := p.dueIndexes[0]
	count := min(len(p.unsent[index]), directory.MaxSummaryCount)
	p.Env.Admission.Defer(admission.Background, requestCost+time.Duration(count)*summaryCost, func() {
		batch := p.unsent[index][:count]
		p.unsentCount -= count
		if p.unsent[index] = p.unsent[index][count:]; len(p.unsent[index]) == 0 {
			delete(p.unsent, index)
		}
		if p.dueIndexes = p.dueIndexes[1:]; count == directory.MaxSummaryCount && p.unsent[index] != nil {
			p.dueIndexes = append(p.dueIndexes, index)
		}
		p.sendBatch(index, batch)
		p.deferNextBatch()
	})
}

func (p *Publisher) sendBatch(shardIndex int, batch []publication) {
	publish := &wire.PublishSummaries{}
	for _, next := range batch {
		publish.Summaries = append(publish.Summaries, next.summary)
	}
	shardKey, operation := location.ShardKey(shardIndex), &wire.Request_PublishSummaries{PublishSummaries: publish}
	p.Router.Submit(shardKey, &wire.Request{Operation: operation}, func(response *wire.Response, _ *link.Peer) {
		if code := response.Error.GetCode(); code == wire.ErrorCode_ERROR_CODE_UNAVAILABLE || code == wire.ErrorCode_ERROR_CODE_SITE_ISOLATED {
			p.relayBatch(shardKey, &wire.Request{Operation: operation, FromGateway: true}, batch, response)
		} else {
			finishBatch(batch, response)
		}
	})
}

// relayBatch has other nodes route request, which has failed here with failure. An owner that commits edits reaches a
// follower, but a partial partition may separate it from every voter of the home shard.
func (p *Publisher) relayBatch(shardKey string, request *wire.Request, batch []publication, failure *wire.Response) {
	isFinished := false
	host.RunForEach(p.listRelays(batch), func(relay *link.Peer, finish func()) {
		relay.Call(wire.NewRequestMessage(shardKey, request), timeouts.Request, func(reply *wire.Message, _ error) {
			if response := reply.GetResponse(); response != nil && response.Error == nil && !isFinished {
				isFinished = true
				finishBatch(batch, response)
			}
			finish()
		})
	}, func() {
		if !isFinished {
			finishBatch(batch, failure)
		}
	})
}

// listRelays returns up to maxRelayCount available nodes with other replicas of the documents in batch.
func (p *Publisher) listRelays(batch []publication) (relays []*link.Peer) {
	for _, next := range batch {
		for _, member := range p.engine.Catalog().FindRecord(location.DocumentKey(next.summary.DocumentId)).GetConfiguration().GetMembers() {
			if peer := p.Links.GetPeer(member.Node); !peer.IsSelf() && !peer.IsSuspected() && !slices.Contains(relays, peer) {
				relays = append(relays, peer)
			}
		}
	}
	p.Env.Random.Shuffle(len(relays), func(a, b int) { relays[a], relays[b] = relays[b], relays[a] })
	return relays[:min(len(relays), maxRelayCount)]
}

func finishBatch(batch []publication, response *wire.Response) {
	for _, next := range batch {
		switch {
		case response.Error != nil:
			next.done(duty.OutcomeFailed)
		case slices.Contains(response.SummaryPage.GetRefusedIds(), next.summary.DocumentId):
			next.done(duty.OutcomeNeedsOwner)
		default:
			next.done(duty.OutcomeDone)
		}
	}
}
