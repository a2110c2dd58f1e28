package pending

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

// activationDelay lets the appends that the sender of an entry still has in progress go first. A release before them would store their updates twice.
const activationDelay = time.Second

// Residency keeps the entries of a document with a label on the disks of nodes with that label. A node without it has an entry
// only in memory, until one of those has made it durable and taken over its release.
type Residency interface {
	// SatisfiesResidency reports whether this node may store a document with label.
	SatisfiesResidency(label string) bool
	// HasForeignDocument reports whether that may be false for some document.
	HasForeignDocument() bool
	// ForwardUpdates returns nil once Queue.AcceptForwarded of another node has.
	ForwardUpdates(ctx context.Context, group location.Group, updates *wire.ForwardedUpdates) error
}

// NeedsResidency reports whether Entry.Residency must be known.
func (q *Queue) NeedsResidency() bool {
	return q.config.Residency != nil && q.config.Residency.HasForeignDocument()
}

func (q *Queue) isForeign(entry *Entry) bool {
	return q.config.Residency != nil && !q.config.Residency.SatisfiesResidency(entry.Residency)
}

func (q *Queue) forwardEntry(ctx context.Context, ticket *Ticket) error {
	entry := ticket.unwritten
	if ticket.sizeBytes > service.MaxDocumentBytes {
		return fmt.Errorf("no frame between nodes holds %d bytes", ticket.sizeBytes)
	}
	updates := &wire.ForwardedUpdates{Header: disk.Encode(encodeHeader(entry)), Content: slices.Concat(slices.Concat(entry.Accepted, entry.Held)...)}
	group := location.Group{Key: location.DocumentKey(entry.DocumentID), Residency: entry.Residency}
	if err := q.config.Residency.ForwardUpdates(ctx, group, updates); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ticket.isForwarded = true
	return nil
}

// AcceptForwarded adds the entry of another node, and returns nil once that is durable.
func (q *Queue) AcceptForwarded(ctx context.Context, updates *wire.ForwardedUpdates) error {
	entry, err := parseForwarded(updates)
	if err != nil {
		return fmt.Errorf("the updates are malformed: %w", err)
	}
	if q.isForeign(entry) {
		return fmt.Errorf("it lacks the label %q", entry.Residency)
	}
	if failure := q.AdmitWriter(); failure != nil {
		return failure
	}
	ticket := q.Add(entry)
	err = q.Write(ctx, ticket)
	time.AfterFunc(activationDelay, func() { q.Activate(ticket) })
	return err
}

func parseForwarded(updates *wire.ForwardedUpdates) (*Entry, error) {
	header := &wire.PendingUpdates{}
	if err := header.UnmarshalVT(updates.Header); err != nil {
		return nil, err
	}
	if expectedBytes := countContentBytes(header); expectedBytes != len(updates.Content) {
		return nil, fmt.Errorf("their header names %d bytes, and they have %d", expectedBytes, len(updates.Content))
	}
	entry, err := decodeEntry(header, updates.Content)
	for _, data := range slices.Concat(entry.Accepted, entry.Held) {
		if err == nil {
			_, err = yjs.ParseUpdate(data)
		}
	}
	return entry, err
}
