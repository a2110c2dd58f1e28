package check

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	h "github.com/bivane/fabric/test/audit/history"
)

// record names the events of a history, so that a test can change one.
type record map[string]*h.Event

func (r record) verifyEvents() Result {
	return VerifyRecord(slices.Collect(maps.Values(r)), Timeouts{Recovery: 10 * time.Second, Response: 5 * time.Second, Feed: 30 * time.Second})
}

func newAck(seq uint64) h.Response {
	return h.Response{Seq: seq, Epoch: 2, Owner: "a", StoredAt: []string{"a", "b"}}
}

func newPage(edits ...h.Edit) h.Response {
	return h.Response{Seq: edits[len(edits)-1].Seq, Epoch: 2, Owner: "a", Edits: edits}
}

func newRefusal(code string, seq, nextClientSeq uint64) h.Response {
	return h.Response{Error: &h.Error{Code: code, Status: expectedStatuses[code], Seq: seq, NextClientSeq: nextClientSeq}}
}

func newLocation(epoch uint64, owner string) h.Response {
	return h.Response{Epoch: epoch, Owner: owner, Replicas: []h.Replica{{Site: "a"}, {Site: "b"}, {Site: "c"}}}
}

func newInsertion(author, clock uint64) []h.Span {
	span := h.Span{Author: author, Clock: clock, Length: 1}
	span.Digest = h.ComputeDigest(span.GenerateText())
	return []h.Span{span}
}

