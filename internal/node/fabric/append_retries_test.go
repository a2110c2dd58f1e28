package fabric_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/serving/service"
)

// expiringClientCount further anonymous appends make a document forget one.
const expiringClientCount = 19000

func (c *cluster) readSeq() uint64 {
	return c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}).Page.Seq
}

// appendAsClients submits clientCount appends, at 500 a second.
func (c *cluster) appendAsClients(clientCount int, buildAppend func(index int, knownSeq uint64) *wire.Append) {
	const concurrency = 100
	node := c.Nodes()[0]
	for startedCount, answeredCount := 0, 0; startedCount < clientCount; {
		knownSeq := c.readSeq()
		node.Do(func() {
			for range concurrency {
				startedCount++
				getFabric(node).Service().Submit(documentID, newAppendRequest(buildAppend(startedCount, knownSeq)), func(response *wire.Response) {
					require.Nil(c.t, response.Error)
					answeredCount++
				})
			}
		})
		require.True(c.t, c.RunUntil(time.Minute, func() bool { return answeredCount == startedCount }))
		c.RunFor(200 * time.Millisecond)
	}
}

// appendAsNamedClients has clientCount new clients append editCount empty edits each, with a known_seq.
func (c *cluster) appendAsNamedClients(prefix string, clientCount, editCount int) {
	c.appendAsClients(clientCount, func(index int, knownSeq uint64) *wire.Append {
		return &wire.Append{ClientId: fmt.Sprint(prefix, index), FirstClientSeq: 1, Edits: make([][]byte, editCount), KnownSeq: &knownSeq}
	})
}

func (c *cluster) appendAnonymously(appendCount int) {
	c.appendAsClients(appendCount, func(index int, knownSeq uint64) *wire.Append { return newAnonymousAppend(fmt.Sprint(knownSeq, index)) })
}

func makeRequestClientID(name string) string {
	return service.MakeRequestClientID(fmt.Sprintf("%26s", name))
}

func newAnonymousAppend(name string) *wire.Append {
	return &wire.Append{ClientId: makeRequestClientID(name), FirstClientSeq: 1, Edits: [][]byte{nil}, IsAnonymous: true}
}

func newPlainAppend(clientID string, clientSeq uint64) *wire.Append {
	return &wire.Append{ClientId: clientID, FirstClientSeq: clientSeq, Edits: [][]byte{nil}}
}

func newKnowingAppend(clientID string, clientSeq, knownSeq uint64) *wire.Append {
	return &wire.Append{ClientId: clientID, FirstClientSeq: clientSeq, Edits: [][]byte{nil}, KnownSeq: &knownSeq, IsFirstUnacknowledged: true}
}

func (c *cluster) requireCode(expected wire.ErrorCode, request *wire.Append) {
	c.t.Helper()
	require.Equal(c.t, expected, c.submitAppend(0, request).Error.GetCode())
}

func (c *cluster) requireSeq(expected uint64, request *wire.Append) {
	c.t.Helper()
	response := c.submitAppend(0, request)
	require.Nil(c.t, response.Error)
	require.Equal(c.t, expected, response.Acks[0].FirstSeq)
}

// measureStoredWindows returns the largest number and size of the windows in a replica's store.
func (c *cluster) measureStoredWindows() (maxCount, maxBytes int) {
	for _, holder := range c.listHolders() {
		count, sizeBytes := 0, 0
		holder.Do(func() {
			getFabric(holder).Engine().Load(location.DocumentKey(documentID)).Values().Scan("c", "d", func(_, value []byte) bool {
				count, sizeBytes = count+1, sizeBytes+len(value)
				return true
			})
		})
		maxCount, maxBytes = max(maxCount, count), max(maxBytes, sizeBytes)
	}
	return maxCount, maxBytes
}

