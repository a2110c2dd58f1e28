package fabric_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func (c *cluster) openSubjectSession(subject string) *recorder {
	return c.openSession(0, service.OpenOptions{ClientID: "writer", Subject: subject, Editor: true})
}

func TestAppendThatRefusesAliasIsNotAppliedUnderAnotherSubject(t *testing.T) {
	c := newCluster(t)
	newRefusingAppend := func() *wire.Append {
		edits := newAppend(1, "a")
		edits.RefusesAlias = true
		return edits
	}
	for range 2 {
		require.EqualValues(t, 1, c.appendInSession(c.openSubjectSession("alice"), newRefusingAppend()).Acks[0].FirstSeq)
		failure := c.appendInSession(c.openSubjectSession("bob"), newRefusingAppend()).Error
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, failure.GetCode())
	}
	require.EqualValues(t, 1, c.readSeq())
}

func listAckedSeqs(t *testing.T, response *wire.Response) (seqs []uint64) {
	t.Helper()
	require.Nil(t, response.Error)
	for _, ack := range response.Acks {
		for offset := range uint64(ack.Count) {
			seqs = append(seqs, ack.FirstSeq+offset)
		}
	}
	return seqs
}

func TestEditWithoutSubjectIsAppliedOnceAfterASubjectClaimsItsClientID(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	require.Nil(t, c.appendAsSubject("alice", "writer", 3).Error)
	for _, siteIndex := range []int{5, 0} {
		c.moveDocument(siteIndex)
		session := c.openSubjectSession("")
		require.Equal(t, []uint64{1}, listAckedSeqs(t, c.appendInSession(session, newAppend(1, "a"))))
		require.Equal(t, []uint64{2, 4}, listAckedSeqs(t, c.appendInSession(session, newAppend(2, "b", "c"))))
		require.Equal(t, []uint64{1, 2, 4, 5}, listAckedSeqs(t, c.appendInSession(session, newAppend(1, "a", "b", "c", "d"))))
	}
	require.Equal(t, []string{"a", "b", "", "c", "d"}, c.readEdits(0, 0))
}

func TestSubjectThatOnlyChoseAClaimedClientIDStartsAtOne(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b")
	require.Nil(t, c.appendAsSubject("alice", "writer", 3).Error)
	reuse := c.appendInSession(c.openSubjectSession(""), newAppend(1, "x"))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, reuse.Error.GetCode())

	session := c.openSubjectSession("bob")
	for _, overtakingSeq := range []uint64{2, 3} {
		failure := c.appendInSession(session, newAppend(overtakingSeq, "y")).Error
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, failure.GetCode())
	}
	for range 2 {
		require.Equal(t, []uint64{4, 5, 6}, listAckedSeqs(t, c.appendInSession(session, newAppend(1, "x", "b", "z"))))
	}
}

func TestBackupKeepsWhichEditsHadNoSubject(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	require.Nil(t, c.appendAsSubject("alice", "writer", 2).Error)
	c.copyThroughBackup()
	require.Equal(t, []uint64{1}, listAckedSeqs(t, c.Submit(c.Nodes()[0], "copy/"+documentID, newAppendRequest(newAppend(1, "a")))))
}
