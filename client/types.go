package client

import (
	"errors"
	"fmt"

	"github.com/bivane/fabric/client/protocol"
)

type (
	// Page is a gapless run of committed edits. If it has a Snapshot, that replaces all earlier edits.
	Page = protocol.Page
	// Edit is one ordered edit.
	Edit = protocol.Edit
	// Snapshot is the application's replacement for the edits up to its seq.
	Snapshot = protocol.Snapshot
	// Presence is the ephemeral state of another client, or its removal.
	Presence = protocol.Presence
	// Broadcast is a message of another session, which is not stored.
	Broadcast = protocol.Broadcast
	// Location says where a document is.
	Location = protocol.Location
	// Error is a refusal with one of the protocol package's Code constants.
	Error = protocol.Error
)

var (
	// ErrClosed reports the use of a closed Client or Session.
	ErrClosed = errors.New("the client or session is closed")
	// ErrHistoryLost reports that a restore or a revival has replaced the history that the application
	// has seen. The application discards its state and opens the document again.
	ErrHistoryLost = errors.New("the document may lack edits that the client has seen")
	// ErrOutcomeUnknown accompanies a terminal error that follows an attempt without a final answer. That
	// attempt may have taken effect, or may still do so.
	ErrOutcomeUnknown = errors.New("an earlier attempt has no known outcome")
	// ErrQueueFull reports that a session holds 128 MiB of unacknowledged edits.
	ErrQueueFull = errors.New("the session's unacknowledged edits have reached the limit of 128 MiB")
	// ErrCallbackBlocked reports that a call cannot get its answer, because the Client has stopped
	// receiving until a callback returns.
	ErrCallbackBlocked = errors.New("256 MiB of received messages wait for a callback that has not returned")
)

// GetErrorCode returns the code of the Error in err's chain, or "" without one.
func GetErrorCode(err error) string {
	failure, _ := errors.AsType[*Error](err)
	return failure.GetCode()
}

// convertFailure returns a terminal failure as the error that the application gets.
func convertFailure(err error) error {
	if GetErrorCode(err) == protocol.CodeHistoryChanged {
		return fmt.Errorf("%w: %w", ErrHistoryLost, err)
	}
	return err
}

func markOutcomeUnknown(err error) error { return fmt.Errorf("%w; %w", err, ErrOutcomeUnknown) }

// Site lists the nodes of one site.
type Site struct {
	Name, FailureDomain string
	// URLs has the http or https client URL of each node, best in the order of the node names.
	URLs []string
}

// Route describes how a request reached the owner.
type Route struct {
	ForwardCount, LookupHops, RedirectCount uint32
}

func convertRoute(route *protocol.Route) Route {
	return Route{route.GetForwardCount(), route.GetLookupHops(), route.GetRedirectCount()}
}

// Ack confirms that an edit is stored in two failure domains.
type Ack struct {
	// The placement is zero if the first ack was lost and the document has since discarded it, and Seq may be.
	// ClientSeq is the number that Submit has returned.
	ClientSeq, Seq, Epoch uint64
	// HistoryID names the history that Seq belongs to.
	HistoryID uint64
	// Owner is the site that ordered the edit.
	Owner string
	// StoredAt is shared between acks and must not be modified.
	StoredAt []string
	Route
	// Resent is set if the library sent the edit more than once.
	Resent bool
	// EntrySite is the site that the client was connected to.
	EntrySite string
}

// Opened is the state of a document when a session was opened, from a linearizable read.
type Opened struct {
	Seq, Epoch, HistoryID uint64
	Owner, EntrySite      string
	Route
}