// buildValidRecord returns a sequential history that exercises every rule but already_applied.
func buildValidRecord() record {
	r, document := record{}, ""
	add := func(name string, kind h.Kind, request h.Request, response h.Response) *h.Event {
		start := time.Duration(2*len(r)+1) * time.Millisecond
		request.Document = document
		r[name] = &h.Event{
			Kind: kind, Protocol: h.HTTP, Node: "a-1", Start: start, End: start + time.Millisecond, Request: request, Response: response,
		}
		return r[name]
	}
	addMessage := func(name string, kind h.Kind, protocol, subscriber string, response h.Response, spans []h.Span) {
		event := add(name, kind, h.Request{}, response)
		event.Protocol, event.Subscriber, event.Spans = protocol, subscriber, spans
	}
	for site, domain := range map[string]string{"a": "A", "a2": "A", "b": "B", "c": "C", "far": "F"} {
		r[site] = &h.Event{Kind: h.Member, Site: site, FailureDomain: domain, ReplicaCount: 3, Request: h.Request{Label: "near"}}
	}
	r["far"].Label = ""

	document = "notes"
	first, second := h.Edit{Seq: 1, ClientID: "w", ClientSeq: 1, Digest: "x"}, h.Edit{Seq: 2, ClientID: "w", ClientSeq: 2, Digest: "y"}
	add("missing", h.Read, h.Request{}, newRefusal("not_found", 0, 0))
	add("create", h.Create, h.Request{}, h.Response{Created: true})
	add("create again", h.Create, h.Request{}, h.Response{})
	addMessage("open", h.Open, h.Native, "viewer", newAck(0), nil)
	add("first", h.Append, h.Request{ClientID: "w", ClientSeq: 1, Digest: "x"}, newAck(1))
	add("retry", h.Append, r["first"].Request, newAck(1))
	add("early read", h.Read, h.Request{}, newPage(first))
	add("heal", h.Heal, h.Request{}, h.Response{})
	add("second", h.Append, h.Request{ClientID: "w", ClientSeq: 2, Digest: "y", ExpectedSeq: new(uint64(1))}, newAck(2))
	add("mismatch", h.Append, h.Request{ClientID: "v", ClientSeq: 1, Digest: "z", ExpectedSeq: new(uint64(1))},
		newRefusal("expected_seq_mismatch", 2, 0))
	add("gap", h.Append, h.Request{ClientID: "w", ClientSeq: 9, Digest: "z"}, newRefusal("client_seq_gap", 0, 3))
	add("reused", h.Append, h.Request{ClientID: "w", ClientSeq: 1, Digest: "z"}, newRefusal("client_seq_reused", 0, 3))
	addMessage("delivery", h.Delivery, h.Native, "viewer", newPage(first, second), nil)
	addMessage("drain", h.Drain, h.Native, "viewer", h.Response{}, nil)
	add("read", h.Read, h.Request{}, newPage(first, second))
	add("continued", h.Read, h.Request{KnownSeq: 1}, newPage(first, second))
	add("backup", h.Backup, h.Request{CopyPrefix: "copy/"}, h.Response{})
	add("restore", h.Restore, h.Request{CopyPrefix: "copy/"}, h.Response{})
	add("copy", h.Read, h.Request{CopyPrefix: "copy/"}, newPage(first, second))
	add("final copy", h.Read, h.Request{CopyPrefix: "copy/", IsFinal: true}, newPage(first, second))
	add("copy retry", h.Append, r["first"].Request, newAck(1)).CopyPrefix = "copy/"
	add("beyond", h.Snapshot, h.Request{SnapshotSeq: 3}, newRefusal("snapshot_beyond_end", 2, 0))
	add("replaced", h.Snapshot, h.Request{SnapshotSeq: 1, Digest: "r"}, h.Response{Seq: 1})
	add("snapshot", h.Snapshot, h.Request{SnapshotSeq: 1, Digest: "s"}, h.Response{Seq: 1})
	add("fenced", h.Snapshot, h.Request{SnapshotSeq: 1, Digest: "f", IsFenced: true}, h.Response{Error: &h.Error{Code: h.NoResponse, Retryable: true}})
	add("locate", h.Locate, h.Request{}, newLocation(2, "a"))
	add("final", h.Read, h.Request{IsFinal: true}, newPage(second)).Snapshot = &h.Edit{Seq: 1, Digest: "s"}
	first.Time, second.Time = time.UnixMilli(10), time.UnixMilli(20)
	add("timed version", h.ReadVersion, h.Request{AtTime: time.UnixMilli(15)}, newPage(first))
	add("version", h.ReadVersion, h.Request{AtSeq: 2, IsFinal: true}, newPage(first, second))
	first.Time, second.Time = time.Time{}, time.Time{}

	for _, subscriber := range []string{"left", "right"} {
		addMessage(subscriber, h.Attachment, h.Native, subscriber, h.Response{}, nil)
		r[subscriber].End = time.Minute
	}
	addMessage("presence", h.Presence, h.Native, "left", h.Response{}, nil)
	r["right"].Digest, r["presence"].ClientID, r["presence"].Digest = "p", "right", "p"

	addMessage("broadcast", h.Broadcast, h.Native, "left", h.Response{}, nil)
	addMessage("received", h.BroadcastDelivery, h.Native, "right", h.Response{}, nil)
	r["broadcast"].Digest, r["received"].Digest, r["received"].ClientID = "b", "b", "left"

	document = "resident-1"
	add("labelled", h.Append, h.Request{ClientID: "w", ClientSeq: 1, Digest: "x", Label: "near"}, newAck(1))
	add("other label", h.Append, h.Request{Digest: "y", Label: "far", HasOtherLabel: true}, newRefusal("residency_conflict", 0, 0))
	add("resident location", h.Locate, h.Request{}, newLocation(2, "a")).Residency = "near"
	add("resident final", h.Read, h.Request{IsFinal: true}, newPage(first))

	document = "revoked"
	add("revoked creation", h.Create, h.Request{}, h.Response{Created: true})
	add("revoke", h.Revoke, h.Request{}, h.Response{})
	addMessage("old session", h.TokenSession, h.Native, "user", h.Response{}, nil)
	r["old session"].HasOldToken = true
	delayEvent(add("old token", h.Read, h.Request{HasOldToken: true}, newRefusal("token_revoked", 0, 0)), time.Minute)
	add("revoked final", h.Read, h.Request{IsFinal: true}, newAck(0))

	document = "moved"
	add("creator", h.Append, h.Request{Digest: "x"}, newAck(1)).Protocol = h.GoLibrary
	add("saved", h.Saved, h.Request{Digest: "x"}, h.Response{})
	add("other history", h.Move, h.Request{TargetSite: "c", HasOtherHistory: true}, newRefusal("history_changed", 0, 0))
	add("unmoved", h.Locate, h.Request{}, newLocation(2, "a"))
	add("first move", h.Move, h.Request{TargetSite: "b"}, newLocation(3, "b"))
	add("refused move", h.Move, h.Request{TargetSite: "c"}, newRefusal("move_refused", 0, 0))
	add("second move", h.Move, h.Request{TargetSite: "a"}, newLocation(4, "a")).Reason = "an operator moved it"
	add("moved final", h.Read, h.Request{IsFinal: true}, newPage(first)).Epoch = 4
	add("moved", h.Locate, h.Request{}, newLocation(5, "a")).Reason = "an operator moved it"

	document = "shared"
	add("owned", h.Append, h.Request{ClientID: "w", ClientSeq: 1, Digest: "x", Subject: "alice"}, newAck(1))
	add("taken", h.Append, h.Request{ClientID: "w", ClientSeq: 2, Digest: "y", Subject: "bob"}, newRefusal("client_id_taken", 0, 0))
	add("shared final", h.Read, h.Request{IsFinal: true}, newPage(first)).Edits[0].Subject = "alice"

	document = "erased"
	add("erased creation", h.Append, r["first"].Request, newAck(1))
	add("delete", h.Delete, h.Request{}, h.Response{})
	add("deleted", h.Read, h.Request{IsFinal: true}, newRefusal("deleted", 0, 0))

	add("deleted version", h.ReadVersion, h.Request{AtSeq: 1}, newRefusal("deleted", 0, 0))
	add("deleted backup", h.Backup, h.Request{CopyPrefix: "copy/"}, h.Response{})
	add("deleted copy", h.Read, h.Request{CopyPrefix: "copy/", IsFinal: true}, newRefusal("deleted", 0, 0))

	document = "revived"
	add("kept", h.Append, r["first"].Request, newAck(1))
	add("lost", h.Append, r["second"].Request, newAck(2))
	add("revival", h.Revival, h.Request{}, h.Response{Seq: 1})
	add("revived final", h.Read, h.Request{IsFinal: true}, newPage(first))

	document = "text.yjs"
	deletion := h.Span{Author: 7, Length: 1, IsDeletion: true}
	addMessage("send", h.YjsSend, h.Yjs, "author", h.Response{}, newInsertion(7, 0))
	addMessage("update", h.YjsDelivery, h.Yjs, "peer", h.Response{}, newInsertion(7, 0))
	addMessage("yjs drain", h.Drain, h.Yjs, "peer", h.Response{}, nil)
	addMessage("sync", h.YjsSync, h.Yjs, "late", h.Response{}, newInsertion(7, 0))
	addMessage("replace", h.YjsSend, h.Yjs, "author", h.Response{}, append(newInsertion(7, 1), deletion))
	addMessage("replacement", h.YjsDelivery, h.Yjs, "late", h.Response{}, r["replace"].Spans)
	addMessage("provider send", h.YjsSend, h.Hocuspocus, "provider", h.Response{}, newInsertion(8, 0))
	addMessage("provider sync", h.YjsSync, h.Hocuspocus, "provider", h.Response{}, slices.Concat(newInsertion(7, 0), r["replace"].Spans))
	addMessage("other sync", h.YjsSync, h.Yjs, "other", h.Response{}, r["provider sync"].Spans)
	addMessage("provider saved", h.YjsSaved, h.Hocuspocus, "provider", h.Response{}, newInsertion(8, 0))
	addMessage("provider drain", h.Drain, h.Hocuspocus, "provider", h.Response{}, nil)
	add("yjs page", h.Read, h.Request{IsFinal: true}, newPage(h.Edit{Seq: 1, ClientID: "gateway", ClientSeq: 1, Digest: "u"}))
	addMessage("yjs final", h.YjsSync, h.HTTP, "final", h.Response{}, slices.Concat(r["provider sync"].Spans, newInsertion(8, 0)))
	r["yjs final"].IsFinal = true

	document = ""
	add("near disk", h.DiskSearch, h.Request{}, h.Response{}).Site = "a"
	add("far disk", h.DiskSearch, h.Request{}, h.Response{}).Site = "far"
	r["near disk"].HasResidentContent = true
	summaries := []h.Summary{
		{ID: "erased", Deleted: true}, {ID: "moved", Seq: 1}, {ID: "notes", Seq: 2}, {ID: "resident-1", Seq: 1},
		{ID: "revived", Seq: 1}, {ID: "revoked"}, {ID: "shared", Seq: 1}, {ID: "text.yjs", Seq: 1},
	}
	add("list", h.List, h.Request{AfterID: "moved", Limit: new(uint32(2))}, h.Response{Documents: slices.Clone(summaries[2:4]), More: true})
	delayEvent(add("poll", h.Poll, h.Request{IsFinal: true}, h.Response{Changes: summaries}), time.Minute)
	delayEvent(add("final list", h.List, h.Request{IsFinal: true}, h.Response{Documents: slices.Clone(summaries[1:])}), time.Minute)
	return r
}

