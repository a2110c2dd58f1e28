// Package protocol holds the messages of the native WebSocket protocol, generated from
// proto/bivane/client/v1, and the error codes and input rules that clients and servers share.
package protocol

import (
	"fmt"
	"math/bits"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// Subprotocol is the WebSocket subprotocol of this version.
const Subprotocol = "bivane.v1"

// Limits of this version. Hello repeats some of them.
const (
	MaxIDBytes             = 256
	MaxEditBytes           = 4 << 20
	MaxMessageBytes        = MaxEditBytes + 4<<10
	MaxDocumentBytes       = 128 << 20
	MaxPresenceBytes       = 16 << 10
	MaxBroadcastBytes      = 64 << 10
	MaxTokenBytes          = 8 << 10
	MaxUnacknowledgedEdits = 256
	MaxListedDocuments     = 1000
	MaxCursorBytes         = 16 << 10
)

// Codes of retryable errors.
const (
	CodeUnavailable     = "unavailable"
	CodeOverloaded      = "overloaded"
	CodeDiskFull        = "disk_full"
	CodeSiteIsolated    = "site_isolated"
	CodeRecoveryBlocked = "recovery_blocked"
	CodeNotInitialized  = "not_initialized"
	CodeShuttingDown    = "shutting_down"
	CodeUploadTimeout   = "upload_timeout"
	CodeInProgress      = "in_progress"
)

// Codes of terminal errors.
const (
	CodeNotFound            = "not_found"
	CodeDeleted             = "deleted"
	CodeClientSeqGap        = "client_seq_gap"
	CodeClientSeqReused     = "client_seq_reused"
	CodeAlreadyApplied      = "already_applied"
	CodeExpectedSeqMismatch = "expected_seq_mismatch"
	CodeSnapshotBeyondEnd   = "snapshot_beyond_end"
	CodeSnapshotIncomplete  = "snapshot_incomplete"
	CodeHistoryChanged      = "history_changed"
	CodeHistoryExpired      = "history_expired"
	CodeAlreadyExists       = "already_exists"
	CodeClientIDTaken       = "client_id_taken"
	CodeClientExpired       = "client_expired"
	CodeMoveRefused         = "move_refused"
	CodeEditTooLarge        = "edit_too_large"
	CodeDocumentTooLarge    = "document_too_large"
	CodePresenceTooLarge    = "presence_too_large"
	CodeMessageTooLarge     = "message_too_large"
	CodeTooManySessions     = "too_many_sessions"
	CodeInvalidRequest      = "invalid_request"
	CodeInvalidDocumentID   = "invalid_document_id"
	CodeInvalidYjsUpdate    = "invalid_yjs_update"
	CodeMissingDependency   = "missing_yjs_dependency"
	CodeYjsIDConflict       = "yjs_id_conflict"
	CodeInvalidClientID     = "invalid_client_id"
	CodeProtocolViolation   = "protocol_violation"
	CodeUnknownEndpoint     = "unknown_endpoint"
	CodeMethodNotAllowed    = "method_not_allowed"
	CodeTokenMissing        = "token_missing"
	CodeTokenInvalid        = "token_invalid"
	CodeTokenExpired        = "token_expired"
	CodeTokenRevoked        = "token_revoked"
	CodeTooManyRevocations  = "too_many_revocations"
	CodePermissionDenied    = "permission_denied"
	CodeOriginForbidden     = "origin_forbidden"
	CodeUpgradePending      = "upgrade_pending"
	CodeInvalidCursor       = "invalid_cursor"

	CodeResidencyConflict      = "residency_conflict"
	CodeResidencyUnsatisfiable = "residency_unsatisfiable"
)

// retryAfterMs holds the suggested delay of each retryable code. It is short where the node has already
// held the request until its timeout.
var retryAfterMs = map[string]uint32{
	CodeUnavailable:     100,
	CodeOverloaded:      250,
	CodeDiskFull:        500,
	CodeSiteIsolated:    1000,
	CodeRecoveryBlocked: 100,
	CodeNotInitialized:  1000,
	CodeShuttingDown:    1000,
	CodeUploadTimeout:   100,
	CodeInProgress:      100,
}

// NewError returns an error with a formatted message. The code decides whether it is retryable.
func NewError(code, format string, arguments ...any) *Error {
	delay, retryable := retryAfterMs[code]
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), Retryable: retryable, RetryAfterMs: delay}
}

