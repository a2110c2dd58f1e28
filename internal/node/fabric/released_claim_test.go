package fabric_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

// Disk format 3 did not record which edits of a client_id preceded its subject.
func TestEditWithoutSubjectIsNotAppliedAgainAfterAClaimInDiskFormat3(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a")
	require.Nil(t, c.appendAsSubject("alice", "writer", 2).Error)
	backup := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{}}}})
	backup.Clients[0].SharedClientSeq = 0
	c = startCluster(t)
	c.restoreParts(&wire.DocumentPart{Clients: backup.Clients, Edits: backup.Page.Edits})

	retry := newAppend(1, "a")
	retry.AllowsAlias = true
	var symptom error
	if response := c.submitAppend(0, retry); response.Error == nil && response.Acks[0].FirstSeq != 1 {
		symptom = fmt.Errorf("the retry was applied again, at seq %d", response.Acks[0].FirstSeq)
	}
	knownbug.ExpectFailure(t, symptom)
}
