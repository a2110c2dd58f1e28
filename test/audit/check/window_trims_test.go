package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	h "github.com/bivane/fabric/test/audit/history"
)

// appendRecord is a sequential history of appends.
type appendRecord struct {
	events     []*h.Event
	clientSeqs map[string]uint64
	lastSeq    uint64
}

func (r *appendRecord) addAttempt(clientID string, clientSeq, knownSeq uint64, response h.Response) {
	start, request := time.Duration(2*len(r.events)+1), h.Request{ClientID: clientID, ClientSeq: clientSeq, KnownSeq: knownSeq}
	r.events = append(r.events, &h.Event{Kind: h.Append, Start: start, End: start + 1, Request: request, Response: response})
}

func (r *appendRecord) addEdits(clientID string, count int, knownSeq uint64) {
	for range count {
		r.clientSeqs[clientID]++
		r.lastSeq++
		r.addAttempt(clientID, r.clientSeqs[clientID], knownSeq, newAck(r.lastSeq))
	}
}

func TestOnlyAPastClientWithKnownSeqHasATrimmedWindow(t *testing.T) {
	type step func(*appendRecord)
	addEdits := func(clientID string, count int, knownSeq uint64) step {
		return func(r *appendRecord) { r.addEdits(clientID, count, knownSeq) }
	}
	growWindows := func(count int, knownSeq uint64) step {
		return func(r *appendRecord) {
			for remaining := count; remaining > 0; remaining -= 252 {
				r.addEdits(fmt.Sprint("other", r.lastSeq), 4+min(remaining, 252), knownSeq)
			}
		}
	}
	refuseRetry := func(clientSeq uint64) step {
		return func(r *appendRecord) {
			r.addAttempt("w", clientSeq, 1, newRefusal("already_applied", 0, r.clientSeqs["w"]+1))
		}
	}
	acknowledgeRetry := func(r *appendRecord) { r.addAttempt("w", 1, 1, newAck(1)) }
	edits, growth, refusal := addEdits("w", 5, 1), growWindows(32_768, 1), refuseRetry(1)
	for name, test := range map[string]struct {
		isJustified bool
		steps       []step
	}{
		"past client":                 {true, []step{edits, growth, refusal}},
		"returned client":             {true, []step{edits, growth, addEdits("w", 1, 0), refusal}},
		"trimmed window grows again":  {true, []step{addEdits("v", 256, 1), growth, edits, addEdits("v", 1, 1), growWindows(32_767, 1), refusal}},
		"one of the last 4 edits":     {false, []step{edits, growth, refuseRetry(2)}},
		"receipt that the trim kept":  {false, []step{edits, growth, edits, refuseRetry(2)}},
		"no known_seq":                {false, []step{addEdits("w", 5, 0), growth, refusal}},
		"one edit without known_seq":  {false, []step{edits, addEdits("w", 1, 0), edits, growth, refusal}},
		"known_seq only in a retry":   {false, []step{addEdits("w", 1, 0), acknowledgeRetry, edits, growth, refusal}},
		"too little growth":           {false, []step{edits, growWindows(32_767, 1), refusal}},
		"edits of a full window":      {false, []step{edits, addEdits("v", 40_000, 1), refusal}},
		"others without known_seq":    {false, []step{edits, growWindows(32_768, 0), refusal}},
		"growth before the last edit": {false, []step{edits, growWindows(20_000, 1), edits, growWindows(20_000, 1), refusal}},
		"growth after the refusal":    {false, []step{edits, refusal, growth}},
	} {
		t.Run(name, func(t *testing.T) {
			r := &appendRecord{clientSeqs: map[string]uint64{}}
			for _, runStep := range test.steps {
				runStep(r)
			}
			violations := VerifyRecord(r.events, Timeouts{Recovery: time.Second, Response: time.Second}).Violations
			require.Equal(t, test.isJustified, !slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == "API already_applied" }))
		})
	}
}
