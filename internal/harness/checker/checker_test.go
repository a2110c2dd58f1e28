package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// history is a document with a1 acknowledged at seq 1, b1 at seq 2, and a2 and a3 in flight.
type history struct {
	*Document
	a, b  *Writer
	kinds []Kind
}

var testDomains = map[string]string{"paris": "france", "lyon": "france", "london": "england"}

func newAck(clientSeq, seq uint64) Ack {
	return Ack{ClientSeq: clientSeq, Seq: seq, Epoch: 2, Owner: "paris", StoredAt: []string{"paris", "london"}}
}

func newEdit(seq uint64, clientID string, clientSeq uint64) Edit {
	return Edit{Seq: seq, ClientID: clientID, ClientSeq: clientSeq, Data: []byte(clientID)}
}

func newHead(seq uint64) Head { return Head{Seq: seq, Epoch: 2, Owner: "paris"} }

func newHistory() *history {
	h := &history{}
	checker := &Checker{FailureDomains: testDomains, Report: func(v Violation) { h.kinds = append(h.kinds, v.Kind) }}
	h.Document = checker.NewDocument("notes")
	h.a, h.b = h.AddWriter("a"), h.AddWriter("b")
	for range 3 {
		h.a.RecordSubmit([]byte("a"))
	}
	h.b.RecordSubmit([]byte("b"))
	h.b.RecordAck(newAck(1, 2))
	h.a.RecordAck(newAck(1, 1))
	return h
}

func recordRead(reader *Reader, head Head, edits ...Edit) *Reader {
	reader.RecordHead(head)
	for _, edit := range edits {
		reader.RecordEdit(edit)
	}
	reader.FinishRead()
	return reader
}

var a1, b1 = newEdit(1, "a", 1), newEdit(2, "b", 1)

func TestCorrectHistoryHasNoViolation(t *testing.T) {
	h := newHistory()
	concurrentRead := h.BeginRead("reader", 1)
	subscription := recordRead(h.BeginRead("viewer", 0), newHead(2), a1, b1, newEdit(3, "a", 2))
	h.a.RecordAck(Ack{ClientSeq: 3, Seq: 4, Epoch: 3, Owner: "london", StoredAt: []string{"lyon", "paris", "london"}})
	h.a.RecordAck(newAck(2, 3))
	h.a.RecordAck(newAck(1, 1))
	recordRead(concurrentRead, newHead(2), b1)
	subscription.RecordSnapshot(4)
	subscription.FinishSubscription()
	recordRead(h.BeginFinalRead("final"), Head{4, 5, "paris"}, a1, b1, newEdit(3, "a", 2), newEdit(4, "a", 3))
	h.RecordRoute(MaxForwardCount, MaxLookupHops)
	h.RecordPath([]string{"paris", "paris", "london", "paris"})
	h.RecordRecovery(MaxRecoveryTime)
	require.Empty(t, h.kinds)
}

