package clusterstate

import "github.com/bivane/fabric/internal/format/wire"

// maxSpeculativeCount bounds the entries in an update that the receiver may be unable to verify. In a larger burst the update has
// none, because a part of the burst rarely completes the receiver's table.
const maxSpeculativeCount = 32

// Stream is the exchange of entries on one connection, in both directions.
//
// A frame with messages carries an update if the table has changed. An update holds the recent changes and
// the table's digest, from which the receiver can usually prove that it lacks nothing. Otherwise it merges
// none of them, is behind, and sends a request. The answer ends that after one round trip.
type Stream struct {
	table *Table

	// sentSequence is the table's sequence at the last update, and sentFrameNumber that update's frame.
	sentSequence, sentFrameNumber uint64
	// sharedSequence is the table's sequence when the peer last had the same digest.
	sharedSequence uint64
	// remoteBuckets holds the digests of a request that the next frame answers.
	remoteBuckets []uint64

	// announcedSequence is the peer's highest known sequence, and mergedSequence the highest one up to
	// which this table has the peer's entries.
	announcedSequence, mergedSequence uint64
	// requestFrameNumber is the frame of the last request.
	requestFrameNumber uint64
}

// NewStream returns the stream of a new connection.
func (t *Table) NewStream() *Stream { return &Stream{table: t} }

// IsBehind reports that the peer has announced entries that this node may lack. Its messages must wait.
func (s *Stream) IsBehind() bool { return s.mergedSequence < s.announcedSequence }

// HasUnsentChanges reports whether the peer may lack an entry that it has not been told of.
func (s *Stream) HasUnsentChanges() bool {
	return max(s.sentSequence, s.sharedSequence) < s.table.sequence
}

// NeedsFrame reports whether a request or an answer is due. acknowledgedNumber is the last frame that
// the peer has acknowledged.
func (s *Stream) NeedsFrame(acknowledgedNumber uint64) bool {
	return s.remoteBuckets != nil || s.needsRequest(acknowledgedNumber)
}

// needsRequest is also true after the acknowledgement of a request, if it or its answer was lost.
func (s *Stream) needsRequest(acknowledgedNumber uint64) bool {
	return s.IsBehind() && acknowledgedNumber >= s.requestFrameNumber
}

// BuildUpdate returns what is due in the outgoing frame with frameNumber, and with includesChanges also the
// unsent changes. That is usually nil.
func (s *Stream) BuildUpdate(frameNumber, acknowledgedNumber uint64, includesChanges bool) *wire.ClusterUpdate {
	t, needsRequest := s.table, s.needsRequest(acknowledgedNumber)
	hasEntries := s.remoteBuckets != nil || includesChanges && s.HasUnsentChanges()
	if !hasEntries && !needsRequest && acknowledgedNumber >= s.sentFrameNumber {
		return nil
	}
	update := &wire.ClusterUpdate{}
	if hasEntries {
		update.BaseSequence, update.Entries = s.selectEntries()
		update.DigestHigh, update.DigestLow = t.digest.high, t.digest.low
		s.sentSequence, s.sentFrameNumber, s.remoteBuckets = t.sequence, frameNumber, nil
	}
	// The sequence is repeated until it is acknowledged, so that the receiver asks if its frame was lost.
	update.Sequence = s.sentSequence
	if needsRequest {
		update.BucketDigests, s.requestFrameNumber = t.computeBucketDigests(len(t.rows)/rowsPerBucket+1), frameNumber
	}
	return update
}

// ResendAll makes the next update hold every entry, as if the peer had asked with an empty table.
func (s *Stream) ResendAll() { s.remoteBuckets = []uint64{0} }

func (s *Stream) selectEntries() (baseSequence *uint64, entries []*wire.ClusterEntry) {
	t, knownSequence := s.table, max(s.sentSequence, s.sharedSequence)
	switch unsentCount, recentCount := int(t.sequence-knownSequence), t.countRecentChanges(); {
	case s.remoteBuckets != nil:
		return new(uint64(0)), t.listDifferentBuckets(s.remoteBuckets)
	case (knownSequence == 0 || unsentCount > recentCount) && recentCount > maxSpeculativeCount:
		return nil, nil
	case knownSequence == 0 || unsentCount > recentCount:
		return nil, t.listLastChanges(recentCount, s)
	case s.sharedSequence >= s.sentSequence:
		return new(uint64(0)), t.listLastChanges(unsentCount, s)
	default:
		return new(s.sentSequence), t.listLastChanges(unsentCount, s)
	}
}

// HandleUpdate merges the update of an incoming frame, which may be nil, and notes its request. After an
// error of the table's guard, the peer's messages must not be handled.
func (s *Stream) HandleUpdate(update *wire.ClusterUpdate) error {
	t := s.table
	if len(update.GetBucketDigests()) > 0 {
		s.remoteBuckets = update.BucketDigests
	}
	if update.GetSequence() <= s.mergedSequence {
		return nil
	}
	s.announcedSequence = max(s.announcedSequence, update.Sequence)
	remoteDigest := digest{update.DigestHigh, update.DigestLow}
	isContiguous := update.BaseSequence != nil && *update.BaseSequence <= s.mergedSequence
	// Merging a part would show an entry, such as a removal, without the older ones that it depends on.
	if !isContiguous && (remoteDigest == digest{} || !t.coversDigest(remoteDigest, update.Entries)) {
		return nil
	}
	admitted, err := t.admitEntries(update.Entries)
	if err != nil {
		return err
	}
	s.mergedSequence = update.Sequence
	t.mergeFrom(s, admitted)
	if t.digest == remoteDigest {
		s.sharedSequence = t.sequence
	}
	return nil
}