func delayEvent(event *h.Event, delay time.Duration) {
	event.Start, event.End = event.Start+delay, event.End+delay
}

// plantedViolations is keyed by the rule that must report the change, and a description.
var plantedViolations = map[string]func(record){
	"P1 final_read: lost tail":             func(r record) { r["final"].Seq, r["final"].Edits = 1, nil },
	"P1 final_read: unreadable":            func(r record) { delete(r, "final") },
	"P1 stored_at_majority: one domain":    func(r record) { r["first"].StoredAt = []string{"a", "a2"} },
	"P1 saved_edit_is_stored: unsent":      func(r record) { r["saved"].Digest = "z" },
	"P1 saved_edit_is_stored: other seq":   func(r record) { r["saved"].Seq = 2 },
	"P2 one_order: replaced edit":          func(r record) { r["delivery"].Edits[0].Digest = "z" },
	"P2 applied_once: second seq":          func(r record) { r["retry"].Seq = 3 },
	"P2 client_order: skipped client_seq":  func(r record) { r["second"].ClientSeq = 3 },
	"P2 edit_was_sent: unknown edit":       func(r record) { delete(r, "second") },
	"P2 append_real_time: earlier seq":     func(r record) { r["open"].Seq = 1 },
	"P2 linearizable_read: stale":          func(r record) { r["read"].Seq, r["read"].Edits = 1, r["read"].Edits[:1] },
	"P2 linearizable_read: known_seq":      func(r record) { r["continued"].Response = r["early read"].Response },
	"P2 gapless_page: skipped seq":         func(r record) { r["delivery"].Edits = r["delivery"].Edits[1:] },
	"P2 gapless_page: repeated seq":        func(r record) { r["delivery"].After = 1 },
	"P3 one_owner: two owners":             func(r record) { r["second"].Owner = "b" },
	"P3 epoch_fence: read at old owner":    func(r record) { r["read"].Epoch = 1 },
	"P3 epoch_fence: ack from old owner":   func(r record) { r["second"].Epoch = 1 },
	"P3 epoch_order: falling epoch":        func(r record) { r["second"].Epoch = 1 },
	"P4 bounded_hops: four forwards":       func(r record) { r["first"].Hops = 4 },
	"P5 writable: late ack":                func(r record) { r["second"].End += 10 * time.Second },
	"P5 writable: no ack":                  func(r record) { r["second"].Error = &h.Error{Code: h.NoResponse, Retryable: true} },
	"P5 subscription_continues: stalled":   func(r record) { delete(r, "delivery") },
	"P5 subscription_continues: late":      func(r record) { r["delivery"].End += time.Minute; r["drain"].End += time.Minute },
	"I2 replicas: shared domain":           func(r record) { r["locate"].Replicas[1].Site = "a2" },
	"I6 created_once: two creators":        func(r record) { r["create again"].Created, r["create again"].Start = true, 1 },
	"I6 not_found: lost document":          func(r record) { r["final"].Response = newRefusal("not_found", 0, 0) },
	"I6 delete_was_sent: spurious":         func(r record) { r["final"].Response = newRefusal("deleted", 0, 0) },
	"I6 stays_deleted: readable again":     func(r record) { r["deleted"].Response = newAck(0) },
	"I6 creation_was_sent: refused append": func(r record) { r["erased creation"].Response = newRefusal("client_seq_gap", 0, 1) },
	"I11 move_is_final: refused":           func(r record) { r["moved"].Owner = "c" },
	"I11 move_is_final: superseded":        func(r record) { r["moved"].Owner = "b" },
	"API history_changed: ignored":         func(r record) { r["other history"].Response = newLocation(2, "a") },
	"API history_changed: spurious":        func(r record) { r["other history"].HasOtherHistory = false },
	"API fence_count: other history":       func(r record) { r["unmoved"].FenceCount = 1 },
	"API fenced: accepted":                 func(r record) { r["fenced"].Error = nil },
	"API snapshot_was_sent: fenced":        func(r record) { r["final"].Snapshot.Digest = "f" },
	"API subject: dropped":                 func(r record) { r["shared final"].Edits[0].Subject = "" },
	"API client_id_taken: accepted":        func(r record) { r["taken"].Response = newAck(2) },
	"API client_id_taken: own ID":          func(r record) { r["taken"].Subject = "alice" },
	"API expected_seq: ignored":            func(r record) { r["second"].ExpectedSeq = new(uint64(0)) },
	"API refusal_has_no_effect: applied":   func(r record) { r["second"].Response = newRefusal("client_seq_gap", 0, 1) },
	"API expected_seq_mismatch: equal":     func(r record) { r["mismatch"].ExpectedSeq = new(uint64(2)) },
	"API expected_seq_mismatch: retry":     func(r record) { r["mismatch"].Request = r["second"].Request },
	"API client_seq_gap: lost window":      func(r record) { r["gap"].Error.NextClientSeq = 1 },
	"API client_seq_reused: same bytes":    func(r record) { r["reused"].Digest = "x" },
	"API already_applied: within window":   func(r record) { r["retry"].Response = newRefusal("already_applied", 0, 3) },
	"API snapshot_beyond_end: at the end":  func(r record) { r["beyond"].SnapshotSeq = 2 },
	"API snapshot_was_sent: corrupt":       func(r record) { r["final"].Snapshot.Digest = "z" },
	"API snapshot_was_sent: refused":       func(r record) { r["snapshot"].Response = r["beyond"].Response },
	"API snapshot_never_reverts: late":     func(r record) { r["final"].Snapshot.Digest = "r" },
	"API snapshot_is_kept: lost":           func(r record) { r["final"].Response = r["read"].Response },
	"API presence: missing":                func(r record) { delete(r, "presence") },
	"API presence: ended session":          func(r record) { r["right"].Digest, r["presence"].ClientID = "", "viewer" },
	"API limit: exceeded":                  func(r record) { r["read"].Limit = new(uint32(1)) },
	"API more: inexact":                    func(r record) { r["read"].More = true },
	"API no_hang: slow":                    func(r record) { r["read"].End += 5 * time.Second },
	"API no_hang: late first byte":         func(r record) { r["read"].End += 6 * time.Second; r["read"].FirstByteAt = r["read"].End },
	"API no_hang: slow append":             func(r record) { r["gap"].FirstByteAt = r["gap"].End; r["gap"].End += 6 * time.Second },
	"API documented_error: status":         func(r record) { r["gap"].Error.Status = 400 },
	"API documented_error: no retry hint":  func(r record) { r["read"].Error = &h.Error{Code: "unavailable", Status: 503, Retryable: true} },
	"API known_seq: older page":            func(r record) { r["continued"].KnownSeq = 3 },
	"History available: expired":           func(r record) { r["version"].Response = newRefusal("history_expired", 0, 0) },
	"History hidden: after the deletion":   func(r record) { r["deleted version"].Response = r["timed version"].Response },
	"History content: replaced edit":       func(r record) { r["version"].Edits[1].Digest = "z" },
	"History complete: missing edit":       func(r record) { r["version"].Edits = r["version"].Edits[:1] },
	"History time: falls":                  func(r record) { r["version"].Edits[1].Time = time.UnixMilli(5) },
	"History time: changes":                func(r record) { r["version"].Edits[0].Time = time.UnixMilli(11) },
	"History at_time: earlier version":     func(r record) { r["timed version"].AtTime = time.UnixMilli(20) },
	"Backup restored: failed":              func(r record) { r["restore"].Error = &h.Error{Code: h.NoResponse, Retryable: true} },
	"Backup restored: unreadable":          func(r record) { delete(r, "final copy") },
	"Backup complete: lost tail":           func(r record) { r["final copy"].Response = r["early read"].Response },
	"Backup complete: not found":           func(r record) { r["final copy"].Response = newRefusal("not_found", 0, 0) },
	"Backup complete: spurious deletion":   func(r record) { r["final copy"].Response = r["deleted"].Response },
	"Backup complete: lost deletion":       func(r record) { r["deleted copy"].Response = newAck(0) },
	"Backup atomic: partial copy":          func(r record) { r["copy"].Response = r["early read"].Response },
	"Backup content: replaced edit":        func(r record) { r["final copy"].Edits[0].Digest = "z" },
	"Backup applied_once: lost window":     func(r record) { r["copy retry"].Seq = 3 },
	"Revival bounded_loss: old edit":       func(r record) { r["revival"].Start, r["revival"].End = 2*time.Second, 3*time.Second },
	"P1 final_read: kept seq is lost":      func(r record) { r["revival"].Seq = 2 },
	"API no_hang: read without content": func(r record) {
		r["read"].Limit, r["read"].FirstByteAt = new(uint32(0)), r["read"].End
		r["read"].End += 6 * time.Second
	},
	"API transfer_ends: large edit": func(r record) {
		r["gap"].IsLarge, r["gap"].Protocol, r["gap"].FirstByteAt = true, h.Native, r["gap"].End
		r["gap"].End += 11 * time.Second
	},
	"API no_hang: large edit without InProgress": func(r record) { r["gap"].IsLarge, r["gap"].Protocol = true, h.Native; r["gap"].End += 6 * time.Second },
	"API transfer_ends: stalled content":         func(r record) { r["read"].FirstByteAt = r["read"].End; r["read"].End += 11 * time.Second },
	"Residency sites: ack":                       func(r record) { r["labelled"].StoredAt = []string{"a", "far"} },
	"Residency sites: replica":                   func(r record) { r["resident location"].Replicas[2].Site = "far" },
	"Residency sites: owner of a copy": func(r record) {
		r["far copy"] = new(*r["resident final"])
		r["far copy"].CopyPrefix, r["far copy"].Owner = "copy/", "far"
	},
	"Residency kept: dropped":            func(r record) { r["resident location"].Residency = "" },
	"Residency kept: added":              func(r record) { r["locate"].Residency = "near" },
	"Residency conflict: accepted":       func(r record) { r["other label"].Response = newAck(2) },
	"Residency conflict: spurious":       func(r record) { r["other label"].HasOtherLabel = false },
	"Residency disks: other site":        func(r record) { r["far disk"].HasResidentContent = true },
	"Residency disks: found nowhere":     func(r record) { r["near disk"].HasResidentContent = false },
	"Revocation refuses: accepted":       func(r record) { r["old token"].Response = newAck(0) },
	"Revocation ends_sessions: open":     func(r record) { r["old session"].End += 11 * time.Second },
	"Revocation scope: new token":        func(r record) { r["old token"].HasOldToken = false },
	"Revocation scope: not sent":         func(r record) { delete(r, "revoke") },
	"Broadcast was_sent: changed":        func(r record) { r["received"].Digest = "z" },
	"Broadcast was_sent: other subject":  func(r record) { r["received"].Subject = "bob" },
	"Broadcast at_most_once: repeated":   func(r record) { r["repeated"] = r["received"] },
	"Broadcast at_most_once: echo":       func(r record) { r["received"].Subscriber = "left" },
	"Hocuspocus saved: early":            func(r record) { delayEvent(r["other sync"], 3*time.Millisecond+time.Microsecond) },
	"Hocuspocus count_ends: no ack":      func(r record) { delete(r, "provider saved") },
	"Listing complete: omitted":          func(r record) { r["list"].Documents = r["list"].Documents[1:] },
	"Listing complete: no more":          func(r record) { r["list"].More = false },
	"Listing complete: no last page":     func(r record) { delete(r, "final list") },
	"Listing content: unknown ID":        func(r record) { r["list"].Documents[1].ID = "other" },
	"Listing content: order":             func(r record) { slices.Reverse(r["list"].Documents) },
	"Listing content: deleted":           func(r record) { r["final list"].Documents = r["poll"].Changes },
	"Listing content: refused creation":  func(r record) { r["labelled"].HasOtherLabel = true },
	"Feed complete: omitted":             func(r record) { r["poll"].Changes = slices.Delete(r["poll"].Changes, 5, 6) },
	"Feed complete: last edit":           func(r record) { r["poll"].Changes[2].Seq = 1 },
	"Feed complete: deletion":            func(r record) { r["poll"].Changes[0] = h.Summary{ID: "erased", Seq: 1} },
	"Feed complete: no last page":        func(r record) { r["poll"].More = true },
	"Feed content: spurious deletion":    func(r record) { r["poll"].Changes[1].Deleted = true },
	"Feed content: uncommitted seq":      func(r record) { r["poll"].Changes[2].Seq = 3; delayEvent(r["final"], time.Hour) },
	"Yjs gapless: skipped clock":         func(r record) { r["update"].Spans = newInsertion(7, 1) },
	"Yjs content: changed text":          func(r record) { r["update"].Spans[0].Digest = "z" },
	"Yjs content: collected live text":   func(r record) { r["replacement"].Spans[0].Digest = "" },
	"Yjs atomic: only the deletion":      func(r record) { r["replacement"].Spans = r["replace"].Spans[1:] },
	"Yjs atomic: only the insertion":     func(r record) { r["replacement"].Spans = r["replace"].Spans[:1] },
	"Yjs insertions_first: offline edit": func(r record) { r["replace"].Connection, r["replacement"].Subscriber = 1, "new" },
	"Yjs synced: stale":                  func(r record) { r["sync"].Spans = nil },
	"Yjs converges: stalled":             func(r record) { r["yjs drain"].Subscriber = "stalled" },
	"Yjs update_is_stored: dropped":      func(r record) { r["yjs final"].Spans = newInsertion(7, 0) },
}

