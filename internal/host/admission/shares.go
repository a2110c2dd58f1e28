package admission

import (
	"cmp"
	"math"
	"time"
)

// Tenant identifies those who share one part of a node's capacity. The work of NoTenant is never limited.
type Tenant uint32

// NoTenant is that of the node's own work, and of every client of a node without tokens.
const NoTenant Tenant = 0

// All tenants have one limit on the CPU time that they may start each second. The node lowers it while its delay is above
// shareTargetDelay, and raises it otherwise. That is max-min fairness: a tenant below the limit never waits. Costs are
// estimates, and the feedback corrects their scale. journal/decisions/tenant-shares.md has the alternatives.
const (
	// shareTargetDelay keeps an ack, which waits for the event loop several times, within 20 ms of an idle node's. The
	// ratio of the two factors lets about one period in 18 exceed it.
	shareTargetDelay             = 5 * time.Millisecond
	sharePeriod                  = 50 * time.Millisecond
	limitDecrease, limitIncrease = 0.7, 1.02
	// A burst lowers the limit for as long as its backlog lasts, far below the capacity. So the limit then rises by
	// limitRecovery, up to recoveryFraction of the heaviest load during that delay.
	limitRecovery, recoveryFraction = 1.3, 0.5
	// A tenant below minLimit, in cores, is never limited. A node that many tenants load evenly thus keeps its whole capacity.
	minLimit = 0.1
	// minTotalLoad is the load of all tenants, in cores, below which they are not the cause of a delay.
	minTotalLoad = 0.25
	// The limit ends when it exceeds the heaviest tenant's load by the factor maxLimitSlack.
	maxLimitSlack = 4
	// A tenant may use the share of maxShareLead in advance. One request takes at most the share of maxShareDebt.
	maxShareLead, maxShareDebt = 5 * time.Millisecond, 250 * time.Millisecond
	// tenantLifetime is the least time for which a node remembers an idle tenant.
	tenantLifetime = 30 * time.Second
)

// shares belongs to the event loop.
type shares struct {
	// limit is in cores, and is 0 while there is none.
	limit float64
	// delayedLoad is the heaviest load in the last run of delayed periods. wasDelayed is set while that run lasts.
	delayedLoad float64
	wasDelayed  bool
	// recent has the tenants that were active since rotatedAt, and earlier the others.
	recent, earlier map[Tenant]*share
	rotatedAt       time.Duration
	stolenTime      stolenTime

	// These fields describe the period since periodStartedAt.
	periodStartedAt, totalCost, heaviestCost, peakDelay time.Duration
}

// share is the use of one tenant.
type share struct {
	tenant Tenant
	// periodCost was charged in the period that has started at periodStartedAt.
	periodCost, periodStartedAt time.Duration
	// paidAt is when the cost so far will have been used at the limit.
	paidAt time.Duration
	// waiting is nil unless work waits, and a timer is pending. waitingCosts is indexed by class.
	waiting      *Queue[waitingWork]
	waitingCosts [ClassCount]time.Duration
}

type waitingWork struct {
	start          func()
	cost, queuedAt time.Duration
}

type tenantClass struct {
	tenant Tenant
	class  Class
}

func (s *shares) getShare(tenant Tenant, now time.Duration) *share {
	if now >= s.periodStartedAt+sharePeriod {
		s.endPeriod(now)
	}
	if s.recent == nil || now >= s.rotatedAt+tenantLifetime {
		s.recent, s.earlier, s.rotatedAt = map[Tenant]*share{}, s.recent, now
	}
	found := s.recent[tenant]
	if found == nil {
		if found = s.earlier[tenant]; found == nil {
			found = &share{tenant: tenant}
		}
		delete(s.earlier, tenant)
		s.recent[tenant] = found
	}
	return found
}

func (s *shares) hasSeveralTenants() bool { return len(s.recent)+len(s.earlier) > 1 }

func (s *shares) endPeriod(now time.Duration) {
	seconds := (now - s.periodStartedAt).Seconds()
	heaviestLoad, isDelayed := s.heaviestCost.Seconds()/seconds, s.peakDelay > shareTargetDelay
	if isDelayed && (!s.wasDelayed || heaviestLoad > s.delayedLoad) {
		s.delayedLoad = heaviestLoad
	}
	s.wasDelayed = isDelayed
	switch {
	case !s.hasSeveralTenants():
		s.limit = 0 // A tenant that is alone delays nobody, and gets the throughput of long turns.
	case isDelayed && s.totalCost.Seconds()/seconds > minTotalLoad:
		s.limit = max(minLimit, limitDecrease*min(cmp.Or(s.limit, heaviestLoad), heaviestLoad))
	case s.limit > max(1, maxLimitSlack*heaviestLoad):
		s.limit = 0
	case s.limit*limitRecovery < recoveryFraction*s.delayedLoad:
		s.limit *= limitRecovery
	default:
		s.limit *= math.Pow(limitIncrease, min(seconds, tenantLifetime.Seconds())/sharePeriod.Seconds())
	}
	s.periodStartedAt, s.totalCost, s.heaviestCost, s.peakDelay = now, 0, 0, 0
}

