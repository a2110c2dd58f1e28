package generator

import (
	"container/heap"
	"context"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/emulation"
)

// action runs at its scheduled time and returns when it runs next, or workload.Never.
type action func(scheduled time.Duration) time.Duration

type event struct {
	at     time.Duration
	action action
}

// scheduler runs the open-loop workload on one goroutine. Once it runs, only actions may add events.
type scheduler struct {
	events eventHeap
}

func (s *scheduler) scheduleAction(at time.Duration, action action) {
	if at < workload.Never {
		s.events = append(s.events, event{at, action})
		heap.Fix(&s.events, len(s.events)-1) // Unlike heap.Push, this does not allocate.
	}
}

// runUntil runs the events up to and including end, and returns no earlier than end.
func (s *scheduler) runUntil(ctx context.Context, end time.Duration, getTime func() time.Duration) {
	for ctx.Err() == nil && len(s.events) > 0 && s.events[0].at <= end {
		next := s.events[0]
		if wait := next.at - getTime(); wait > 0 {
			_ = emulation.Sleep(ctx, wait) // The loop checks ctx.
			continue
		}
		heap.Pop(&s.events)
		s.scheduleAction(next.action(next.at), next.action)
	}
	sleepFor(ctx, end-getTime())
}

// eventHeap implements heap.Interface.
type eventHeap []event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(a, b int) bool { return h[a].at < h[b].at }
func (h eventHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *eventHeap) Push(value any)    { *h = append(*h, value.(event)) }

// Pop discards the last event. Returning it would allocate.
func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
