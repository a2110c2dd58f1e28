package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/serving/service"
)

func newYjsAppend(clientID, data string) *wire.Append {
	return &wire.Append{ClientId: clientID, FirstClientSeq: 1, Edits: [][]byte{[]byte(data)}, Flags: wire.FlagYjs}
}

func (c *cluster) submitSnapshot(snapshot *wire.Snapshot) wire.ErrorCode {
	return c.submitRequest(0, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error.GetCode()
}

// requireContents compares without printing megabytes.
func (c *cluster) requireContents(expected, actual []string) {
	c.t.Helper()
	require.Equal(c.t, len(expected), len(actual))
	for index := range expected {
		require.True(c.t, expected[index] == actual[index], "entry %d differs", index)
	}
}

func (c *cluster) readAllPages() (pages []*wire.Page, contents []string) {
	for after := uint64(0); len(pages) == 0 || after < pages[0].Seq; {
		response := c.submitRead(3, after)
		require.Nil(c.t, response.Error)
		pages, contents = append(pages, response.Page), append(contents, listContents(response.Page)...)
		after = max(after, response.Page.Snapshot.GetSeq()) + uint64(len(response.Page.Edits))
	}
	return pages, contents
}

// startLargeAppend returns while the parts of request are written, with a function that waits for its success.
func (c *cluster) startLargeAppend(request *wire.Append) (wait func()) {
	node, isDone := c.getSiteNodes(3)[0], false
	node.Do(func() {
		getFabric(node).Service().Submit(documentID, &wire.Request{Operation: &wire.Request_Append{Append: request}}, func(response *wire.Response) {
			require.Nil(c.t, response.Error)
			isDone = true
		})
	})
	c.runUntilPartsAreSent()
	return func() { require.True(c.t, c.RunUntil(time.Minute, func() bool { return isDone })) }
}

func TestLargeEditIsDeliveredOnceAndSurvivesASnapshotAndAMove(t *testing.T) {
	for _, mebibytes := range []int{8, 17} {
		t.Run(fmt.Sprint(mebibytes, " MiB"), func(t *testing.T) {
			c, large := newCluster(t), strings.Repeat("0123456", mebibytes<<20/7)
			c.appendEdits(0, 1, "a")
			subscriber := c.openSession(6, service.OpenOptions{})
			require.Equal(t, wire.ErrorCode_ERROR_CODE_EDIT_TOO_LARGE, c.submitAppend(0, newAppend(2, large)).Error.GetCode())
			wait := c.startLargeAppend(newYjsAppend("paste", large))
			c.appendEdits(0, 2, "b")
			wait()
			c.appendEdits(0, 3, "c")
			require.True(t, c.RunUntil(time.Minute, func() bool { return len(subscriber.contents) == 4 }))
			c.requireContents([]string{"a", "b", large, "c"}, subscriber.contents)

			require.Zero(t, c.submitSnapshot(&wire.Snapshot{Seq: 2, Data: []byte("ab")}))
			c.moveDocument(5)
			require.EqualValues(t, 3, c.submitAppend(0, newYjsAppend("paste", large)).Acks[0].FirstSeq)
			require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, c.submitAppend(0, newYjsAppend("paste", large+"x")).Error.GetCode())
			_, contents := c.readAllPages()
			c.requireContents([]string{"ab", large, "c"}, contents)
			require.EqualValues(t, len(large)+3, c.submitRequest(0, wire.NewLocateRequest()).Location.SizeBytes)

			require.Zero(t, c.submitSnapshot(&wire.Snapshot{Seq: 3, Data: []byte("ab")}))
			require.EqualValues(t, 3, c.submitRequest(0, wire.NewLocateRequest()).Location.SizeBytes)
		})
	}
}

func TestLargeEditSurvivesACrashOfItsOwner(t *testing.T) {
	c, large := newCluster(t), string(makeLargeSnapshot(0, 1).Data)
	c.appendEdits(0, 1, "a")
	wait := c.startLargeAppend(newYjsAppend("paste", large))
	for _, node := range c.getSiteNodes(0) {
		node.Crash()
	}
	wait()
	_, contents := c.readAllPages()
	c.requireContents([]string{"a", large}, contents)
}

func TestYjsDocumentRefusesOtherEdits(t *testing.T) {
	c, update := newCluster(t), string(yjstest.EncodeInsertion(1, 0, "a"))
	require.Nil(t, c.submitAppend(0, newYjsAppend("provider", update)).Error)
	c.moveDocument(5)
	c.appendEdits(0, 1, update, "")
	require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_YJS_UPDATE, c.submitAppend(0, newAppend(3, "text")).Error.GetCode())
}

func TestYjsClientDoesNotClaimAnOpaqueDocument(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "opaque")
	require.Nil(t, c.submitAppend(0, newYjsAppend("provider", string(yjstest.EncodeInsertion(1, 0, "a")))).Error)
	c.appendEdits(0, 2, "opaque")
}

func TestCompactionIsRefusedIfItsSourceHasChanged(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	readCompaction := func() *wire.Snapshot {
		page := c.submitRead(3, 0).Page
		return &wire.Snapshot{Seq: 1, Data: []byte("compacted"), Source: &wire.CompactionSource{SnapshotIndex: page.SnapshotIndex, Flags: page.Flags}}
	}
	for _, change := range []func(){
		func() { require.Zero(t, c.submitSnapshot(&wire.Snapshot{Seq: 1, Data: []byte("imported")})) },
		func() { c.openSession(2, service.OpenOptions{Editor: true, KeepsDeleted: true}) },
	} {
		outdated := readCompaction()
		change()
		require.Equal(t, wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, c.submitSnapshot(outdated))
		require.Equal(t, []string{"imported"}, c.readEdits(3, 0))
	}
	current := readCompaction()
	c.moveDocument(5)
	require.Zero(t, c.submitSnapshot(current))
	require.Equal(t, wire.FlagYjs|wire.FlagKeepDeleted, c.submitRead(3, 0).Page.Flags)
}

func TestFullDocumentAcceptsOnlyWhatShrinksIt(t *testing.T) {
	const tooLarge = wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	require.Zero(t, c.submitSnapshot(&wire.Snapshot{Seq: 1, Data: make([]byte, service.MaxDocumentBytes)}))
	insertion := string(yjstest.EncodeInsertion(1, 0, "a"))
	require.Equal(t, tooLarge, c.submitAppend(0, newAppend(2, insertion)).Error.GetCode())

	const rangeCount = service.MaxEditBytes / 3
	deletion := string(yjstest.Encode(0, 1, 1, rangeCount)) + strings.Repeat("\x00\x01", rangeCount)
	c.appendEdits(0, 2, deletion)
	require.Equal(t, tooLarge, c.submitAppend(0, newAppend(3, deletion)).Error.GetCode())

	for seq, expected := range []wire.ErrorCode{tooLarge, tooLarge, 0} {
		replacement := newYjsAppend("replacement", insertion)
		replacement.CompactedSize = &wire.CompactedSize{Seq: uint64(seq), SizeBytes: service.MaxDocumentBytes}
		require.Equal(t, expected, c.submitAppend(0, replacement).Error.GetCode(), "the size was computed at seq %d", seq)
	}
}
