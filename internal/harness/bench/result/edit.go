package result

import (
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/workload"
)

// interactiveLatency is the bound of edits.under_50ms_fraction.
const interactiveLatency = 50 * time.Millisecond

// ToMilliseconds converts a latency, of which workload.Never is infinite.
func ToMilliseconds(latency time.Duration) float64 {
	if latency == workload.Never {
		return math.Inf(1)
	}
	return float64(latency) / float64(time.Millisecond)
}

// NewTimeline returns a row for each second of duration, a partial last one included.
func NewTimeline(duration time.Duration) []Second {
	return make([]Second, int(math.Ceil(duration.Seconds())))
}

// RecordEdit measures an edit. latency is workload.Never without an ack, and path is the least latency
// through the edit's actual owner.
func (g *Group) RecordEdit(latency, floor, path time.Duration) {
	if latency != workload.Never {
		g.Acknowledged++
	}
	if latency < interactiveLatency {
		g.Under50ms++
	}
	latencyMs := ToMilliseconds(latency)
	g.Ack.Record(latencyMs)
	g.Floor.Record(ToMilliseconds(floor))
	g.Excess.Record(latencyMs - ToMilliseconds(floor))
	g.Overhead.Record(latencyMs - ToMilliseconds(path))
}

// RecordHandoverEdit measures an acknowledged edit that was in flight during a handover.
func (g *Group) RecordHandoverEdit(latency, path time.Duration) {
	g.HandoverAck.Record(ToMilliseconds(latency))
	g.HandoverExcess.Record(ToMilliseconds(latency - path))
}

// RecordOpen measures an open. latency is workload.Never if it did not finish.
func (g *Group) RecordOpen(latency, floor time.Duration) {
	g.Open.Record(ToMilliseconds(latency))
	g.OpenFloor.Record(ToMilliseconds(floor))
	g.OpenExcess.Record(ToMilliseconds(latency) - ToMilliseconds(floor))
}

// WaitKind says which client has waited for an edit.
type WaitKind int

// A typist waits for an ack, and the other clients for a delivery.
const (
	TypistWait WaitKind = iota
	ListenerWait
	YWebsocketWait
	WaitKindCount
)

// RecordFailover measures one document by its longest wait of each kind, which is 0 if it had none.
func (f *Fault) RecordFailover(waits [WaitKindCount]time.Duration) {
	for kind, wait := range waits {
		if wait > 0 {
			f.FailoverByKind[kind].Record(ToMilliseconds(wait))
		}
	}
	if longest := slices.Max(waits[:]); longest > 0 {
		f.Failover.Record(ToMilliseconds(longest))
	}
}