var plantedViolations = []struct {
	name     string
	expected Kind
	plant    func(h *history)
}{
	{"truncated log", LostEdit, func(h *history) { recordRead(h.BeginFinalRead("r"), newHead(1), a1) }},
	{"missing document", LostEdit, func(h *history) { recordRead(h.BeginFinalRead("r"), Head{}) }},
	{"gap in final read", LostEdit, func(h *history) { recordRead(h.BeginFinalRead("r"), newHead(2), b1) }},
	{"overwritten seq", LostEdit, func(h *history) { h.a.RecordAck(newAck(2, 2)) }},
	{"retry applied again", DuplicateEdit, func(h *history) { h.b.RecordAck(newAck(1, 3)) }},
	{"edit read twice", DuplicateEdit, func(h *history) { recordRead(h.BeginRead("r", 2), newHead(3), newEdit(3, "b", 1)) }},
	{"unknown client", PhantomEdit, func(h *history) { recordRead(h.BeginRead("r", 2), newHead(3), newEdit(3, "c", 1)) }},
	{"corrupt data", PhantomEdit, func(h *history) { recordRead(h.BeginRead("r", 1), newHead(2), Edit{2, "b", 1, nil}) }},
	{"seq beyond submissions", PhantomEdit, func(h *history) { h.a.RecordAck(newAck(2, 1<<40)) }},
	{"swapped edits", Order, func(h *history) {
		recordRead(h.BeginRead("r", 0), newHead(2), newEdit(1, "b", 1), newEdit(2, "a", 1))
	}},
	{"client order reversed", Order, func(h *history) { h.a.RecordAck(newAck(3, 3)); h.a.RecordAck(newAck(2, 4)) }},
	{"real-time order reversed", Order, func(h *history) {
		h.a.RecordAck(newAck(2, 4))
		h.b.RecordAck(newAck(h.b.RecordSubmit(nil), 3))
	}},
	{"client_seq skipped", Order, func(h *history) { recordRead(h.BeginFinalRead("r"), newHead(3), a1, b1, newEdit(3, "a", 3)) }},
	{"old head", StaleRead, func(h *history) { recordRead(h.BeginRead("r", 0), newHead(1), a1) }},
	{"not found", StaleRead, func(h *history) { recordRead(h.BeginRead("r", 0), Head{}) }},
	{"head falls", WentBackward, func(h *history) {
		recordRead(h.BeginRead("r", 2), newHead(3), newEdit(3, "a", 2)).RecordHead(newHead(2))
	}},
	{"delivery repeats", WentBackward, func(h *history) { recordRead(h.BeginRead("r", 0), newHead(2), a1, b1, b1) }},
	{"second owner", TwoOwners, func(h *history) { recordRead(h.BeginRead("r", 2), Head{2, 2, "london"}) }},
	{"epoch falls", TwoOwners, func(h *history) { h.a.RecordAck(Ack{2, 3, 1, "london", []string{"paris", "london"}}) }},
	{"one failure domain", SingleDomainAck, func(h *history) { h.a.RecordAck(Ack{2, 3, 2, "paris", []string{"paris", "lyon"}}) }},
	{"unknown site", SingleDomainAck, func(h *history) { h.a.RecordAck(Ack{2, 3, 2, "paris", []string{"paris", "rome"}}) }},
	{"repeated hop", RoutingLoop, func(h *history) { h.RecordPath([]string{"paris", "london", "paris", "london"}) }},
	{"four forwards", HopLimit, func(h *history) { h.RecordRoute(4, 0) }},
	{"seventeen overlay hops", HopLimit, func(h *history) { h.RecordRoute(0, 17) }},
	{"gap in subscription", MissedDelivery, func(h *history) { h.BeginRead("r", 0).RecordEdit(b1) }},
	{"stalled subscription", MissedDelivery, func(h *history) { h.BeginRead("r", 1).FinishSubscription() }},
	{"late probe", SlowRecovery, func(h *history) { h.RecordRecovery(11 * time.Second) }},
}

func TestPlantedViolationsAreReported(t *testing.T) {
	var covered []Kind
	for _, test := range plantedViolations {
		h := newHistory()
		test.plant(h)
		require.Equal(t, []Kind{test.expected}, slices.Compact(h.kinds), test.name)
		covered = append(covered, test.expected)
	}
	require.Equal(t, Kinds, slices.Compact(covered))
}

func BenchmarkEditWithTwoSubscribers(b *testing.B) {
	h := newHistory()
	readers := []*Reader{h.BeginRead("first", 2), h.BeginRead("second", 2)}
	ack, edit := newAck(1, 2), b1
	for b.Loop() {
		ack.ClientSeq, ack.Seq = h.b.RecordSubmit(edit.Data), ack.Seq+1
		edit.ClientSeq, edit.Seq = ack.ClientSeq, ack.Seq
		h.b.RecordAck(ack)
		for _, reader := range readers {
			reader.RecordEdit(edit)
		}
	}
	require.Empty(b, h.kinds)
}
