package fabric_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

// startClaimedCluster returns a cluster in which alice has claimed a client ID after sharedCount edits without a subject.
func startClaimedCluster(t *testing.T, sharedCount uint64) *cluster {
	c := startCluster(t)
	for clientSeq := range sharedCount {
		c.appendEdits(0, clientSeq+1, "+1")
	}
	require.Nil(t, c.appendAsSubject("alice", "writer", sharedCount+1).Error)
	return c
}

func newOldestAppend(firstClientSeq uint64, data ...string) *wire.Append {
	edits := newAppend(firstClientSeq, data...)
	edits.IsFirstUnacknowledged = true
	return edits
}

func TestEditsOfASubjectAreNotTakenForEditsWithoutOne(t *testing.T) {
	t.Parallel()
	for _, sharedCount := range []uint64{1, 2, 300} {
		// A library omits known_seq if the application has chosen the client ID.
		for _, knownSeq := range []*uint64{nil, new(uint64(0))} {
			c := startClaimedCluster(t, sharedCount)
			overtaking := newAppend(2, "+1")
			overtaking.KnownSeq = knownSeq
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, c.appendInSession(c.openSubjectSession("bob"), overtaking).Error.GetCode())
			for range 2 {
				edits := newOldestAppend(1, "+1", "+1", "bob")
				edits.KnownSeq = knownSeq
				expected := []uint64{sharedCount + 2, sharedCount + 3, sharedCount + 4}
				require.Equal(t, expected, listAckedSeqs(t, c.appendInSession(c.openSubjectSession("bob"), edits)))
			}
			require.Equal(t, sharedCount+4, c.readSeq())
		}
	}
}

// The first release stored no subject, and its libraries send neither known_seq nor is_first_unacknowledged.
func TestFirstEditThatMayRepeatOneOfTheFirstReleaseHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for _, sharedCount := range []uint64{1, 300} {
		c := startClaimedCluster(t, sharedCount)
		response := c.appendInSession(c.openSubjectSession("bob"), newAppend(1, "+1"))
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED, response.Error.GetCode())
		require.Empty(t, response.Acks)
		require.Equal(t, sharedCount+1, c.readSeq())
	}
}

func TestSubjectWithAnAckContinuesTheSharedEdits(t *testing.T) {
	t.Parallel()
	c := startClaimedCluster(t, 2)
	for _, siteIndex := range []int{5, 0} {
		c.moveDocument(siteIndex)
		session := c.openSubjectSession("bob")
		require.Equal(t, []uint64{2, 4}, listAckedSeqs(t, c.appendInSession(session, newOldestAppend(2, "+1", "c"))))
		require.Equal(t, []uint64{4, 5}, listAckedSeqs(t, c.appendInSession(session, newAppend(3, "c", "d"))))
	}
	require.Equal(t, []string{"+1", "+1", "", "c", "d"}, c.readEdits(0, 0))
}

func TestOldEditOfAnAliasDoesNotGetTheAckOfASharedEdit(t *testing.T) {
	t.Parallel()
	c := startClaimedCluster(t, 2)
	session := c.openSubjectSession("bob")
	require.Nil(t, c.appendInSession(session, newOldestAppend(1, "+1", "+1")).Error)
	require.Nil(t, c.appendInSession(session, newOldestAppend(3, make([]string, 200)...)).Error)
	require.Nil(t, c.appendInSession(session, newOldestAppend(203, make([]string, 200)...)).Error)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, c.appendInSession(session, newOldestAppend(2, "+1")).Error.GetCode())
}
