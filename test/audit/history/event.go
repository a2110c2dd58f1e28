// Package history defines the record of what the audit's clients sent and received.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"
)

// Kind is the type of an Event.
type Kind string

// Requests. Each attempt is one event, from before the send to after the response.
const (
	Create   Kind = "create"
	Append   Kind = "append"
	Read     Kind = "read"
	Snapshot Kind = "snapshot"
	Locate   Kind = "locate"
	Move     Kind = "move"
	Delete   Kind = "delete"
	Compact  Kind = "compact"
	Open     Kind = "open"
	YjsSync  Kind = "yjs_sync"
	// ReadVersion is a Read with AtSeq or AtTime.
	ReadVersion Kind = "read_version"
	// Copy creates the document with CopyPrefix from the version AtSeq.
	Copy Kind = "copy"
	// Revoke revokes the tokens of one subject for the document.
	Revoke Kind = "revoke"
)

// Messages of a Subscriber.
const (
	Delivery    Kind = "delivery"
	YjsSend     Kind = "yjs_send"
	YjsDelivery Kind = "yjs_delivery"
	// YjsSaved has the Spans that a Hocuspocus provider shows as saved, by "synced" or by a count of 0.
	YjsSaved Kind = "yjs_saved"
	// Broadcast is a sent message with Digest. In a BroadcastDelivery, ClientID and Subject name the sender if the protocol does.
	Broadcast         Kind = "broadcast"
	BroadcastDelivery Kind = "broadcast_delivery"
	// TokenSession lasts until the node ends a session with HasOldToken, or refuses it.
	TokenSession Kind = "token_session"
	// Presence is a received state of ClientID. Its Digest is empty for a removal.
	Presence Kind = "presence"
	// Attachment lasts from an Open to the end of that session. Its Digest is of the session's presence.
	Attachment Kind = "attachment"
	// Saved is a library's ack of the edit with Digest, which was recorded as an Append without a response. Its Seq may be 0.
	Saved Kind = "saved"
	// Closed is an error that ended an open session.
	Closed Kind = "closed"
	// Drain starts when a subscriber stops editing, and ends when it has caught up or timed out.
	Drain Kind = "drain"
)

// Commands of an operator. Each run is one event for each document.
const (
	Backup  Kind = "backup"
	Restore Kind = "restore"
	// Revival starts when the majority is destroyed and ends just before `bivane revive` runs. Its Seq
	// is the last one that the command reported as kept.
	Revival Kind = "revival"
)

// Events without a document.
const (
	// Member names a node's Site and FailureDomain, its configured ReplicaCount, and the Label of resident documents if it has that.
	Member Kind = "member"
	// Heal is the end of the last fault of a round.
	Heal Kind = "heal"
	// Silence is an interval in which Node did not answer GET /v1/sites promptly.
	Silence Kind = "silence"
	// DiskSearch is a search of a data directory at Site for the content of resident documents.
	DiskSearch Kind = "disk_search"
	// List is a request for a page of the listing, and Poll one for the next page of the change feed.
	List Kind = "list"
	Poll Kind = "poll"
)

// Values of Event.Protocol.
const (
	HTTP       = "http"
	Native     = "native"
	Yjs        = "yjs"
	Hocuspocus = "hocuspocus"
	// The client libraries speak the native protocol, and hide its retries.
	GoLibrary         = "go"
	TypeScriptLibrary = "typescript"
)

// NoResponse is the Error.Code of an attempt whose connection failed or timed out.
const NoResponse = "no_response"

// YjsSuffix ends the ID of each document that holds Yjs updates.
const YjsSuffix = ".yjs"

// ResidentInfix is in the ID of each document that has a residency.
const ResidentInfix = "resident-"

// ResidentMarker is in the content of resident documents, and of no others.
const ResidentMarker = "Qx7KmZ2vRj9TbW4nHc6YpL3sGd8FuA5e"

// Event is one request with its response, or one message. Times are on the recorder's monotonic clock.
type Event struct {
	Kind          Kind          `json:"kind"`
	Start         time.Duration `json:"start"`
	End           time.Duration `json:"end"`
	WallTime      time.Time     `json:"wall_time,omitzero"`
	Protocol      string        `json:"protocol,omitzero"`
	Site          string        `json:"site,omitzero"`
	Node          string        `json:"node,omitzero"`
	FailureDomain string        `json:"failure_domain,omitzero"`
	ReplicaCount  int           `json:"replica_count,omitzero"`
	Subscriber    string        `json:"subscriber,omitzero"`
	// Connection numbers the connections of a subscriber.
	Connection uint64 `json:"connection,omitzero"`
	// HasResidentContent is the result of a DiskSearch.
	HasResidentContent bool `json:"has_resident_content,omitzero"`
	Request
	Response
	// Spans is the decoded content of a Yjs update.
	Spans []Span `json:"spans,omitzero"`
}

