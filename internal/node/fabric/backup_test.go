package fabric_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

// pagedClientCount windows with a long client ID need several responses.
const pagedClientCount = 7000

func makeLongClientID(prefix string, index int) string {
	return fmt.Sprint(prefix, strings.Repeat("-", 240), index)
}

func (c *cluster) appendAsLongClientIDs(prefix string, clientCount int) {
	c.appendAsClients(clientCount, func(index int, _ uint64) *wire.Append { return newPlainAppend(makeLongClientID(prefix, index), 1) })
}

func (c *cluster) compactAllEdits() {
	require.Nil(c.t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: c.readSeq()}}}).Error)
}

// requireCopiedWindow repeats an edit that the copy of the document must already have.
func (c *cluster) requireCopiedWindow(clientID string, clientSeq uint64) {
	retry := newPlainAppend(clientID, clientSeq)
	retry.Edits[0] = []byte("other bytes")
	failure := c.Submit(c.Nodes()[0], "copy/"+documentID, newAppendRequest(retry)).Error
	require.Equal(c.t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, failure.GetCode(), clientID)
}

func TestBackupOfManyClientsEndsHoweverOftenSnapshotsAreWritten(t *testing.T) {
	t.Parallel()
	for _, hasMove := range []bool{false, true} {
		c := startCluster(t)
		c.appendEdits(0, 1, "first")
		c.appendAsLongClientIDs("m", pagedClientCount)
		var pageCount uint64
		c.copyDuringActivity(func() {
			if pageCount++; pageCount == 1 {
				// These IDs precede those that the backup has read, and fill more than a response.
				c.appendAsLongClientIDs("a", pagedClientCount/2)
			}
			require.Nil(t, c.submitAppend(0, newPlainAppend("busy", pageCount)).Error)
			if hasMove && pageCount == 2 {
				c.moveDocument(5)
			}
			c.compactAllEdits()
		})
		c.requireCopiedWindow("busy", pageCount)
		for index := 1; index <= pagedClientCount/2; index += 41 {
			c.requireCopiedWindow(makeLongClientID("a", index), 1)
			c.requireCopiedWindow(makeLongClientID("m", 2*index), 1)
		}
	}
}

func TestBackupMissesNoWindowWhenTheOwnerChangesAmongTheChangedOnes(t *testing.T) {
	t.Parallel()
	for _, movePageCount := range []int{2, 3, 4} {
		c := startCluster(t)
		c.appendEdits(0, 1, "first")
		c.appendAsLongClientIDs("m", pagedClientCount)
		pageCount := 0
		c.copyDuringActivity(func() {
			switch pageCount++; pageCount {
			case 1:
				// The changed windows are listed by their last edits, so this client follows a full response.
				require.Nil(t, c.submitAppend(0, newPlainAppend("a", 1)).Error)
				c.compactAllEdits()
				c.appendAsLongClientIDs("b", pagedClientCount)
				require.Nil(t, c.submitAppend(0, newPlainAppend("a", 2)).Error)
			case movePageCount:
				c.moveDocument(5)
			}
		})
		c.requireCopiedWindow("a", 2)
	}
}

func TestBackupHasTheWindowsThatAreRebuiltWhileItRuns(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	windows := &wire.DocumentPart{ExpiredSeq: 2, Snapshot: &wire.Snapshot{Seq: 1}, Edits: []*wire.Edit{{Seq: 2, ClientId: "forgotten", ClientSeq: 1}}}
	for index := range pagedClientCount {
		history := &wire.ClientHistory{ClientId: makeLongClientID("m", index), LastClientSeq: 1, Seqs: []uint64{1}, Hashes: []uint64{1}}
		windows.Clients = append(windows.Clients, history)
	}
	c.restoreParts(windows)
	c.copyDuringActivity(c.compactAllEdits)
	c.requireCopiedWindow("forgotten", 1)
}
