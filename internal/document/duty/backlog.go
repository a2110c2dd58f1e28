package duty

import (
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	// visitInterval separates two visits of one replica.
	visitInterval = 4 * time.Second
	// followerDelay is how long a follower leaves a closed document to its last owner, while that is available. It doubles
	// with each attempt, because the follower may not know that the duty is blocked.
	followerDelay, maxDoublingCount = time.Minute, 6
	// maxItemCount bounds the backlog. A scan of the catalog finds the other replicas when half of it is free.
	maxItemCount = 1 << 16
	// A step visits up to stepSize replicas.
	stepSize  = 256
	stepPause = 10 * time.Millisecond
	// maxWakeCount bounds the groups that are woken in a second.
	maxWakeCount = 256
	wakeCost     = 300 * time.Microsecond
)

// backlog is the index of the node's replicas that may have a pending duty. It finds their groups an owner.
type backlog struct {
	scheduler *Scheduler
	links     *link.Manager
	items     map[string]*item
	// queue has the values of items, in the order of visitAt.
	queue []*item
	timer *host.Timer
	// A scan continues at cursor if isScanning is set. needsScan is set if a replica may be missing before that.
	cursor                catalog.Cursor
	isScanning, needsScan bool
	wakeCount             int
}

type item struct {
	key                   string
	pendingSince, visitAt time.Duration
	// followerSince starts followerDelay.
	followerSince time.Duration
	// owner is the node of the last owner, or nil until a visit has decoded the current state.
	owner         *link.Peer
	doublingCount uint8
	// closedMask has the pending duties at the last visit, if the replica was then the owner of a closed document.
	closedMask uint32
}

func (b *backlog) start(scheduler *Scheduler, links *link.Manager) {
	b.scheduler, b.links, b.items, b.timer = scheduler, links, map[string]*item{}, scheduler.env.Clock.NewTimer(b.runStep)
	scheduler.engine.Catalog().OnWrite = b.reviewState
}

// selectEnabled takes a result of catalog.GetOpenDuties.
func (b *backlog) selectEnabled(openDuties uint8) uint32 {
	return b.scheduler.enabledMask & uint32(openDuties)
}

func (b *backlog) reviewState(key string, state *wire.ReplicaState) {
	// A loaded replica with a tail writes its state again when it closes.
	if b.selectEnabled(catalog.GetOpenDuties(key, state)) != 0 && (!state.HasTail || b.scheduler.engine.Find(key) == nil) {
		b.addKey(key, b.scheduler.env.Clock.Now())
	}
}

func (b *backlog) addKey(key string, pendingSince time.Duration) {
	switch known := b.items[key]; {
	case known != nil:
		known.pendingSince, known.owner = min(known.pendingSince, pendingSince), nil
	case len(b.items) >= maxItemCount:
		b.needsScan = true
	default:
		b.items[key] = &item{key: key, pendingSince: pendingSince, followerSince: b.scheduler.env.Clock.Now()}
		b.enqueueItem(b.items[key])
	}
}

func (b *backlog) enqueueItem(next *item) {
	next.visitAt = b.scheduler.env.Clock.Now() + visitInterval
	b.queue = append(b.queue, next)
	b.timer.RunWithin(visitInterval)
}

func (b *backlog) requestScan() {
	b.needsScan = true
	b.timer.RunWithin(visitInterval)
}

func (b *backlog) runStep() {
	now := b.scheduler.env.Clock.Now()
	for count := 0; count < stepSize && len(b.queue) > 0 && b.queue[0].visitAt <= now; count++ {
		next := b.queue[0]
		b.queue[0], b.queue = nil, b.queue[1:]
		if b.visitItem(next) {
			b.enqueueItem(next)
		} else {
			delete(b.items, next.key)
		}
	}
	if (b.isScanning || b.needsScan) && len(b.items) < maxItemCount/2 {
		b.continueScan()
		b.timer.RunWithin(stepPause)
	}
	if len(b.queue) > 0 {
		// A tenth of visitInterval lets one step visit many replicas.
		delay := b.queue[0].visitAt - now
		if delay > 0 {
			delay = max(delay, visitInterval/10)
		}
		b.timer.RunWithin(max(delay, stepPause))
	}
}

func (b *backlog) continueScan() {
	if !b.isScanning {
		b.cursor, b.needsScan = catalog.Cursor{}, false
	}
	b.isScanning = !b.scheduler.engine.Catalog().ScanSummaries(&b.cursor, func(replica catalog.Summary) {
		if b.selectEnabled(replica.OpenDuties) != 0 {
			b.addKey(replica.Key, b.scheduler.env.Clock.Now())
		}
	})
}

// visitItem reports whether the replica may still have a pending duty.
func (b *backlog) visitItem(visited *item) bool {
	engine, now := b.scheduler.engine, b.scheduler.env.Clock.Now()
	pendingMask := b.selectEnabled(engine.Catalog().FindOpenDuties(visited.key))
	if visited.closedMask = 0; pendingMask == 0 {
		return false
	}
	replica := engine.Find(visited.key)
	if visited.owner == nil || replica != nil {
		visited.owner = b.links.GetPeer(location.Owner(engine.Catalog().FindState(visited.key).Record))
	}
	isLastOwner := visited.owner.IsSelf()
	hasOtherOwner := !isLastOwner && visited.owner.IsAvailable()
	if replica != nil && (replica.IsOwner() || hasOtherOwner) {
		visited.pendingSince, visited.followerSince = now, now
		return true
	}
	if isLastOwner {
		visited.closedMask = pendingMask
	}
	isDue := !hasOtherOwner || now >= visited.followerSince+followerDelay<<visited.doublingCount
	if isDue && b.hasUnblockedDuty(pendingMask) && b.wakeCount < maxWakeCount {
		visited.followerSince, visited.doublingCount = now, min(visited.doublingCount+1, maxDoublingCount)
		b.wakeCount++
		b.scheduler.env.Admission.Defer(admission.Background, wakeCost, func() { b.wakeGroup(visited.key, func() { b.wakeCount-- }) })
	}
	return true
}

func (b *backlog) hasUnblockedDuty(mask uint32) bool {
	for duty, worker := range b.scheduler.workers {
		if mask&(1<<duty) != 0 && !worker.GetPolicy().IsBlocked {
			return true
		}
	}
	return false
}

// wakeGroup first looks for the marks in the replica's own log, which costs no message.
func (b *backlog) wakeGroup(key string, done func()) {
	engine := b.scheduler.engine
	if b.selectEnabled(engine.Catalog().FindOpenDuties(key)) != 0 {
		if replica := engine.Load(key); replica != nil {
			replica.UpdateSettledDuties()
		}
	}
	if state := engine.Catalog().FindState(key); b.hasUnblockedDuty(b.selectEnabled(catalog.GetOpenDuties(key, state))) {
		engine.Wake(key, state, state.Record, func(*wire.Member) bool { return false }, done)
	} else {
		done()
	}
}