// Request is what a client sent.
type Request struct {
	Document    string    `json:"document,omitzero"`
	ClientID    string    `json:"client_id,omitzero"`
	ClientSeq   uint64    `json:"client_seq,omitzero"`
	ExpectedSeq *uint64   `json:"expected_seq,omitzero"`
	SnapshotSeq uint64    `json:"snapshot_seq,omitzero"`
	Digest      string    `json:"digest,omitzero"`
	After       uint64    `json:"after,omitzero"`
	Limit       *uint32   `json:"limit,omitzero"`
	KnownSeq    uint64    `json:"known_seq,omitzero"`
	AtSeq       uint64    `json:"at_seq,omitzero"`
	AtTime      time.Time `json:"at_time,omitzero"`
	TargetSite  string    `json:"target_site,omitzero"`
	AfterID     string    `json:"after_id,omitzero"`
	// Subject is the "sub" of the token of an append or a broadcast.
	Subject string `json:"subject,omitzero"`
	// IsLarge marks an edit above 64 KiB, and after InProgress the edits that wait with it.
	IsLarge bool `json:"is_large,omitzero"`
	// HasOldToken says that the token was issued before the document's Revoke, to the subject of that request.
	HasOldToken bool `json:"has_old_token,omitzero"`
	// Label is the parameter "residency". HasOtherLabel says that the document exists without it.
	Label         string `json:"label,omitzero"`
	HasOtherLabel bool   `json:"has_other_label,omitzero"`
	// HasOtherHistory names a history_id that the document does not have.
	HasOtherHistory bool `json:"has_other_history,omitzero"`
	// IsFenced names a fence_count that the document never has. IsRetry asks to raise it from 0.
	IsFenced bool `json:"is_fenced,omitzero"`
	IsRetry  bool `json:"is_retry,omitzero"`
	// CopyPrefix, if set, selects the copy of Document that was restored with this --add-prefix.
	CopyPrefix string `json:"copy_prefix,omitzero"`
	// IsFinal marks a read that began after every writer had ended.
	IsFinal bool `json:"is_final,omitzero"`
}

// Response is what a client received. Its JSON names are those of the HTTP API.
type Response struct {
	// FirstByteAt is when the HTTP status or the first InProgress arrived, or 0.
	FirstByteAt time.Duration `json:"first_byte_at,omitzero"`

	Error      *Error    `json:"error,omitzero"`
	Created    bool      `json:"created,omitzero"`
	Compacted  bool      `json:"compacted,omitzero"`
	Seq        uint64    `json:"seq,omitzero"`
	Epoch      uint64    `json:"epoch,omitzero"`
	Owner      string    `json:"owner,omitzero"`
	StoredAt   []string  `json:"stored_at,omitzero"`
	Hops       uint32    `json:"hops,omitzero"`
	Redirects  uint32    `json:"redirects,omitzero"`
	Snapshot   *Edit     `json:"snapshot,omitzero"`
	Edits      []Edit    `json:"edits,omitzero"`
	More       bool      `json:"more,omitzero"`
	Replicas   []Replica `json:"replicas,omitzero"`
	Path       []string  `json:"path,omitzero"`
	Reason     string    `json:"reason,omitzero"`
	FenceCount uint64    `json:"fence_count,omitzero"`
	Residency  string    `json:"residency,omitzero"`
	Documents  []Summary `json:"documents,omitzero"`
	Changes    []Summary `json:"changes,omitzero"`
	// Cursor is not recorded.
	Cursor string `json:"cursor,omitzero"`
}

// Summary is one document in a listing or in the change feed.
type Summary struct {
	ID      string `json:"id"`
	Seq     uint64 `json:"seq,omitzero"`
	Deleted bool   `json:"deleted,omitzero"`
}

// Error is a refusal or a connection failure.
type Error struct {
	Code           string `json:"code"`
	Detail         string `json:"detail,omitzero"`
	Status         int    `json:"status,omitzero"`
	Retryable      bool   `json:"retryable,omitzero"`
	RetryAfterMS   uint32 `json:"retry_after_ms,omitzero"`
	HasRetryHeader bool   `json:"has_retry_header,omitzero"`
	Seq            uint64 `json:"seq,omitzero"`
	NextClientSeq  uint64 `json:"next_client_seq,omitzero"`
}

// Edit is an ordered edit or a snapshot. The record has its Digest instead of its Data.
type Edit struct {
	Seq       uint64    `json:"seq"`
	ClientID  string    `json:"client_id,omitzero"`
	ClientSeq uint64    `json:"client_seq,omitzero"`
	Subject   string    `json:"subject,omitzero"`
	Time      time.Time `json:"time,omitzero"`
	Data      []byte    `json:"data,omitzero"`
	Digest    string    `json:"digest"`
}

// Replica is one voter in a location.
type Replica struct {
	Site string `json:"site"`
}

// GetCode returns the error code, or "" after a success.
func (r *Response) GetCode() string {
	if r.Error == nil {
		return ""
	}
	return r.Error.Code
}

// IsDefinite reports whether the request is known to have taken effect, or known not to have.
func (r *Response) IsDefinite() bool { return r.Error == nil || !r.Error.Retryable }

// GetObservedSeq returns the highest seq that the response shows to be committed.
func (r *Response) GetObservedSeq() uint64 {
	if r.Error != nil {
		return r.Error.Seq
	}
	return r.Seq
}

// IsYjsDocument reports whether the document holds Yjs updates.
func IsYjsDocument(documentID string) bool { return strings.HasSuffix(documentID, YjsSuffix) }

// IsResident reports whether the document has a residency.
func IsResident(documentID string) bool { return strings.Contains(documentID, ResidentInfix) }

// IsTokenEnd reports whether code ends an open session whose token has expired or lost its key.
func IsTokenEnd(code string) bool { return code == "token_expired" || code == "token_invalid" }

// ComputeDigest identifies data in the record.
func ComputeDigest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:8])
}

// HasTransfer reports whether the request may continue after its first byte: a read with content, or a large edit after InProgress.
func (e *Event) HasTransfer() bool {
	return (e.Kind == Read || e.Kind == ReadVersion) && (e.Limit == nil || *e.Limit > 0) || e.IsLarge && e.Protocol == Native
}

// GetPageEnd returns the seq up to which the receiver of the event's page has the document.
func (e *Event) GetPageEnd() uint64 {
	switch {
	case len(e.Edits) > 0:
		return e.Edits[len(e.Edits)-1].Seq
	case e.Snapshot != nil:
		return e.Snapshot.Seq
	}
	return e.After
}
