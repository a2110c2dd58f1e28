package fabric_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

// Disk format 3 did not record which edits of a client_id preceded its subject.
func TestEditWithoutSubjectIsNotAppliedAgainAfterAClaimInDiskFormat3(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	require.Nil(t, c.appendAsSubject("alice", "writer", 2).Error)
	backup := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{}}}})
	backup.Clients[0].SharedClientSeq = nil
	c = startCluster(t)
	c.restoreParts(&wire.DocumentPart{Clients: backup.Clients, Edits: backup.Page.Edits})

	for _, siteIndex := range []int{0, 5} {
		c.moveDocument(siteIndex)
		response := c.appendInSession(c.openSubjectSession(""), newOldestAppend(1, "a"))
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED, response.Error.GetCode())
		require.EqualValues(t, 2, c.readSeq())
	}
	require.Equal(t, []uint64{3}, listAckedSeqs(t, c.appendInSession(c.openSubjectSession(""), newOldestAppend(1, "other bytes"))))
	require.Equal(t, []uint64{4}, listAckedSeqs(t, c.appendInSession(c.openSubjectSession("bob"), newOldestAppend(1, "a"))))
	require.EqualValues(t, 5, c.appendAsSubject("alice", "writer", 3).Acks[0].FirstSeq)
}

func TestClientIDThatAlwaysHadASubjectRefusesNoSession(t *testing.T) {
	c := newCluster(t)
	for clientSeq := range uint64(2) {
		require.Nil(t, c.appendAsSubject("mallory", "writer", clientSeq+1).Error)
	}
	c.moveDocument(5)
	require.Equal(t, []uint64{3}, listAckedSeqs(t, c.appendInSession(c.openSubjectSession(""), newOldestAppend(1, ""))))
}
