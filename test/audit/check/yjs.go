package check

import (
	"slices"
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

type yjsPosition struct {
	history.YjsKey
	clock uint64
}

type yjsDocument struct {
	*document
	sent history.YjsState
	// stored has each update from when it was acknowledged or a client other than its author received it.
	stored yjsTimeline
	// firstPositions has where each connection's updates began. They may overtake those of an earlier
	// connection, which the client resends only in sync step 2.
	firstPositions map[yjsPosition]bool
	// sentSpans has each update as it was first sent, without its digest.
	sentSpans   map[history.Span]bool
	subscribers map[string]yjsTimeline
}

func (d *document) checkYjs() {
	if !history.IsYjsDocument(d.id) {
		return
	}
	y := &yjsDocument{
		document: d, sent: history.YjsState{}, firstPositions: map[yjsPosition]bool{},
		sentSpans: map[history.Span]bool{}, subscribers: map[string]yjsTimeline{},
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
			y.addSentSpans(event.Spans...)
		case history.YjsSend:
			span := event.Spans[0]
			y.addSentSpans(span)
			authors[event.Subscriber] = span.Author
			y.firstPositions[yjsPosition{span.GetKey(), span.Clock}] = !hasStarted[stream{span.GetKey(), event.Connection}]
			hasStarted[stream{span.GetKey(), event.Connection}] = true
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

func (y *yjsDocument) addSentSpans(spans ...history.Span) {
	y.sent.ApplySpans(spans...)
	for _, span := range spans {
		span.Digest = ""
		y.sentSpans[span] = true
	}
}

func (y *yjsDocument) checkSubscriber(timeline yjsTimeline) {
	state := history.YjsState{}
	for index, event := range timeline {
		state.ApplySpans(event.Spans...)
		switch event.Kind {
		case history.Drain:
			y.checkCatchUp("Yjs converges", timeline[0], event, func(receivedAt, storedAt time.Duration) bool {
				return timeline.getStateBefore(receivedAt).Contains(y.stored.getStateBefore(storedAt))
			})
		case history.YjsDelivery:
			y.checkContent(event, state, timeline[index+1:])
		case history.YjsSync:
			y.checkContent(event, state, timeline[index+1:])
			expected := y.stored.getStateBefore(event.Start)
			y.expectTrue(state.Contains(expected), "Yjs synced", event,
				"the state is %v, but %v was stored before the connection", state, expected)
			if event.IsFinal {
				y.expectTrue(state.Contains(y.sent), "Yjs update_is_stored", event,
					"the final state is %v, but clients sent %v", state, y.sent)
			}
		}
	}
}

func (y *yjsDocument) checkContent(event *history.Event, state history.YjsState, later yjsTimeline) {
	for _, span := range event.Spans {
		hasText := span.Digest != ""
		isSent := y.sent.FindFirstMissingClock(history.YjsKey{Author: span.Author, IsDeletion: !hasText}, span.Clock) >= span.Clock+span.Length
		y.expectTrue(isSent && (!hasText || span.Digest == history.ComputeDigest(span.GenerateText())),
			"Yjs content", event, "no client wrote %+v", span)
		isFirst := span.Clock == 0 || y.firstPositions[yjsPosition{span.GetKey(), span.Clock}]
		isInOrder := isFirst || state.FindFirstMissingClock(span.GetKey(), span.Clock-1) >= span.Clock
		y.expectTrue(isInOrder || y.isPartOfLargeUpdate(span, event.Connection, later), "Yjs gapless", event,
			"%+v overtook an earlier update of its connection", span)
	}
}

// isPartOfLargeUpdate reports whether a gateway has cut span from a sync step 2. It sends those parts last
// first, so that Yjs applies them together. The preceding part must follow, unless the connection ends at once.
func (y *yjsDocument) isPartOfLargeUpdate(span history.Span, connection uint64, later yjsTimeline) bool {
	if span.Digest = ""; span.IsDeletion || y.sentSpans[span] || len(later) == 0 {
		return false
	}
	precedesSpan := func(other history.Span) bool {
		return other.GetKey() == span.GetKey() && other.Clock+other.Length == span.Clock
	}
	return later[0].Connection != connection || slices.ContainsFunc(later, func(event *history.Event) bool {
		return event.Connection == connection && slices.ContainsFunc(event.Spans, precedesSpan)
	})
}
