// Package wire holds the messages that nodes exchange and store, generated from proto/.
package wire

import (
	"iter"
	"time"
)

// NewRequestMessage returns the message that carries request to the group of key.
func NewRequestMessage(key string, request *Request) *Message {
	return &Message{Key: key, Body: &Message_Request{Request: request}}
}

// NewResponseMessage returns the reply that carries response.
func NewResponseMessage(response *Response) *Message {
	return &Message{Body: &Message_Response{Response: response}}
}

// NewLookupMessage returns the call that asks a node for its record of key.
func NewLookupMessage(key string, searchNeighbours bool) *Message {
	return &Message{Key: key, Body: &Message_Lookup{Lookup: &Lookup{SearchNeighbours: searchNeighbours, NeedsAdjacentShards: searchNeighbours}}}
}

// NewLocateRequest returns the request for a group's confirmed location.
func NewLocateRequest() *Request { return &Request{Operation: &Request_Locate{Locate: &Locate{}}} }

// GetElapsed returns ElapsedMs as a duration.
func (r *Request) GetElapsed() time.Duration { return time.Duration(r.ElapsedMs) * time.Millisecond }

// SetElapsed sets ElapsedMs. It rounds down, so that the request expires at its sender first.
func (r *Request) SetElapsed(elapsed time.Duration) { r.ElapsedMs = uint32(elapsed.Milliseconds()) }

// CreatesDocument reports whether the request's operation creates a missing document.
func (r *Request) CreatesDocument() bool {
	if edits := r.GetAppend(); edits != nil {
		return !edits.RequiresDocument
	}
	return r.GetCreate() != nil || r.GetRestore() != nil && !r.GetRestore().IsQuery || r.GetRead().GetCreate()
}

// IsLastPart reports whether r, which may be nil, finishes its restore.
func (r *Restore) IsLastPart() bool { return r != nil && r.PartIndex+1 == r.PartCount }

// IsUnfinishedCopy reports whether r, which may be nil, is a part before the last of a copy that can be replaced.
func (r *Restore) IsUnfinishedCopy() bool { return r.GetSource() != nil && !r.IsLastPart() }

// ListEntries yields the page's snapshot, as an edit without a client, and then its edits.
func (p *Page) ListEntries() iter.Seq[*Edit] {
	return func(yield func(*Edit) bool) {
		if p.Snapshot != nil && !yield(&Edit{Seq: p.Snapshot.Seq, Data: p.Snapshot.Data}) {
			return
		}
		for _, edit := range p.Edits {
			if !yield(edit) {
				return
			}
		}
	}
}

// CopyHeader returns a page of the same document state that holds only edits.
func (p *Page) CopyHeader(edits []*Edit) *Page {
	return &Page{
		Seq: p.Seq, Epoch: p.Epoch, Owner: p.Owner, HistoryId: p.HistoryId, InvalidSeq: p.InvalidSeq, Generation: p.Generation, Flags: p.Flags,
		Residency: p.Residency, Edits: edits,
	}
}

// CopyWithData returns the edit with other data.
func (e *Edit) CopyWithData(data []byte) *Edit {
	return &Edit{Seq: e.Seq, ClientId: e.ClientId, ClientSeq: e.ClientSeq, Subject: e.Subject, TimeMs: e.TimeMs, Data: data}
}

// CopyWithPairs returns a shallow copy of the chunk that has pairs.
func (c *Chunk) CopyWithPairs(pairs []*KeyValue) *Chunk {
	return &Chunk{
		TransferId: c.TransferId, Number: c.Number, Priority: c.Priority, Pairs: pairs, Header: c.Header, SkippedIndex: c.SkippedIndex,
		HistoryId: c.HistoryId, TruncatedIndex: c.TruncatedIndex, SparseIndex: c.SparseIndex, IsLive: c.IsLive, Relay: c.Relay, Source: c.Source,
		StateBytes: c.StateBytes, IsKeepalive: c.IsKeepalive,
	}
}

// SetToken records the client's token in a request that changes a document. issuedAt is as Append.TokenIssuedAt, which an append uses instead.
func (r *Request) SetToken(subject string, issuedAt int64) {
	if issuedAt != 0 && (r.GetSnapshot() != nil || r.GetMove() != nil || r.GetDelete() != nil) {
		r.Token = &TokenIdentity{Subject: subject, IssuedAt: issuedAt}
	}
}
