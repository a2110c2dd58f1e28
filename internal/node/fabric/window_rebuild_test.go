package fabric_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/serving/service"
)

// restoreForgottenClients restores edits as disk format 3 backed them up, when it had forgotten all their clients.
func (c *cluster) restoreForgottenClients(snapshotSeq uint64, edits []*wire.Edit) {
	for index, edit := range edits {
		edit.Seq = snapshotSeq + uint64(index) + 1
	}
	parts := []*wire.DocumentPart{{}}
	if snapshotSeq > 0 {
		parts[0].Snapshot = &wire.Snapshot{Seq: snapshotSeq}
	}
	for chunk := range slices.Chunk(edits, 100) {
		parts = append(parts, &wire.DocumentPart{Edits: chunk})
	}
	parts[0].ExpiredSeq = snapshotSeq + uint64(len(edits))
	c.restoreParts(parts...)
}

func (c *cluster) restoreParts(parts ...*wire.DocumentPart) {
	for index, part := range parts {
		restore := &wire.Restore{RestoreId: 1, PartIndex: uint32(index), PartCount: uint32(len(parts)), Part: part}
		require.Nil(c.t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: restore}}).Error)
	}
}

func TestForgottenWindowsAreRebuiltFromTheLog(t *testing.T) {
	const otherCount = 10000
	for name, startRebuild := range map[string]func(*cluster){
		"by an append": func(*cluster) {},
		"by a snapshot": func(c *cluster) {
			snapshot := &wire.Snapshot{Seq: c.readSeq()}
			require.Nil(c.t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
			c.moveDocument(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSizedCluster(t, 4, 3)
			edits := []*wire.Edit{{ClientId: "idle", ClientSeq: 1}, {ClientId: "owned", ClientSeq: 1, Subject: "alice"}}
			for index := range otherCount {
				// These exceed the bytes of one step.
				edits = append(edits, &wire.Edit{ClientId: fmt.Sprint(index), ClientSeq: 1, Data: make([]byte, 400)})
			}
			c.restoreForgottenClients(0, append(edits, &wire.Edit{ClientId: "idle", ClientSeq: 2}, &wire.Edit{ClientId: "idle", ClientSeq: 3}))
			lastSeq := c.readSeq()
			startRebuild(c)

			c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, newPlainAppend("owned", 1))
			c.requireCode(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, newPlainAppend("idle", 1))
			c.requireSeq(lastSeq-1, newPlainAppend("idle", 2))
			for index := 0; index < otherCount; index += 97 {
				retry := newPlainAppend(fmt.Sprint(index), 1)
				c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, retry)
				retry.Edits[0] = make([]byte, 400)
				c.requireSeq(uint64(index)+3, retry)
			}
			c.requireSeq(lastSeq+1, newPlainAppend("idle", 4))
			c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, newPlainAppend("new", 2))
			c.requireSeq(lastSeq+2, newKnowingAppend("new", 1, 1))
		})
	}
}

func TestClientThatWasForgottenAndCompactedNeedsARecentKnownSeq(t *testing.T) {
	const expired = wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED
	c := newSizedCluster(t, 4, 3)
	c.restoreForgottenClients(10, []*wire.Edit{{ClientId: "logged", ClientSeq: 7}})
	c.requireCode(expired, newKnowingAppend("idle", 1, 9))
	c.requireCode(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, newKnowingAppend("idle", 1, 0))
	c.requireCode(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, newKnowingAppend("idle", 1, 1<<40))
	c.requireCode(expired, newPlainAppend("idle", 2))
	c.requireSeq(11, newKnowingAppend("logged", 7, 1))

	overtaking := newKnowingAppend("idle", 3, 10)
	overtaking.IsFirstUnacknowledged = false
	c.requireCode(expired, overtaking)
	overtaking.AllowsAlias = true
	c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, overtaking)
	c.requireSeq(12, newKnowingAppend("idle", 2, 10))
	c.requireSeq(13, overtaking)
	c.moveDocument(3)
	c.requireSeq(12, newKnowingAppend("idle", 2, 10))
	c.requireCode(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, newKnowingAppend("idle", 1, 1))
	c.requireSeq(14, newPlainAppend("new", 1))
}

func TestResumedWindowStaysWithinSafeIntegers(t *testing.T) {
	const maxSafeInteger = 1<<53 - 1
	c := newSizedCluster(t, 3, 3)
	c.restoreForgottenClients(10, nil)
	for _, clientSeq := range []uint64{maxSafeInteger, math.MaxInt64, math.MaxUint64} {
		c.requireCode(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, newKnowingAppend("idle", clientSeq, 10))
	}
	pair := newKnowingAppend("idle", maxSafeInteger-1, 10)
	pair.Edits = make([][]byte, 2)
	c.requireCode(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, pair)
	c.requireSeq(11, newKnowingAppend("idle", maxSafeInteger-1, 10))
}