// getDuration returns the time in which the limit allows cost.
func (s *shares) getDuration(cost time.Duration) time.Duration {
	if s.limit == 0 {
		return 0
	}
	return min(time.Duration(float64(cost)/s.limit), time.Hour)
}

func (s *share) hasCredit(now time.Duration) bool { return s.paidAt <= now+maxShareLead }

// HasShare reports whether tenant may start work now. Otherwise the caller uses AwaitShare. Only the event loop calls it.
func (c *Controller) HasShare(tenant Tenant) bool {
	if tenant == NoTenant {
		return true
	}
	now := c.config.Clock.Now()
	found := c.shares.getShare(tenant, now)
	return found.waiting == nil && found.hasCredit(now)
}

// ChargeShare records that tenant has started work that takes about cost of CPU time. Only the event loop calls it.
func (c *Controller) ChargeShare(tenant Tenant, cost time.Duration) {
	if tenant == NoTenant {
		return
	}
	s, now := &c.shares, c.config.Clock.Now()
	charged := s.getShare(tenant, now)
	if charged.periodStartedAt != s.periodStartedAt {
		charged.periodCost, charged.periodStartedAt = 0, s.periodStartedAt
	}
	charged.periodCost += cost
	s.totalCost, s.heaviestCost = s.totalCost+cost, max(s.heaviestCost, charged.periodCost)
	charged.paidAt = min(max(charged.paidAt, now)+s.getDuration(cost), now+maxShareDebt)
}

// AwaitShare calls start when the share of tenant allows it, and never before it returns. start must call ChargeShare,
// with about cost. The classes of one tenant keep their priority, and the work of one class its order. Only the event
// loop calls it, for work that has passed CheckShare.
func (c *Controller) AwaitShare(tenant Tenant, class Class, cost time.Duration, start func()) {
	now := c.config.Clock.Now()
	delayed := c.shares.getShare(tenant, now)
	if delayed.waiting == nil {
		delayed.waiting = NewQueue[waitingWork](int64(editTurnDuration))
		c.scheduleShare(delayed)
	}
	delayed.waiting.Push(class, waitingWork{start, cost, now})
	delayed.waitingCosts[class] += cost
	c.publishBacklog(delayed, class)
}

// UseShare charges cost and calls start, at once or after AwaitShare.
func (c *Controller) UseShare(tenant Tenant, class Class, cost time.Duration, start func()) {
	if c.HasShare(tenant) {
		c.ChargeShare(tenant, cost)
		start()
		return
	}
	c.AwaitShare(tenant, class, cost, func() {
		c.ChargeShare(tenant, cost)
		start()
	})
}

func (c *Controller) scheduleShare(delayed *share) {
	c.config.Clock.Schedule(max(delayed.paidAt-maxShareLead-c.config.Clock.Now(), time.Millisecond), func() { c.startWaitingWork(delayed) })
}

// startWaitingWork starts at most a turn's worth, also after the limit has ended.
func (c *Controller) startWaitingWork(delayed *share) {
	now, startedCost := c.config.Clock.Now(), time.Duration(0)
	class, found := delayed.waiting.SelectClass()
	for ; found && delayed.hasCredit(now) && startedCost < editTurnDuration; class, found = delayed.waiting.SelectClass() {
		next := delayed.waiting.Pop(class)
		delayed.waiting.Charge(class, int64(next.cost))
		delayed.waitingCosts[class], startedCost = delayed.waitingCosts[class]-next.cost, startedCost+next.cost
		next.start()
	}
	for class := range ClassCount {
		c.publishBacklog(delayed, class)
	}
	if found {
		c.scheduleShare(delayed)
	} else {
		delayed.waiting = nil
	}
}

func (c *Controller) publishBacklog(delayed *share, class Class) {
	var wait time.Duration
	if delayed.waiting.Len(class) > 0 {
		wait = max(c.shares.getDuration(delayed.waitingCosts[class]), c.config.Clock.Now()-delayed.waiting.Peek(class).queuedAt)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if key := (tenantClass{delayed.tenant, class}); wait >= MaxDelay {
		c.refusedTenants[key] = struct{}{}
	} else {
		delete(c.refusedTenants, key)
	}
}

// CheckShare precedes Admit. It refuses a request of tenant while its earlier ones of class wait for MaxDelay.
func (c *Controller) CheckShare(tenant Tenant, class Class) (retryAfter time.Duration, isAdmitted bool) {
	if tenant == NoTenant {
		return 0, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isRefused := c.refusedTenants[tenantClass{tenant, class}]; isRefused {
		c.shareRefusalCount++
		return MaxDelay / 2, false
	}
	return 0, true
}