func TestNamedClientIsNeverForgotten(t *testing.T) {
	c := newSizedCluster(t, 4, 3)
	c.requireSeq(1, newAppend(1, "without known_seq"))
	c.requireSeq(2, newKnowingAppend("idle", 1, 1))
	owned := newKnowingAppend("owned", 1, 2)
	owned.Subject = "alice"
	c.requireSeq(3, owned)
	aliased := &wire.Append{ClientId: "owned", Subject: "bob", AllowsAlias: true, FirstClientSeq: 1, Edits: [][]byte{nil}, KnownSeq: new(uint64(3))}
	c.requireSeq(4, aliased)
	c.appendAsNamedClients("other", expiringClientCount, 1)
	c.appendAnonymously(expiringClientCount)
	c.moveDocument(3)
	c.copyThroughBackup()

	lastSeq := c.readSeq()
	for _, id := range []string{documentID, "copy/" + documentID} {
		requireSeq := func(expected uint64, edits *wire.Append) {
			t.Helper()
			response := c.Submit(c.Nodes()[0], id, newAppendRequest(edits))
			require.Nil(t, response.Error)
			require.Equal(t, expected, response.Acks[0].FirstSeq)
		}
		requireSeq(2, newPlainAppend("idle", 1))
		for _, knownSeq := range []uint64{0, 1, lastSeq, 1 << 40} {
			requireSeq(2, newKnowingAppend("idle", 1, knownSeq))
		}
		requireSeq(1, newAppend(1, "without known_seq"))
		requireSeq(3, owned)
		requireSeq(4, aliased)
		impostor := newKnowingAppend("owned", 1, lastSeq)
		impostor.Subject = "mallory"
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, c.Submit(c.Nodes()[0], id, newAppendRequest(impostor)).Error.GetCode())
		skipping := newKnowingAppend("new", 2, lastSeq)
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP, c.Submit(c.Nodes()[0], id, newAppendRequest(skipping)).Error.GetCode())

		overHTTP := newKnowingAppend("idle", 2, lastSeq)
		overHTTP.IsFirstUnacknowledged = false
		requireSeq(lastSeq+1, overHTTP)
		requireSeq(lastSeq+2, newKnowingAppend("offline", 1, 1))
	}
}

func TestOnlyAnonymousAppendsExpire(t *testing.T) {
	const expired = wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "first")
	// A client copies an edit of another document, and the gateway's first append has a known_seq of 0.
	copied, early := newKnowingAppend(makeRequestClientID("copied"), 1, 1), newAnonymousAppend("early")
	c.requireSeq(2, copied)
	c.requireSeq(3, early)
	c.appendAnonymously(expiringClientCount / 2)
	late := newAnonymousAppend("late")
	c.requireSeq(c.readSeq()+1, late)
	// The other gateway first has no seq, and then one that has expired.
	for _, name := range []string{"a", "b"} {
		require.Nil(t, c.submitAppend(1, newAnonymousAppend(name)).Error)
		c.appendAnonymously(expiringClientCount)
	}
	require.Nil(t, c.submitAppend(1, newAnonymousAppend("c")).Error)
	windowCount, _ := c.measureStoredWindows()
	require.Less(t, windowCount, 27000)

	c.requireSeq(2, copied)
	c.requireSeq(3, newPlainAppend(early.ClientId, 1))
	c.requireCode(expired, newPlainAppend(late.ClientId, 1))
	c.requireCode(expired, newKnowingAppend(late.ClientId, 1, c.readSeq()))
	c.copyThroughBackup()
	submitToCopy := func(edits *wire.Append) *wire.Response {
		return c.Submit(c.Nodes()[0], "copy/"+documentID, newAppendRequest(edits))
	}
	require.Equal(t, expired, submitToCopy(newPlainAppend(late.ClientId, 1)).Error.GetCode())
	require.EqualValues(t, 2, submitToCopy(copied).Acks[0].FirstSeq)
	require.Nil(t, submitToCopy(newAnonymousAppend("d")).Error)
}

