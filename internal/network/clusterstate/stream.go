package clusterstate

import "github.com/bivane/fabric/internal/format/wire"

// maxSpeculativeCount bounds the entries in an update that the receiver may be unable to verify.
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

// FillFrame adds what is due to an outgoing frame, and with includesChanges also the unsent changes.
func (s *Stream) FillFrame(frame *wire.Frame, acknowledgedNumber uint64, includesChanges bool) {
	t := s.table
	if s.needsRequest(acknowledgedNumber) {
		frame.BucketDigests, s.requestFrameNumber = t.computeBucketDigests(len(t.rows)/rowsPerBucket+1), frame.Number
	}
	switch {
	case s.remoteBuckets != nil:
		s.attachUpdate(frame, new(uint64(0)), t.listDifferentBuckets(s.remoteBuckets))
		s.remoteBuckets = nil
	case includesChanges && s.HasUnsentChanges():
		s.attachChanges(frame)
	case acknowledgedNumber < s.sentFrameNumber:
		// If the update's frame was lost, this makes the receiver ask.
		frame.ClusterUpdate = &wire.ClusterUpdate{Sequence: s.sentSequence}
	}
}

func (s *Stream) attachChanges(frame *wire.Frame) {
	t, knownSequence := s.table, max(s.sentSequence, s.sharedSequence)
	switch unsentCount, recentCount := int(t.sequence-knownSequence), t.countRecentChanges(); {
	case knownSequence == 0 || unsentCount > recentCount:
		s.attachUpdate(frame, nil, t.listLastChanges(min(recentCount, maxSpeculativeCount), s))
	case s.sharedSequence >= s.sentSequence:
		s.attachUpdate(frame, new(uint64(0)), t.listLastChanges(unsentCount, s))
	default:
		s.attachUpdate(frame, new(s.sentSequence), t.listLastChanges(unsentCount, s))
	}
}

func (s *Stream) attachUpdate(frame *wire.Frame, baseSequence *uint64, entries []*wire.ClusterEntry) {
	t := s.table
	s.sentSequence, s.sentFrameNumber = t.sequence, frame.Number
	frame.ClusterUpdate = &wire.ClusterUpdate{
		Sequence: t.sequence, BaseSequence: baseSequence, DigestHigh: t.digest.high, DigestLow: t.digest.low, Entries: entries,
	}
}

// HandleFrame merges the update of an incoming frame, and notes its request.
func (s *Stream) HandleFrame(frame *wire.Frame) {
	if len(frame.BucketDigests) > 0 {
		s.remoteBuckets = frame.BucketDigests
	}
	t, update := s.table, frame.ClusterUpdate
	if update.GetSequence() <= s.mergedSequence {
		return
	}
	s.announcedSequence = max(s.announcedSequence, update.Sequence)
	remoteDigest := digest{update.DigestHigh, update.DigestLow}
	isContiguous := update.BaseSequence != nil && *update.BaseSequence <= s.mergedSequence
	// Merging a part would show an entry, such as a removal, without the older ones that it depends on.
	if !isContiguous && (remoteDigest == digest{} || !t.coversDigest(remoteDigest, update.Entries)) {
		return
	}
	s.mergedSequence = update.Sequence
	t.mergeFrom(s, update.Entries)
	if t.digest == remoteDigest {
		s.sharedSequence = t.sequence
	}
}