func TestValidRecordHasNoViolation(t *testing.T) {
	require.Empty(t, buildValidRecord().verifyEvents().Violations)
}

func TestEveryRuleReportsAPlantedViolation(t *testing.T) {
	untestedRules := buildValidRecord().verifyEvents().CheckCounts
	for name, plantViolation := range plantedViolations {
		expectedRule, _, _ := strings.Cut(name, ":")
		delete(untestedRules, expectedRule)
		t.Run(name, func(t *testing.T) {
			r := buildValidRecord()
			plantViolation(r)
			var rules []string
			for _, violation := range r.verifyEvents().Violations {
				rules = append(rules, violation.Rule)
			}
			require.Contains(t, rules, expectedRule)
		})
	}
	require.Empty(t, untestedRules)
}

func TestSlowRequestAtASilentNodeIsNoHang(t *testing.T) {
	r := buildValidRecord()
	r["read"].End += 8 * time.Second
	r["silence"] = &h.Event{Kind: h.Silence, Node: "a-1", Start: time.Second, End: 2 * time.Second}
	require.Empty(t, r.verifyEvents().Violations)
}

func TestSlowReadWithAnEarlyFirstByteIsNoHang(t *testing.T) {
	r := buildValidRecord()
	r["read"].FirstByteAt = r["read"].End
	r["read"].End += 8 * time.Second
	require.Empty(t, r.verifyEvents().Violations)
}

