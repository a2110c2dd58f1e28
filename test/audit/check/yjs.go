package check

import (
	"slices"
	"sort"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// yjsTimeline is a growing history.YjsState. Its events are ordered by End.
type yjsTimeline []*history.Event

func (t yjsTimeline) getStateBefore(at time.Duration) history.YjsState {
	state := history.YjsState{}
	for _, event := range t {
		if event.End < at {
			state.ApplySpans(event.Spans...)
		}
	}
	return state
}

func (t yjsTimeline) selectKind(kind history.Kind) yjsTimeline {
	return slices.DeleteFunc(slices.Clone(t), func(event *history.Event) bool { return event.Kind != kind })
}

type yjsPosition struct {
	history.YjsKey
	clock uint64
}

// yjsChange is one Span of an update as its author sent it.
type yjsChange struct {
	history.Span
	whole                 history.YjsState
	earlierInsertionCount uint64
}

type yjsDocument struct {
	*document
	sent history.YjsState
	// stored has each update from when it was acknowledged or a client other than its author received it.
	stored yjsTimeline
	// saved has each update from when a Hocuspocus provider showed it as saved.
	saved yjsTimeline
	// firstPositions has where each connection's updates began. Its deletions may overtake those of an earlier
	// connection, which the client resends only in sync step 2.
	firstPositions map[yjsPosition]bool
	// changes is ordered by clock.
	changes     map[history.YjsKey][]yjsChange
	subscribers map[string]yjsTimeline
}

func (d *document) checkYjs() {
	if !history.IsYjsDocument(d.id) {
		return
	}
	y := &yjsDocument{
		document: d, sent: history.YjsState{}, firstPositions: map[yjsPosition]bool{},
		changes: map[history.YjsKey][]yjsChange{}, subscribers: map[string]yjsTimeline{},
	}
	y.indexEvents()
	for _, timeline := range y.subscribers {
		y.checkSubscriber(timeline)
	}
}

func (y *yjsDocument) indexEvents() {
	type stream struct {
		history.YjsKey
		connection uint64
	}
	authors, hasStarted := map[string]uint64{}, map[stream]bool{}
	for _, event := range y.events {
		switch event.Kind {
		case history.Append:
			y.addChange(event.Spans)
		case history.YjsSaved:
			y.saved = append(y.saved, event)
		case history.YjsSend:
			y.addChange(event.Spans)
			for _, span := range event.Spans {
				authors[event.Subscriber] = span.Author
				y.firstPositions[yjsPosition{span.GetKey(), span.Clock}] = !hasStarted[stream{span.GetKey(), event.Connection}]
				hasStarted[stream{span.GetKey(), event.Connection}] = true
			}
		}
		if event.Error != nil || event.Protocol == history.Native && event.Kind != history.Append {
			continue
		}
		isOwn := func(span history.Span) bool { return span.Author == authors[event.Subscriber] }
		y.stored = append(y.stored, &history.Event{End: event.End, Spans: slices.DeleteFunc(slices.Clone(event.Spans), isOwn)})
		if event.Subscriber != "" {
			y.subscribers[event.Subscriber] = append(y.subscribers[event.Subscriber], event)
		}
	}
}

// addChange ignores a repeated attempt.
func (y *yjsDocument) addChange(spans []history.Span) {
	whole := history.YjsState{}
	if whole.ApplySpans(spans...); y.sent.Contains(whole) {
		return
	}
	for _, span := range spans {
		change := yjsChange{span, whole, y.sent.FindFirstMissingClock(history.YjsKey{Author: span.Author}, 0)}
		y.changes[span.GetKey()] = append(y.changes[span.GetKey()], change)
	}
	y.sent.ApplySpans(spans...)
}

func (y *yjsDocument) checkSubscriber(timeline yjsTimeline) {
	state := history.YjsState{}
	for _, event := range timeline {
		state.ApplySpans(event.Spans...)
		switch event.Kind {
		case history.Drain:
			y.checkCatchUp("Yjs converges", timeline[0], event, func(receivedAt, storedAt time.Duration) bool {
				return timeline.getStateBefore(receivedAt).Contains(y.stored.getStateBefore(storedAt))
			})
			if event.Protocol == history.Hocuspocus {
				sent, saved := timeline.selectKind(history.YjsSend).getStateBefore(never), timeline.selectKind(history.YjsSaved).getStateBefore(never)
				y.expectTrue(saved.Contains(sent), "Hocuspocus count_ends", event, "the provider sent %v, and shows only %v as saved", sent, saved)
			}
		case history.YjsDelivery:
			y.checkContent(event, state)
		case history.YjsSync:
			y.checkContent(event, state)
			expected := y.stored.getStateBefore(event.Start)
			y.expectTrue(state.Contains(expected), "Yjs synced", event,
				"the state is %v, but %v was stored before the connection", state, expected)
			if len(y.saved) > 0 {
				saved := y.saved.getStateBefore(event.Start)
				y.expectTrue(state.Contains(saved), "Hocuspocus saved", event,
					"the state is %v, but %v was shown as saved before the connection", state, saved)
			}
			if event.IsFinal {
				y.expectTrue(state.Contains(y.sent), "Yjs update_is_stored", event,
					"the final state is %v, but clients sent %v", state, y.sent)
			}
		}
	}
}

func (y *yjsDocument) checkContent(event *history.Event, state history.YjsState) {
	y.checkChanges(event, state)
	for _, span := range event.Spans {
		hasText := span.Digest != ""
		isSent := y.sent.FindFirstMissingClock(history.YjsKey{Author: span.Author, IsDeletion: !hasText}, span.Clock) >= span.Clock+span.Length
		y.expectTrue(isSent && (!hasText || span.Digest == history.ComputeDigest(span.GenerateText())),
			"Yjs content", event, "no client wrote %+v", span)
		isFirst := span.Clock == 0 || y.firstPositions[yjsPosition{span.GetKey(), span.Clock}]
		isInOrder := isFirst || state.FindFirstMissingClock(span.GetKey(), span.Clock-1) >= span.Clock
		y.expectTrue(isInOrder, "Yjs gapless", event, "%+v overtook an earlier update of its connection", span)
	}
}

// checkChanges requires that the receiver of event has each change that event touches as a whole, and
// every earlier insertion of its author.
func (y *yjsDocument) checkChanges(event *history.Event, state history.YjsState) {
	for _, span := range event.Spans {
		changes := y.changes[span.GetKey()]
		index := sort.Search(len(changes), func(index int) bool { return changes[index].Clock+changes[index].Length > span.Clock })
		for ; index < len(changes) && changes[index].Clock < span.Clock+span.Length; index++ {
			change := changes[index]
			y.expectTrue(state.Contains(change.whole), "Yjs atomic", event, "the receiver has only a part of the change %v", change.whole)
			y.expectTrue(state.FindFirstMissingClock(history.YjsKey{Author: span.Author}, 0) >= change.earlierInsertionCount, "Yjs insertions_first",
				event, "the change %v overtook one of its author's %d earlier characters", change.whole, change.earlierInsertionCount)
		}
	}
}