// Error implements the error interface.
func (e *Error) Error() string { return e.Code + ": " + e.Message }

// ValidateDocumentID returns nil if documentID is legal.
func ValidateDocumentID(documentID string) *Error {
	if documentID == "." || documentID == ".." {
		return NewError(CodeInvalidDocumentID, "the document ID %q is not allowed, because browsers cannot send it", documentID)
	}
	return validateID(CodeInvalidDocumentID, "document ID", documentID)
}

// ValidatePrefix returns nil if value, which name describes, is empty or could start a document ID.
func ValidatePrefix(name, value string) *Error {
	if value == "" {
		return nil
	}
	return validateID(CodeInvalidRequest, name, value)
}

// ValidateClientID returns nil if clientID is legal.
func ValidateClientID(clientID string) *Error {
	return validateID(CodeInvalidClientID, "client_id", clientID)
}

// ValidateSubject returns nil if subject may be the target of a Revoke.
func ValidateSubject(subject string) *Error {
	return validateID(CodeInvalidRequest, "subject", subject)
}

// ValidateSiteName returns nil if site may be the target of a Move.
func ValidateSiteName(site string) *Error { return validateID(CodeInvalidRequest, "site name", site) }

func validateID(code, name, id string) *Error {
	if len(id) == 0 || len(id) > MaxIDBytes {
		return NewError(code, "the %s has %d bytes; it must have 1 to %d", name, len(id), MaxIDBytes)
	}
	if !utf8.ValidString(id) {
		return NewError(code, "the %s is not valid UTF-8", name)
	}
	return nil
}

// ValidateEdit returns nil if data fits an edit.
func ValidateEdit(data []byte) *Error {
	if len(data) > MaxEditBytes {
		return NewError(CodeEditTooLarge, "the edit has %d bytes; the limit is %d (4 MiB)", len(data), MaxEditBytes)
	}
	return nil
}

// ValidatePresence returns nil if data fits a presence state.
func ValidatePresence(data []byte) *Error {
	if len(data) > MaxPresenceBytes {
		return NewError(CodePresenceTooLarge, "the presence state has %d bytes; the limit is %d (16 KiB)", len(data), MaxPresenceBytes)
	}
	return nil
}

// ValidateTokenSize returns nil if token is short enough to be sent.
func ValidateTokenSize(token string) *Error {
	if len(token) > MaxTokenBytes {
		return NewError(CodeTokenInvalid, "the token has %d bytes; the limit is %d", len(token), MaxTokenBytes)
	}
	return nil
}

// GetEndSeq returns the last seq that a client has once it applies the page, if it had after before.
func (p *Page) GetEndSeq(after uint64) uint64 {
	if len(p.Edits) > 0 {
		return p.Edits[len(p.Edits)-1].Seq
	}
	return max(after, p.Snapshot.GetSeq())
}

// SelectNodeIndex returns the index in Site.Urls of the node that routes a document for its site.
func SelectNodeIndex(documentID string, nodeCount int) int {
	index, _ := bits.Mul64(xxhash.Sum64String("d"+documentID), uint64(nodeCount))
	return int(index)
}

// A generated document ID is its prefix and GeneratedIDBytes letters and digits. The last GeneratedSuffixBytes
// of those select the home shard, and the others are random.
const (
	GeneratedIDBytes     = 26
	GeneratedSuffixBytes = 4
)

// ValidateIDPrefix returns an error unless a generated document ID can start with prefix.
func ValidateIDPrefix(prefix string) *Error {
	if limit := MaxIDBytes - GeneratedIDBytes; len(prefix) > limit {
		return NewError(CodeInvalidDocumentID, "the prefix has %d bytes; the limit is %d", len(prefix), limit)
	}
	return ValidateDocumentID(prefix + "A")
}

// AliasMarker follows the client ID in the ID under which a subject writes if that client ID belongs to another subject.
const AliasMarker = "#subject-"

// ValidateBroadcast returns nil if data fits a broadcast.
func ValidateBroadcast(data []byte) *Error {
	if len(data) > MaxBroadcastBytes {
		return NewError(CodeMessageTooLarge, "the broadcast has %d bytes; the limit is %d (64 KiB)", len(data), MaxBroadcastBytes)
	}
	return nil
}
