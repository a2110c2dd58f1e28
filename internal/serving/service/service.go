// Package service is the boundary between the client protocols and the fabric.
//
// The session package implements Service for the event loop, and the node package wraps that for
// use from any goroutine. In both, callbacks and Listener methods run on the event loop: they must
// not block, call the Service, or modify their arguments, which other sessions share.
package service

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// Limits that every interface enforces.
const (
	MaxEditBytes     = protocol.MaxEditBytes
	MaxDocumentBytes = protocol.MaxDocumentBytes
	MaxPresenceBytes = protocol.MaxPresenceBytes
	// ClientWindowSize is how many of a client's last edits a retry can be acknowledged for.
	ClientWindowSize = protocol.MaxUnacknowledgedEdits
	// RequestTimeout is the time in which a request gets an answer or a retryable error.
	RequestTimeout = timeouts.Request
)

// RangeBytes is the size of the answer to a wire.ReadRange, unless the snapshot ends before.
const RangeBytes = 256 << 10

// Service gives access to every document of the cluster.
type Service interface {
	// Submit runs the operation of request at the document's owner, and calls done exactly once, apart from
	// the interim responses that request accepts. It takes ownership of request. Every read is linearizable.
	Submit(documentID string, request *wire.Request, done func(*wire.Response))
	// Open subscribes listener to a document.
	Open(options OpenOptions, listener Listener) Session
}

// OpenOptions describes a session.
type OpenOptions struct {
	DocumentID string
	// ClientID names the session's presence.
	ClientID string
	// Subject is that of the client's token. It owns the session's presence and edits.
	Subject string
	// Tenant is that of the client's token.
	Tenant admission.Tenant
	// Residency, which may be nil, is wire.Request.Residency for an editor's open and appends.
	Residency *wire.Residency
	// HistoryID is the history that the client has seen, or 0. The session ends with HISTORY_CHANGED,
	// and its appends are refused, once the document has another than this or than it had at the open.
	HistoryID uint64
	// Editor creates the document if needed and pulls it toward this site.
	Editor bool
	// IsBot and IsHidden make an editor's pull yield to that of anybody else who types.
	IsBot, IsHidden bool
	// IsProvisional delays an editor's pull, because its client is about to change its site.
	IsProvisional bool
	// KeepsDeleted makes the document keep deleted Yjs content, from before HandleOpened on.
	KeepsDeleted bool
	// After is the last seq that the client has.
	After uint64
	// SkipHistory starts the subscription at the document's last seq and ignores After.
	SkipHistory bool
	// IgnoresPresence saves the calls to HandlePresence.
	IgnoresPresence bool
	// RouteToken is the token that the client last received, if any. It is untrusted.
	RouteToken []byte
	// SuspectedSite is a site that the client left because it stopped answering, if any.
	SuspectedSite string
	// HasEdits means that an Append follows in the same event.
	HasEdits bool
	// Elapsed is the time since the gateway received the open. It counts toward RequestTimeout.
	Elapsed time.Duration
	// ShareWait is the part of Elapsed in the queue of the tenant's share.
	ShareWait time.Duration
}

// Session is one client's open document.
type Session interface {
	// Append submits edits and calls done exactly once, also after Close. Appends may be pipelined,
	// also before HandleOpened, and apply in order. The caller bounds how many are unfinished.
	// The session sets Subject, AllowsAlias, PersonId and IsBot.
	Append(edits *wire.Append, done func(*wire.Response))
	// RequireHistory makes the owner refuse each later Append unless the document has historyID, which is above 0.
	// For appends it replaces OpenOptions.HistoryID and the history at the open. It also works after Close.
	RequireHistory(historyID uint64)
	// SetPresence replaces the session's ephemeral state. Nil removes it.
	SetPresence(data []byte)
	// Broadcast sends message to the document's other sessions, at most once. It takes ownership of message,
	// and sets ClientId and Subject.
	Broadcast(message *wire.Broadcast)
	// SetHidden replaces OpenOptions.IsHidden.
	SetHidden(isHidden bool)
	// SetClientName identifies the client to placement, if its ClientID changes with each connection.
	SetClientName(name string)
	// Resume continues a subscription that HandlePage paused.
	Resume()
	Close()
}

// Listener receives the events of a Session.
type Listener interface {
	// HandleOpened is called once, before any page, with the result of a linearizable read. The
	// session is current when its pages reach head.Seq. The content of head, if any, follows as a page.
	HandleOpened(head *wire.Page, route RouteStatistics)
	// HandlePage receives the committed edits in order and without a gap, the session's own
	// included. Sessions that are current receive the same pointer. Returning false pauses the
	// subscription after this page, at no cost in memory, until Session.Resume.
	HandlePage(page *wire.Page) bool
	// HandleRouteToken receives a new token when the location record changes.
	HandleRouteToken(token []byte)
	// IsReadyForPresence returns false while earlier output waits. Changes are then merged, at no cost in memory.
	IsReadyForPresence() bool
	// HandlePresence receives changes to the presence of the document's other sessions.
	HandlePresence(changes []*wire.Presence)
	// HandleError reports a failure of the subscription. After a retryable error the session keeps
	// retrying; after any other it receives no more events.
	HandleError(failure *wire.Error)
}

// PresenceRefusalListener is a Listener that can tell its client when SetPresence has had no effect.
type PresenceRefusalListener interface {
	Listener
	HandlePresenceRefusal(failure *protocol.Error)
}

// ReportPresenceRefusal passes failure to listener if that is a PresenceRefusalListener.
func ReportPresenceRefusal(listener Listener, failure *protocol.Error) {
	if recipient, isSupported := listener.(PresenceRefusalListener); isSupported {
		recipient.HandlePresenceRefusal(failure)
	}
}

// BroadcastListener is a Listener that receives the broadcasts of the document's other sessions.
type BroadcastListener interface {
	Listener
	HandleBroadcast(message *wire.Broadcast)
}

// DeliverBroadcast passes message to listener if that is a BroadcastListener.
func DeliverBroadcast(listener Listener, message *wire.Broadcast) {
	if recipient, isSupported := listener.(BroadcastListener); isSupported {
		recipient.HandleBroadcast(message)
	}
}

// BroadcastBurstBytes is the GetBroadcastCost of the broadcasts that a session may send at once.
const BroadcastBurstBytes = 1 << 20

// GetBroadcastCost returns the bytes that message counts toward the limits of broadcasts.
func GetBroadcastCost(message *wire.Broadcast) int { return 1<<10 + len(message.Data) }

// RouteStatistics describes how a request reached the owner.
type RouteStatistics struct {
	ForwardCount, LookupHops, RedirectCount uint32
}
