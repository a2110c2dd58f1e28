package generator

import (
	"context"
	"log"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/checker"
)

// recorder holds a generator's measurements. Its mutex is taken after any other.
type recorder struct {
	mutex        sync.Mutex
	measurements result.Measurements
	progress     Progress
	// sessionCount and connectionCount are current values, and the measurements hold their peaks.
	sessionCount, connectionCount int
	// responseCount rises with each response that is not part of the scheduled load.
	responseCount atomic.Int64

	// shardPool gives each processor one of shards, so that deliveries rarely share a mutex.
	shardPool sync.Pool
	shards    [64]deliveryShard
}

// deliveryShard holds a part of each group's deliveries.
type deliveryShard struct {
	mutex  sync.Mutex
	groups []result.Group
}

func newRecorder(job *Job) *recorder {
	r := &recorder{measurements: result.Measurements{
		Groups:   make([]result.Group, len(job.Scenario.Documents)),
		Faults:   make([]result.Fault, len(job.Injections)),
		Timeline: result.NewTimeline(job.Scenario.Duration.Duration),
	}}
	for index := range r.shards {
		r.shards[index].groups = make([]result.Group, len(job.Scenario.Documents))
	}
	var shardCount atomic.Uint64
	r.shardPool.New = func() any { return &r.shards[shardCount.Add(1)%uint64(len(r.shards))] }
	return r
}

func (r *recorder) recordDelivery(groupIndex int, latency, path time.Duration) {
	shard := r.shardPool.Get().(*deliveryShard)
	defer r.shardPool.Put(shard)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.groups[groupIndex].Delivery.Record(result.ToMilliseconds(latency))
	shard.groups[groupIndex].DeliveryExcess.Record(result.ToMilliseconds(latency - path))
}

func (r *recorder) updateMeasurements(change func(*result.Measurements)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.measurements)
}

func (r *recorder) updateProgress(change func(*Progress)) {
	r.updateMeasurements(func(*result.Measurements) { change(&r.progress) })
}

func (r *recorder) getProgress() (progress Progress) {
	r.updateProgress(func(current *Progress) { progress = *current })
	return progress
}

func (r *recorder) copyMeasurements() *result.Measurements {
	copied := &result.Measurements{}
	r.updateMeasurements(copied.Merge)
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mutex.Lock()
		for groupIndex := range shard.groups {
			copied.Groups[groupIndex].Merge(&shard.groups[groupIndex])
		}
		shard.mutex.Unlock()
	}
	return copied
}

func (r *recorder) addSessions(count int) {
	r.updateMeasurements(func(m *result.Measurements) {
		r.sessionCount += count
		m.Sessions = max(m.Sessions, r.sessionCount)
	})
}

func (r *recorder) addConnections(count int) {
	r.updateMeasurements(func(m *result.Measurements) {
		r.connectionCount += count
		m.Connections = max(m.Connections, r.connectionCount)
	})
}

func (r *recorder) recordViolation(violation checker.Violation, now time.Duration) {
	r.updateMeasurements(func(m *result.Measurements) {
		r.progress.Violations++
		m.RecordViolation(violation, now)
		if m.ViolationCounts[violation.Kind] == 1 {
			log.Printf("violation at %.3f s: %v", now.Seconds(), violation)
		}
	})
}

// recordOffer counts an edit that was scheduled at the given time and handed to its client now.
func (r *recorder) recordOffer(group int, scheduled, now time.Duration, isYjs bool) {
	r.updateMeasurements(func(m *result.Measurements) {
		r.progress.OfferedEdits++
		if isYjs {
			r.progress.UnconfirmedYjsEdits++
		}
		if scheduled >= 0 {
			m.Groups[group].Offered++
			m.GeneratorLag.Record(result.ToMilliseconds(now - scheduled))
		}
	})
}

// recordAck measures an acknowledged edit. path is the least latency through its actual owner.
func (r *recorder) recordAck(groupIndex int, edit *pendingEdit, ack *client.Ack, path, now time.Duration) {
	r.updateMeasurements(func(m *result.Measurements) {
		r.progress.AcknowledgedEdits++
		if edit.scheduled < 0 {
			return
		}
		latency := now - edit.start
		recordEdit(&m.Groups[groupIndex], edit, latency, path)
		recordRoute(m, ack.Route, false)
		m.RecordTimelineAck(latency, now)
	})
}

func recordEdit(group *result.Group, edit *pendingEdit, latency, path time.Duration) {
	if edit.wasResent {
		group.Retried++
	}
	if edit.isUnaffected {
		group.UnaffectedAck.Record(result.ToMilliseconds(latency))
	}
	group.RecordEdit(latency, edit.floor, path)
}

// recordRoute measures a request's hops. Requests in an open session rarely need a lookup, and would
// hide the others in lookup_hops.
func recordRoute(m *result.Measurements, route client.Route, isNewClient bool) {
	m.ForwardHops.Record(float64(route.ForwardCount))
	m.Redirects += uint64(route.RedirectCount)
	if isNewClient || route.LookupHops > 0 {
		m.LookupHops.Record(float64(route.LookupHops))
	}
}

func (g *generator) measureOwnCPU(ctx context.Context) {
	getCPUTimeAt := func(at time.Duration) time.Duration {
		sleepFor(ctx, at-g.getTime())
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := getCPUTimeAt(0)
	used := getCPUTimeAt(g.job.Scenario.Duration.Duration) - start
	g.recorder.updateMeasurements(func(m *result.Measurements) { m.Cost.GeneratorCPUSeconds = used.Seconds() })
}