func TestSnapshotWithoutAFinalAnswerMayApplyLater(t *testing.T) {
	r := buildValidRecord()
	r["replaced"].Response = h.Response{Error: &h.Error{Code: h.NoResponse, Retryable: true}}
	r["final"].Snapshot.Digest = "r"
	require.Empty(t, r.verifyEvents().Violations)
}

func TestOnlyAStoredYjsSnapshotMustBeKept(t *testing.T) {
	snapshot, second := &h.Edit{Seq: 1, Digest: "s"}, h.Edit{Seq: 2, ClientID: "gateway", ClientSeq: 2, Digest: "v"}
	for name, test := range map[string]struct {
		kind     h.Kind
		response h.Response
		isStored bool
	}{
		"gateway's merge":  {h.Read, h.Response{Seq: 1, Snapshot: snapshot}, false},
		"page with edits":  {h.Read, h.Response{Seq: 2, Snapshot: snapshot, Edits: []h.Edit{second}}, true},
		"compaction":       {h.Compact, h.Response{Seq: 1, Compacted: true}, true},
		"empty compaction": {h.Compact, h.Response{Seq: 1}, false},
	} {
		r := buildValidRecord()
		earlier := *r["yjs page"]
		earlier.Kind, earlier.Response, earlier.Start, earlier.End = test.kind, test.response, r["replacement"].Start, r["replacement"].End
		r["earlier"] = &earlier
		isReported := slices.ContainsFunc(r.verifyEvents().Violations, func(v Violation) bool { return v.Rule == "API snapshot_is_kept" })
		require.Equal(t, test.isStored, isReported, name)
	}
}
