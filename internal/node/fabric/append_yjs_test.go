package fabric_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

func (c *cluster) parkUpdate(subject string, update []byte) {
	c.t.Helper()
	response := c.submitAppend(0, service.NewParkingAppend(subject, update, nil))
	require.Nil(c.t, response.Error)
	require.True(c.t, response.IsParked)
}

func TestBackupCarriesParkedUpdatesAndDeletionErasesThem(t *testing.T) {
	c := newCluster(t)
	first, parked := yjstest.EncodeInsertion(1, 0, "a"), yjstest.EncodeInsertion(1, 1, strings.Repeat("b", service.MaxParkedBytes-1000))
	c.parkUpdate("ann", parked)
	c.moveDocument(5)
	c.copyThroughBackup()
	require.Nil(t, c.Submit(c.Nodes()[0], "copy/"+documentID, newAppendRequest(newAppend(1, string(first)))).Error)
	edits := c.Submit(c.Nodes()[0], "copy/"+documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: 1}}}).Page.Edits
	require.Equal(t, "ann", edits[0].Subject)
	require.Equal(t, parked, edits[0].Data)

	const secret = "parked in the original"
	c.parkUpdate("ann", yjstest.EncodeInsertion(2, 1, secret))
	c.RunFor(time.Second)
	hasSecret := func() (isFound bool) {
		for _, node := range c.Nodes() {
			node.Environment().Disk.Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
				isFound = isFound || strings.Contains(string(value), secret)
				return true
			})
		}
		return isFound
	}
	require.True(t, hasSecret())
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	c.RunFor(time.Minute)
	require.False(t, hasSecret())
}

func TestSessionKeepsItsOrderWhileTheOwnerReadsALargeDocument(t *testing.T) {
	const length = 4 << 20
	c := newCluster(t)
	c.appendEdits(0, 1, string(yjstest.EncodeInsertion(1, 0, "x")))
	c.startSnapshots(0, &wire.Snapshot{Seq: 1, Data: yjstest.EncodeInsertion(1, 0, strings.Repeat("x", length))})()
	session := c.openSession(5, service.OpenOptions{Editor: true, After: 1})
	var seqs []uint64
	for offset := range 4 {
		update := yjstest.EncodeInsertion(1, length+offset, "y")
		if offset == 1 {
			update = yjstest.JoinReplacement(update, yjstest.EncodeDeletion(1, 0, 1))
		}
		request := &wire.Append{ClientId: "editor", FirstClientSeq: uint64(offset + 1), Edits: [][]byte{update}, Flags: wire.FlagYjs}
		session.node.Do(func() {
			session.Append(request, func(response *wire.Response) {
				require.Nil(t, response.Error)
				seqs = append(seqs, response.Acks[0].FirstSeq)
			})
		})
	}
	c.RunFor(3 * time.Second)
	require.ElementsMatch(t, []uint64{2, 3, 4, 5}, seqs)
}

// parkingRun hands a document the replacements of one Yjs client in a random order, each for another subject.
type parkingRun struct {
	*cluster
	random *rand.Rand
	// content has the edits up to seq, whose subjects are in seenSubjects.
	content      yjs.Document
	seq          uint64
	seenSubjects []string
}

func TestParkedUpdatesAreReleasedOnceAndInOrderUnderFaults(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const updateCount = 24
			r := &parkingRun{cluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 0))}
			var updates [][]byte
			var subjects []string
			var indexes []int
			for index, clock := 0, 0; index < updateCount; index++ {
				// A large update is released in other log entries than its dependency, so a fault can separate them.
				text := strings.Repeat("x", []int{1, 1, 200_000}[r.random.IntN(3)])
				updates = append(updates, yjstest.JoinReplacement(yjstest.EncodeInsertion(1, clock, text), yjstest.EncodeDeletion(1, clock, 1)))
				subjects, indexes, clock = append(subjects, fmt.Sprint("author", index)), append(indexes, index), clock+len(text)
			}
			r.parkUpdate(subjects[updateCount-1], updates[updateCount-1])
			for block := range slices.Chunk(indexes, 6) {
				r.random.Shuffle(len(block), func(a, b int) { block[a], block[b] = block[b], block[a] })
				for _, index := range block {
					r.submitDuringFault(newAppendRequest(service.NewParkingAppend(subjects[index], updates[index], nil)))
					r.readAndCompact()
				}
			}
			r.RunFor(5 * time.Second)
			r.readAndCompact()
			require.Equal(t, subjects, r.seenSubjects)
		})
	}
}

func (r *parkingRun) drawNode() *world.Node {
	running := slices.DeleteFunc(slices.Clone(r.Nodes()), func(node *world.Node) bool { return !node.IsRunning() })
	return running[r.random.IntN(len(running))]
}

