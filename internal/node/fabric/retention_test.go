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

// expiringClientCount further clients make a document forget a client.
const expiringClientCount = 19000

func (c *cluster) readSeq() uint64 {
	return c.submitRequest(0, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}).Page.Seq
}

// appendAsClients has clientCount new clients append editCount empty edits each, at 500 clients a second.
func (c *cluster) appendAsClients(prefix string, clientCount, editCount int, hasKnownSeq bool) {
	const concurrency = 100
	node := c.Nodes()[0]
	for startedCount, answeredCount := 0, 0; startedCount < clientCount; {
		knownSeq := new(c.readSeq())
		if !hasKnownSeq {
			knownSeq = nil
		}
		node.Do(func() {
			for range concurrency {
				startedCount++
				edits := &wire.Append{ClientId: fmt.Sprint(prefix, startedCount), FirstClientSeq: 1, Edits: make([][]byte, editCount), KnownSeq: knownSeq}
				getFabric(node).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: edits}}, func(response *wire.Response) {
					require.Nil(c.t, response.Error)
					answeredCount++
				})
			}
		})
		require.True(c.t, c.RunUntil(time.Minute, func() bool { return answeredCount == startedCount }))
		c.RunFor(200 * time.Millisecond)
	}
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

func TestExpiredClientsEditIsNeverAppliedTwice(t *testing.T) {
	const expired, gap = wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_GAP
	c := newSizedCluster(t, 4, 3)
	c.requireSeq(1, newAppend(1, "without known_seq"))
	c.requireSeq(2, newKnowingAppend("idle", 1, 1))
	c.requireSeq(3, newKnowingAppend("unopened", 1, 0))
	c.requireSeq(4, newKnowingAppend("unopened", 2, 3))
	impostor := newKnowingAppend("taken", 1, 4)
	impostor.Subject = "mallory"
	c.requireSeq(5, impostor)
	aliased := &wire.Append{ClientId: "taken", Subject: "alice", AllowsAlias: true, FirstClientSeq: 1, Edits: [][]byte{nil}}
	c.requireSeq(6, aliased)
	c.appendAsClients("other", 30000, 1, true)
	windowCount, _ := c.measureStoredWindows()
	require.Less(t, windowCount, 22000)

	c.moveDocument(3)
	c.requireCode(expired, newKnowingAppend("idle", 1, 1))
	c.requireCode(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, newKnowingAppend("idle", 1, 0))
	c.requireCode(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, newKnowingAppend("idle", 1, 1<<40))
	c.requireSeq(1, newAppend(1, "without known_seq"))
	c.requireSeq(3, newKnowingAppend("unopened", 1, c.readSeq()))
	c.requireSeq(6, aliased)
	c.requireCode(gap, newKnowingAppend("unopened", 4, 1))
	c.requireSeq(c.readSeq()+1, newKnowingAppend("unopened", 3, 1))

	c.copyThroughBackup()
	submitToCopy := func(edits *wire.Append) *wire.Response {
		return c.Submit(c.Nodes()[0], "copy/"+documentID, &wire.Request{Operation: &wire.Request_Append{Append: edits}})
	}
	require.Equal(t, expired, submitToCopy(newKnowingAppend("idle", 1, 1)).Error.GetCode())
	require.EqualValues(t, 3, submitToCopy(newKnowingAppend("unopened", 1, 0)).Acks[0].FirstSeq)

	seq := c.readSeq()
	overtaking := newKnowingAppend("idle", 3, seq)
	overtaking.IsFirstUnacknowledged = false
	c.requireCode(gap, overtaking)
	c.requireSeq(seq+1, newKnowingAppend("idle", 2, seq))
	c.requireSeq(seq+2, overtaking)
	c.moveDocument(0)
	c.requireSeq(seq+1, newKnowingAppend("idle", 2, seq))
	c.requireCode(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, newKnowingAppend("idle", 1, 1))
}

func TestAnonymousAppendNeedsNoKnownSeq(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "first")
	// The gateway first has no seq, and then one that has expired.
	for _, prefix := range []string{"a", "b"} {
		c.appendAsClients(prefix, expiringClientCount, 1, true)
		c.requireSeq(c.readSeq()+1, &wire.Append{ClientId: prefix, FirstClientSeq: 1, Edits: [][]byte{nil}, IsAnonymous: true})
	}
	c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_EXPIRED, newKnowingAppend("a", 1, 1))
}

func TestWindowsOfPastClientsAreTrimmed(t *testing.T) {
	const runLength = service.ClientWindowSize / 2
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, make([]string, runLength)...)
	expirable := newKnowingAppend("expirable", 1, 1)
	expirable.Edits = make([][]byte, 10)
	c.requireSeq(runLength+1, expirable)
	c.appendEdits(0, runLength+1, make([]string, runLength)...)
	c.appendAsClients("other", 1500, service.ClientWindowSize, false)
	_, windowBytes := c.measureStoredWindows()
	require.Less(t, windowBytes, 1<<20)
	c.requireSeq(runLength+7, newKnowingAppend("expirable", 7, 1))
	c.requireCode(wire.ErrorCode_ERROR_CODE_ALREADY_APPLIED, newKnowingAppend("expirable", 6, 1))

	c.copyThroughBackup()
	for _, id := range []string{documentID, "copy/" + documentID} {
		retry := c.Submit(c.Nodes()[0], id, newAppendRequest(newAppend(1, make([]string, 2*runLength)...)))
		require.Nil(t, retry.Error, "a client without known_seq gets every ack")
		require.Equal(t, []uint64{1, runLength + 11}, []uint64{retry.Acks[0].FirstSeq, retry.Acks[1].FirstSeq})
	}
	c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, newAppend(1, "other bytes"))
	c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, newAppend(2*runLength, "other bytes"))
	c.requireCode(wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, newAppend(1, "other bytes", "other bytes"))
	for _, reuse := range []*wire.Append{
		newAppend(5, "other bytes"),
		newAppend(2*runLength-2, "other bytes", ""),
		newAppend(2*runLength-2, "other bytes", "", "other bytes"),
	} {
		response := c.submitAppend(0, reuse)
		require.NotNil(t, response.Error)
		require.Empty(t, response.Acks, "an edit without a hash is acknowledged only in a verified retry")
	}
	require.Nil(t, c.submitAppend(0, newAppend(2*runLength-2, "", "", "")).Error)
	c.requireSeq(c.readSeq()+1, newAppend(2*runLength+1, ""))
}

func TestPermanentWindowsCountTowardTheSize(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "")
	c.appendAsClients(strings.Repeat("a", 250), 10000, 1, false)
	require.Zero(t, c.submitRequest(0, wire.NewLocateRequest()).Location.SizeBytes)
	c.appendAsClients(strings.Repeat("b", 250), 10000, 1, false)
	require.Greater(t, c.submitRequest(0, wire.NewLocateRequest()).Location.SizeBytes, uint64(1<<20))
}

func TestCrowdThatWritesAtOnceDoesNotExpire(t *testing.T) {
	c := newSizedCluster(t, 3, 3)
	c.appendEdits(0, 1, "first")
	node := c.Nodes()[0]
	for index := range expiringClientCount {
		request := newAppendRequest(newKnowingAppend(fmt.Sprint(index), 1, 1))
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
