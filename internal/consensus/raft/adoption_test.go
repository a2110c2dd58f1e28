package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

// newFollowerFixture returns a follower whose log has uncommitted entries of terms, from index 2 on.
func newFollowerFixture(terms ...uint64) *fixture {
	f := newFixture()
	message := &wire.RaftMessage{Type: int32(raftpb.MsgApp), From: 3, Term: terms[len(terms)-1], LogTerm: 1, Index: 1}
	for offset, term := range terms {
		message.Entries = append(message.Entries, &wire.Entry{Term: term, Index: uint64(2 + offset)})
	}
	f.Step(message)
	f.finishStep()
	return f
}

// offerLog returns the offer of f to candidate, or nil.
func (f *fixture) offerLog(candidate *fixture) *wire.RaftMessage {
	last := candidate.log.last
	f.OfferLog(&wire.RaftMessage{From: 2, LogTerm: last.Term, Index: last.Index, AppliedIndex: candidate.log.applied.Index})
	for _, offer := range f.finishStep() {
		return &wire.RaftMessage{
			Type: int32(offer.Type), From: 2, Term: offer.Term, LogTerm: offer.LogTerm, Index: offer.Index, Commit: offer.Commit,
			Entries: offer.Entries, LastTerm: offer.Last.Term, LastIndex: offer.Last.Index,
		}
	}
	return nil
}

func TestCandidateAdoptsALogThatIsMoreUpToDate(t *testing.T) {
	for name, test := range map[string]struct {
		own, offered []uint64
		expectedTerm uint64
	}{
		"extension":           {[]uint64{2}, []uint64{2, 2, 3}, 3},
		"conflict":            {[]uint64{2, 2}, []uint64{2, 3, 3}, 4},
		"conflict, and fewer": {[]uint64{2, 2, 2}, []uint64{3}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			candidate, voter := newFollowerFixture(test.own...), newFollowerFixture(test.offered...)
			require.Nil(t, candidate.offerLog(voter))
			candidate.StartPreVote()
			candidate.finishStep()
			candidate.Step(voter.offerLog(candidate))
			require.Empty(t, candidate.outbox.Responses, "no commit may count an adopted entry")
			require.Equal(t, voter.log.unapplied, candidate.log.unapplied)
			require.Equal(t, RoleFollower, candidate.Role())
			require.Equal(t, test.expectedTerm, candidate.state.Term)
		})
	}
}

func TestLateOfferDoesNotReplaceALaterEntry(t *testing.T) {
	offer := newFollowerFixture(2, 2, 2).offerLog(newFollowerFixture(2))
	f := newFollowerFixture(2, 3)
	f.Step(offer)
	require.Equal(t, Position{3, 3}, f.log.last)
}