func (r *parkingRun) submitUntilAnswered(request *wire.Request) *wire.Response {
	for range 20 {
		if response := r.Submit(r.drawNode(), documentID, request.CloneVT()); response != nil && !response.Error.IsRetryable() {
			require.Nil(r.t, response.Error)
			return response
		}
	}
	require.FailNow(r.t, "the document stays unavailable")
	return nil
}

// submitDuringFault starts an attempt at the owner, interrupts it at a random time, and repeats it elsewhere.
func (r *parkingRun) submitDuringFault(request *wire.Request) {
	owner := r.FindNode(location.Owner(r.submitUntilAnswered(wire.NewLocateRequest()).Location.Record).Name)
	testbed.ConnectTo(owner).Submit(documentID, request.CloneVT(), func(*wire.Response) {})
	r.RunFor(time.Duration(r.random.Int64N(int64(2 * nearRTT))))
	switch r.random.IntN(4) {
	case 0:
		owner.CutPower()
		defer func() {
			owner.Start()
			r.RunFor(5 * time.Second)
		}()
	case 1:
		defer r.Isolate(owner).Heal()
		r.RunFor(2 * time.Second)
	case 2:
		move := &wire.Move{Site: getSiteName(r.random.IntN(2 * sitesPerArea))}
		testbed.ConnectTo(owner).Submit(documentID, &wire.Request{Operation: &wire.Request_Move{Move: move}}, func(*wire.Response) {})
	}
	r.submitUntilAnswered(request)
}

func (r *parkingRun) readAndCompact() {
	for hasMore := true; hasMore; {
		page := r.submitUntilAnswered(&wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: r.seq}}}).Page
		for _, edit := range page.Edits {
			r.content.Apply(yjs.ParseValidUpdate(edit.Data))
			r.seq, r.seenSubjects = edit.Seq, append(r.seenSubjects, edit.Subject)
		}
		hasMore = r.seq < page.Seq
	}
	if r.random.IntN(4) == 0 {
		r.submitUntilAnswered(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: r.seq, Data: r.content.EncodeDifference(nil)}}})
	}
}

func TestEditOfASnapshotIsRefusedWithThatSnapshot(t *testing.T) {
	const mismatch, tooLarge = wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE
	c := newCluster(t)
	c.appendEdits(0, 1, "a", "b", "c")
	require.Zero(t, c.submitSnapshot(&wire.Snapshot{Seq: 2, Data: []byte("ab")}))
	submitGuarded := func(guard *wire.SnapshotGuard) wire.ErrorCode {
		request := newYjsAppend("snapshot", "added")
		request.SnapshotGuard = guard
		return c.submitAppend(0, request).Error.GetCode()
	}
	require.Equal(t, mismatch, submitGuarded(&wire.SnapshotGuard{Seq: 1}))
	require.Equal(t, mismatch, submitGuarded(&wire.SnapshotGuard{Seq: 3, FenceCount: new(uint64(1))}))
	require.Equal(t, tooLarge, submitGuarded(&wire.SnapshotGuard{Seq: 3, SizeBytes: service.MaxDocumentBytes}))
	require.Equal(t, tooLarge, submitGuarded(&wire.SnapshotGuard{Seq: 2, SizeBytes: service.MaxDocumentBytes - 1, ReplacesNextEdit: true}))
	require.Equal(t, []string{"ab", "c"}, c.readEdits(3, 0))
	require.Zero(t, submitGuarded(&wire.SnapshotGuard{Seq: 3, FenceCount: new(uint64(0)), SizeBytes: service.MaxDocumentBytes, ReplacesNextEdit: true}))
}

func TestOpenOfAnotherHistoryDoesNotKeepDeletedContent(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	options := service.OpenOptions{DocumentID: documentID, ClientID: "returning", Editor: true, KeepsDeleted: true}
	options.HistoryID = c.submitRead(3, 0).Page.HistoryId + 1
	node, listener := c.getSiteNodes(2)[0], &refusalListener{}
	node.Do(func() { getFabric(node).Service().Open(options, listener) })
	require.True(t, c.RunUntil(time.Minute, func() bool { return listener.failure != nil }))
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, listener.failure.Code)
	require.Zero(t, c.submitRead(3, 0).Page.Flags)
}

// refusalListener expects no other event than an error.
type refusalListener struct {
	service.Listener
	failure *wire.Error
}

func (l *refusalListener) HandleError(failure *wire.Error) { l.failure = failure }
func (l *refusalListener) IsReadyForPresence() bool        { return true }

func (l *refusalListener) HandlePresence([]*wire.Presence) {}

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