func TestReceiptWithoutHashIsNotAcknowledged(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "a", "b", "c", "d")
	backup := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Backup: &wire.Backup{}}}})
	for _, history := range backup.Clients {
		history.Hashes[1] = 0
	}
	c = startCluster(t)
	c.restoreParts(&wire.DocumentPart{Clients: backup.Clients, Edits: backup.Page.Edits})
	response := c.submitAppend(0, newAppend(2, "other bytes", "c", "d"))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, response.Error.GetCode())
	require.Empty(t, response.Acks)
	c.requireSeq(1, newAppend(1, "a"))
	c.requireSeq(3, newAppend(3, "c", "d", "e"))
}

// The snapshot has replaced the edit of a client that disk format 3 forgot, so nothing names that client.
func TestEditThatWasForgottenAndCompactedIsNotAppliedAgain(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.restoreForgottenClients(10, nil)
	var symptom error
	if response := c.submitAppend(0, newPlainAppend("compacted", 1)); response.Error == nil {
		symptom = fmt.Errorf("a retry without known_seq was applied again, at seq %d", response.Acks[0].FirstSeq)
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestAliasOutlivesTheForgottenWindowOfItsClientID(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.restoreForgottenClients(10, []*wire.Edit{{ClientId: service.MakeAlias("taken", "alice"), ClientSeq: 1, Subject: "alice"}})
	retry := newKnowingAppend("taken", 1, 10)
	retry.Subject, retry.AllowsAlias = "alice", true
	c.requireSeq(11, retry)
}

func TestRebuiltWindowKeepsSharedEditsOfAnEarlierStep(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	edits := []*wire.Edit{{ClientId: "writer", ClientSeq: 1, Data: []byte("a")}}
	for index := range uint64(9000) {
		edits = append(edits, &wire.Edit{ClientId: "other", ClientSeq: index + 1})
	}
	c.restoreForgottenClients(0, append(edits, &wire.Edit{ClientId: "writer", ClientSeq: 2, Subject: "alice"}))
	for _, siteIndex := range []int{0, 3} {
		c.moveDocument(siteIndex)
		failure := c.appendInSession(c.openSubjectSession(""), newAppend(1, "a")).Error
		require.Equal(t, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, failure.GetCode())
		require.EqualValues(t, 2, failure.NextClientSeq)
	}
}

func TestOvertakingAppendThatRefusesAliasFindsAGap(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.restoreForgottenClients(10, nil)
	overtaking := newKnowingAppend("new", 2, 10)
	overtaking.IsFirstUnacknowledged, overtaking.RefusesAlias = false, true
	c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, overtaking)
	c.requireSeq(11, newKnowingAppend("new", 1, 10))
	c.requireSeq(12, overtaking)
}

func TestRebuildOfALongLogTakesFewRoundTrips(t *testing.T) {
	const editCount = 600
	for name, getAuthor := range map[string]func(uint64) (string, uint64){
		"one client":   func(index uint64) (string, uint64) { return "first", index + 1 },
		"many clients": func(index uint64) (string, uint64) { return fmt.Sprint(index), 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSizedCluster(t, 3, 3)
			parts, data := []*wire.DocumentPart{{ExpiredSeq: editCount}}, slices.Repeat([]byte("x"), 70<<10)
			for index := range uint64(editCount) {
				edit := &wire.Edit{Seq: index + 1, Data: data}
				edit.ClientId, edit.ClientSeq = getAuthor(index)
				parts = append(parts, &wire.DocumentPart{Edits: []*wire.Edit{edit}})
			}
			c.restoreParts(parts...)
			measureAppend := func(expectedSeq uint64) time.Duration {
				startedAt := c.Now()
				c.requireSeq(expectedSeq, newPlainAppend(fmt.Sprint("new", expectedSeq), 1))
				return c.Now() - startedAt
			}
			rebuildDuration := measureAppend(editCount + 1)
			require.Less(t, rebuildDuration, 300*time.Millisecond+5*measureAppend(editCount+2))
			clientID, clientSeq := getAuthor(0)
			require.NotNil(t, c.submitAppend(0, newPlainAppend(clientID, clientSeq)).Error)
		})
	}
}

func TestBackupKeepsTheSeqUpToWhichClientsAreForgotten(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.restoreForgottenClients(10, nil)
	c.requireSeq(11, newKnowingAppend("recent", 1, 10))
	c.copyThroughBackup()
	submitToCopy := func(edits *wire.Append) *wire.Response {
		return c.Submit(c.Nodes()[0], "copy/"+documentID, newAppendRequest(edits))
	}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED, submitToCopy(newKnowingAppend("idle", 1, 9)).Error.GetCode())
	require.Equal(t, []uint64{11}, listAckedSeqs(t, submitToCopy(newKnowingAppend("recent", 1, 0))))
	require.Equal(t, []uint64{12}, listAckedSeqs(t, submitToCopy(newKnowingAppend("idle", 2, 10))))
}
