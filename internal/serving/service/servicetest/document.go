package servicetest

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// A page ends at whichever limit it reaches first.
const (
	maxPageBytes = 1 << 20
	maxPageEdits = 4096
)

var deletedError = &wire.Error{Code: wire.ErrorCode_ERROR_CODE_DELETED, Message: "the document was deleted"}

type document struct {
	seq, epoch, historyID uint64
	owner                 string
	snapshot              *wire.Snapshot
	edits                 []*wire.Edit
	editBytes             int
	clients               map[string]*clientWindow
	sessions              []*session
	deleted               bool
	flags                 uint32
	snapshotIndex         uint64
	seqBeforeEditors      uint64
}

type clientWindow struct {
	lastClientSeq uint64
	edits         []*wire.Edit
}

func (d *document) newPage() *wire.Page {
	return &wire.Page{Seq: d.seq, Epoch: d.epoch, Owner: d.owner, HistoryId: d.historyID, Flags: d.flags, SnapshotIndex: d.snapshotIndex}
}

func (d *document) appendEdits(request *wire.Append) (acks []*wire.Ack, failure *wire.Error) {
	if request.ClientId == "" || request.FirstClientSeq == 0 {
		return nil, &wire.Error{Code: wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, Message: "client_id and client_seq are required"}
	}
	previousCount := len(d.edits)
	for index, data := range request.Edits {
		edit := &wire.Edit{ClientId: request.ClientId, ClientSeq: request.FirstClientSeq + uint64(index), Data: data, Subject: request.Subject}
		if failure = d.assignSeq(edit, request); failure != nil {
			break
		}
		if last := len(acks) - 1; last >= 0 && acks[last].FirstSeq+uint64(acks[last].Count) == edit.Seq {
			acks[last].Count++
			continue
		}
		acks = append(acks, &wire.Ack{
			FirstSeq: edit.Seq, Count: 1, Epoch: d.epoch, Owner: d.owner, StoredAt: []string{d.owner, ReplicaSite}, HistoryId: d.historyID,
		})
	}
	if len(d.edits) > previousCount {
		page := d.newPage()
		page.Edits = d.edits[previousCount:]
		for _, session := range d.sessions {
			session.deliverPage(page)
		}
	}
	return acks, failure
}

// assignSeq sets edit.Seq, and stores the edit unless it is a retry.
func (d *document) assignSeq(edit *wire.Edit, request *wire.Append) *wire.Error {
	window := d.clients[edit.ClientId]
	if window == nil {
		window = &clientWindow{}
		d.clients[edit.ClientId] = window
	}
	refuse := func(code wire.ErrorCode) *wire.Error {
		message := fmt.Sprintf("client_seq %d is refused: %s", edit.ClientSeq, code)
		return &wire.Error{Code: code, Message: message, Seq: d.seq, NextClientSeq: window.lastClientSeq + 1}
	}
	switch {
	case edit.ClientSeq > window.lastClientSeq+1:
		return refuse(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP)
	case edit.ClientSeq+uint64(len(window.edits)) <= window.lastClientSeq:
		return refuse(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED)
	case edit.ClientSeq <= window.lastClientSeq:
		original := window.edits[edit.ClientSeq-window.edits[0].ClientSeq]
		if !bytes.Equal(original.Data, edit.Data) {
			return refuse(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED)
		}
		edit.Seq = original.Seq
		return nil
	case request.ExpectedSeq != nil && *request.ExpectedSeq != d.seq:
		return refuse(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH)
	case len(edit.Data) > service.MaxEditBytes && request.Flags&wire.FlagYjs == 0:
		return refuse(wire.ErrorCode_ERROR_CODE_EDIT_TOO_LARGE)
	case len(d.snapshot.GetData())+d.editBytes+len(edit.Data) > service.MaxDocumentBytes:
		return refuse(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE)
	}
	d.seq++
	edit.Seq = d.seq
	d.edits = append(d.edits, edit)
	d.editBytes += len(edit.Data)
	window.lastClientSeq++
	window.edits = append(window.edits, edit)
	window.edits = window.edits[max(0, len(window.edits)-service.ClientWindowSize):]
	return nil
}

func (d *document) hasEditor() bool {
	return slices.ContainsFunc(d.sessions, func(s *session) bool { return s.options.Editor })
}

func (d *document) readPage(after uint64, limit *uint32) *wire.Page {
	page, maxEdits := d.newPage(), maxPageEdits
	if d.flags&wire.FlagYjs != 0 {
		if page.HasNoEditor = !d.hasEditor(); !page.HasNoEditor {
			page.SeqBeforeEditors = d.seqBeforeEditors
		}
	}
	if limit != nil {
		maxEdits = min(maxEdits, int(*limit))
	}
	if maxEdits == 0 || after >= d.seq {
		return page
	}
	if after < d.snapshot.GetSeq() {
		page.Snapshot, after = d.snapshot, d.snapshot.Seq
	}
	pageBytes := 0
	for _, edit := range d.edits[after-d.snapshot.GetSeq():] {
		if len(page.Edits) == maxEdits || pageBytes >= maxPageBytes {
			break
		}
		page.Edits = append(page.Edits, edit)
		pageBytes += len(edit.Data)
	}
	return page
}

func (d *document) applySnapshot(snapshot *wire.Snapshot) *wire.Error {
	if snapshot.Seq > d.seq {
		message := fmt.Sprintf("snapshot seq %d is beyond the last seq %d", snapshot.Seq, d.seq)
		return &wire.Error{Code: wire.ErrorCode_ERROR_CODE_SNAPSHOT_BEYOND_END, Message: message, Seq: d.seq}
	}
	if source := snapshot.Source; source != nil && (source.SnapshotIndex != d.snapshotIndex || source.Flags != d.flags) {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "the compaction's source has changed")
	}
	if snapshot.Seq < d.snapshot.GetSeq() {
		return nil
	}
	d.snapshotIndex++
	snapshot.Source = nil
	compactedCount := snapshot.Seq - d.snapshot.GetSeq()
	for _, edit := range d.edits[:compactedCount] {
		d.editBytes -= len(edit.Data)
	}
	d.snapshot, d.edits = snapshot, slices.Clone(d.edits[compactedCount:])
	return nil
}

func (d *document) eraseContent() {
	d.failSessions(deletedError)
	*d = document{deleted: true}
}

func (d *document) failSessions(failure *wire.Error) {
	for _, session := range d.sessions {
		session.listener.HandleError(failure)
		if !failure.IsRetryable() {
			session.document = nil
		}
	}
	if !failure.IsRetryable() {
		d.sessions = nil
	}
}

func (d *document) moveToSite(site string) {
	d.owner = site
	d.epoch++
	for _, session := range d.sessions {
		session.listener.HandleRouteToken([]byte(site))
	}
}

func (d *document) getLocation() *wire.Location {
	configuration := &wire.Configuration{}
	for index, site := range []string{d.owner, ReplicaSite, "frankfurt"} {
		node := &wire.Node{Name: site + "-1", Site: site, FailureDomain: site}
		configuration.Members = append(configuration.Members, &wire.Member{ReplicaId: uint64(index + 1), Node: node})
	}
	return &wire.Location{
		Record:    &wire.Record{Epoch: d.epoch, OwnerId: 1, Configuration: configuration},
		Path:      []string{d.owner},
		Reason:    "created here",
		SizeBytes: uint64(len(d.snapshot.GetData()) + d.editBytes),
	}
}
