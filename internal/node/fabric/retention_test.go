package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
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
