package duty

import (
	"math/rand/v2"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	archiveMask = 1 << wire.Duty_DUTY_ARCHIVE
	// A change is overdue after the archive's interval and overdueMargin.
	overdueMargin = 30 * time.Second
	// A pass selects up to backfillCount documents of the node's own. Each needs an election, so that is a few percent of a core.
	backfillCount = 64
	// It selects followerBackfillCount more, because their last owner may have archived them without notice, or lost its replica.
	followerBackfillCount = 4
	backfillWakeInterval  = passInterval / (backfillCount + followerBackfillCount + 1)
)

// backfill wakes, at a fixed rate, the closed documents whose upload has no deadline left to meet: those that precede the archive or its
// bucket, and those that closed during an outage. A pass never pauses for them, so they do not delay the other pending duties.
type backfill struct {
	scheduler            *Scheduler
	timer                *host.Timer
	ownKeys, foreignKeys keySample
	// queuedKeys is the selection of the last pass.
	queuedKeys []string
}

// keySample is a uniform random sample, so that documents that keep failing cannot starve the others.
type keySample struct {
	keys         []string
	offeredCount int
}

func (s *keySample) offerKey(key string, maxCount int, random *rand.Rand) {
	if s.offeredCount++; len(s.keys) < maxCount {
		s.keys = append(s.keys, key)
	} else if index := random.IntN(s.offeredCount); index < maxCount {
		s.keys[index] = key
	}
}

func (b *backfill) offerKey(key string, hasOtherOwner bool) {
	if hasOtherOwner {
		b.foreignKeys.offerKey(key, followerBackfillCount, b.scheduler.env.Random)
	} else {
		b.ownKeys.offerKey(key, backfillCount, b.scheduler.env.Random)
	}
}

// finishPass queues the pass's selection, less the documents that are still waiting for their upload.
func (b *backfill) finishPass() {
	keys := append(b.foreignKeys.keys, b.ownKeys.keys...) //nolint:gocritic // Both samples are discarded.
	b.ownKeys, b.foreignKeys = keySample{}, keySample{}
	if len(keys) == 0 {
		return
	}
	freeCount := backfillCount + followerBackfillCount
	for _, owned := range b.scheduler.owned {
		if owned.isBackfill(wire.Duty_DUTY_ARCHIVE) {
			freeCount--
		}
	}
	b.queuedKeys = keys[:max(0, min(freeCount, len(keys)))]
	b.timer.RunWithin(0)
}

func (b *backfill) wakeNext() {
	if len(b.queuedKeys) == 0 {
		return
	}
	key, s := b.queuedKeys[0], b.scheduler
	b.queuedKeys = b.queuedKeys[1:]
	b.timer.Reset(backfillWakeInterval)
	duties := s.engine.Catalog().FindDuties(key)
	if duties == nil || duties.RetryAt == retryAtRunning || s.backlog.isFull() ||
		s.workers[wire.Duty_DUTY_ARCHIVE].GetPolicy(s.engine.Catalog().GetResidency(duties)).RefusesBackfill {
		return
	}
	recordAttempt(duties)
	s.backlog.deferWake(key)
}

// isBackfill reports whether duty has pending changes that are overdue or of unknown age, in a document that nobody is editing or waiting for.
func (d *ownedDocument) isBackfill(duty wire.Duty) bool {
	state := &d.duties[duty]
	if duty != wire.Duty_DUTY_ARCHIVE || state.phase == phaseSettled || len(state.waiters) > 0 || d.split.ChangedIndex() != d.initialChangedIndex {
		return false
	}
	interval := d.scheduler.workers[duty].GetPolicy(d.residency).Interval
	return state.mark.PendingSinceMs == 0 || d.scheduler.env.Clock.Now()-state.pendingSince > interval+overdueMargin
}