func TestTrimmedWindowAcknowledgesOnlyComparedBytes(t *testing.T) {
	const runLength = service.ClientWindowSize / 2
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, make([]string, runLength)...)
	expirable := newKnowingAppend("expirable", 1, 1)
	expirable.Edits = make([][]byte, 10)
	c.requireSeq(runLength+1, expirable)
	c.appendEdits(0, runLength+1, make([]string, runLength)...)
	mixedSeq, mixed := c.readSeq()+1, newKnowingAppend("mixed", 2, 1)
	mixed.Edits = make([][]byte, 10)
	c.requireSeq(mixedSeq, newPlainAppend("mixed", 1))
	c.requireSeq(mixedSeq+1, mixed)
	c.appendAsNamedClients("other", 1500, service.ClientWindowSize)
	_, windowBytes := c.measureStoredWindows()
	require.Less(t, windowBytes, 1<<20)
	c.requireSeq(runLength+7, newKnowingAppend("expirable", 7, 1))
	c.requireCode(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, newKnowingAppend("expirable", 6, 1))
	c.requireSeq(mixedSeq, newPlainAppend("mixed", 1))

	c.copyThroughBackup()
	for _, id := range []string{documentID, "copy/" + documentID} {
		submit := func(edits *wire.Append) *wire.Response { return c.Submit(c.Nodes()[0], id, newAppendRequest(edits)) }
		retry := submit(newAppend(1, make([]string, 2*runLength)...))
		require.Nil(t, retry.Error, "a client without known_seq gets every ack")
		require.Equal(t, []uint64{1, runLength + 11}, []uint64{retry.Acks[0].FirstSeq, retry.Acks[1].FirstSeq})
		require.Nil(t, submit(newAppend(5, "", "")).Error, "also if it divides its retry")
		for _, clientSeq := range []uint64{1, 5, 2*runLength - 2, 2 * runLength} {
			response := submit(newAppend(clientSeq, "other bytes", "", ""))
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, response.Error.GetCode())
			require.Empty(t, response.Acks)
		}
	}
	c.requireSeq(c.readSeq()+1, newAppend(2*runLength+1, ""))
}

func TestWindowsDoNotCountTowardTheSizeLimit(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "")
	c.appendAsClients(20000, func(index int, _ uint64) *wire.Append {
		return newPlainAppend(fmt.Sprint(strings.Repeat("a", 250), index), 1)
	})
	require.Zero(t, c.submitRequest(0, wire.NewLocateRequest()).Location.SizeBytes)
}

func TestCrowdThatWritesAtOnceDoesNotExpire(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "first")
	node := c.Nodes()[0]
	for index := range expiringClientCount {
		request := newAppendRequest(newAnonymousAppend(fmt.Sprint(index)))
		node.Do(func() {
			getFabric(node).Service().Submit(documentID, request, func(response *wire.Response) { require.Nil(t, response.Error) })
		})
		if index%1000 == 0 {
			c.RunFor(farRTT)
		}
	}
	c.RunFor(time.Second)
	require.EqualValues(t, 1+expiringClientCount, c.readSeq())
}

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

func createLargeEditAndDigest() (large, digest string) {
	large = strings.Repeat("x", 200_000)
	return large, string(binary.BigEndian.AppendUint64(nil, xxhash.Sum64String(large)))
}

func (c *cluster) compactEdits(t *testing.T, seq uint64) {
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: seq}}}).Error)
}

func TestLargeEditAndItsDigestAreNotRetriesOfEachOther(t *testing.T) {
	large, digest := createLargeEditAndDigest()
	c := newCluster(t)
	c.appendEdits(0, 1, large)
	c.appendEdits(0, 2, digest)
	checkRetries := func() {
		for index, edits := range []struct{ stored, other string }{{large, digest}, {digest, large}} {
			clientSeq := uint64(index + 1)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(0, newAppend(clientSeq, edits.other)).Error.GetCode())
			require.Equal(t, clientSeq, c.appendEdits(0, clientSeq, edits.stored)[0].FirstSeq)
		}
	}
	checkRetries()
	c.compactEdits(t, 2)
	checkRetries()
	c.moveDocument(1)
	checkRetries()
}

func TestRetryMatchesALargeEditWithAReceiptOfDiskFormat3(t *testing.T) {
	large, digest := createLargeEditAndDigest()
	c := restoreEditWithReceipt(t, large, xxhash.Sum64String(digest))
	require.EqualValues(t, 1, c.appendEdits(0, 1, large)[0].FirstSeq)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(0, newAppend(1, digest)).Error.GetCode())
}

func TestLargeEditIsNotARetryOfADigestWithAReceiptOfDiskFormat3(t *testing.T) {
	large, digest := createLargeEditAndDigest()
	c := restoreEditWithReceipt(t, digest, xxhash.Sum64String(digest))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(0, newAppend(1, large)).Error.GetCode())
	require.EqualValues(t, 1, c.appendEdits(0, 1, digest)[0].FirstSeq)
	c.compactEdits(t, 1)
	for _, data := range []string{large, digest} {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, c.submitAppend(0, newAppend(1, data)).Error.GetCode())
	}
}
