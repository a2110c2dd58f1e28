package fabric_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/copying"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

const sourceID = "source"

// copyRun is a copy into documentID, whose requests the test passes to the cluster one at a time.
type copyRun struct {
	service.Service
	cluster  *cluster
	requests chan copyStep
	// next is nil once the copy has its result.
	next    *copyStep
	isNew   bool
	failure *protocol.Error
}

type copyStep struct {
	documentID string
	request    *wire.Request
	done       func(*wire.Response)
}

func (r *copyRun) Submit(documentID string, request *wire.Request, done func(*wire.Response)) {
	request.AcceptsInterim = false
	r.requests <- copyStep{documentID, request, done}
}

func (c *cluster) startCopy(request copying.Request) *copyRun {
	run := &copyRun{cluster: c, requests: make(chan copyStep)}
	request.SourceID, request.TargetID = cmp.Or(request.SourceID, sourceID), documentID
	request.SourceGrant, _ = (*auth.Verifier)(nil).Authorize("", "", auth.Read)
	request.TargetGrant = request.SourceGrant
	copier := copying.Copier{Service: run, Gate: capacitytest.NewLoop().Gate, ClusterVersion: &c.Nodes()[0].Environment().ClusterVersion}
	go func() {
		run.isNew, run.failure = copier.CopyDocument(c.t.Context(), request)
		close(run.requests)
	}()
	run.receiveStep()
	return run
}

func (r *copyRun) receiveStep() {
	r.next = nil
	if step, isOpen := <-r.requests; isOpen {
		r.next = &step
	}
}

// runSteps passes on at most maxCount requests.
func (r *copyRun) runSteps(maxCount int) *copyRun {
	for ; maxCount > 0 && r.next != nil; maxCount-- {
		r.next.done(r.cluster.submitTo(r.next.documentID, r.next.request).CloneVT())
		r.receiveStep()
	}
	return r
}

// runUntilPart stops before the part of the content with partIndex.
func (r *copyRun) runUntilPart(partIndex uint32) *copyRun {
	for part := r.next.request.GetRestore(); part.GetPart() == nil || part.PartIndex < partIndex; part = r.next.request.GetRestore() {
		r.runSteps(1)
	}
	return r
}

// finish returns the code of the error, or else "created" or "repeated".
func (r *copyRun) finish() string {
	if r.runSteps(1000); r.isNew {
		return "created"
	}
	return cmp.Or(r.failure.GetCode(), "repeated")
}

func (c *cluster) copyDocument() string { return c.startCopy(copying.Request{}).finish() }

func (c *cluster) submitTo(id string, request *wire.Request) *wire.Response {
	response := c.Submit(c.getSiteNodes(0)[0], id, request)
	require.NotNil(c.t, response)
	return response
}

func (c *cluster) appendTo(id string, clientSeq uint64, edits ...string) {
	c.t.Helper()
	require.Nil(c.t, c.submitTo(id, &wire.Request{Operation: &wire.Request_Append{Append: newAppend(clientSeq, edits...)}}).Error)
}

func (c *cluster) writeSourceSnapshot(seq uint64, data string) {
	c.t.Helper()
	require.Nil(c.t, c.submitTo(sourceID, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: seq, Data: []byte(data)}}}).Error)
}

func (c *cluster) readDocument(id string) *wire.Response {
	return c.submitTo(id, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}})
}

// interruptLargeCopy leaves a copy that has written a snapshot and an edit of "writer", and lacks its last part.
func (c *cluster) interruptLargeCopy() *copyRun {
	c.appendTo(sourceID, 1, "a")
	for index := range uint64(2) {
		c.appendTo(sourceID, 2+index, strings.Repeat("discarded", 150_000))
	}
	c.writeSourceSnapshot(1, "discarded snapshot")
	return c.startCopy(copying.Request{}).runUntilPart(1)
}

// journal/bugs/refused-copy-creates-target.md
func TestCopyHasNoEffectAfterItsRepetitionIsRefused(t *testing.T) {
	// The steps are the read, the reservation, the check of the source, and the content.
	for stepCount, expected := range []string{protocol.CodeDeleted, protocol.CodeDeleted, protocol.CodeDeleted, protocol.CodeDeleted, "repeated"} {
		t.Run(fmt.Sprint(stepCount), func(t *testing.T) {
			c := newCluster(t)
			c.appendTo(sourceID, 1, "secret")
			first := c.startCopy(copying.Request{}).runSteps(stepCount)
			require.Nil(t, c.submitTo(sourceID, newDeleteRequest()).Error)
			require.Equal(t, expected, c.copyDocument())
			if first.finish(); expected == "repeated" {
				require.Equal(t, []string{"secret"}, c.readEdits(6, 0))
				return
			}
			require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, c.submitRead(6, 0).Error.GetCode())
			c.appendEdits(6, 1, "new")
			require.Equal(t, []string{"new"}, c.readEdits(0, 0))
		})
	}
}

func TestAbortedCopyExcludesAnAttemptThatSharesItsReservation(t *testing.T) {
	c := newCluster(t)
	c.appendTo(sourceID, 1, "secret")
	first := c.startCopy(copying.Request{}).runSteps(2)
	second := c.startCopy(copying.Request{}).runUntilPart(0)
	require.Nil(t, c.submitTo(sourceID, newDeleteRequest()).Error)
	require.Equal(t, protocol.CodeDeleted, first.finish())
	require.Equal(t, protocol.CodeUnavailable, second.finish())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, c.submitRead(6, 0).Error.GetCode())
}

// journal/bugs/copy-inherits-client-windows.md
func TestAppendToACopyIsNeverTakenForACopiedEdit(t *testing.T) {
	for _, snapshotSeq := range []uint64{0, 2} {
		t.Run(fmt.Sprint(snapshotSeq), func(t *testing.T) {
			c := newCluster(t)
			c.appendTo(sourceID, 1, "a", "a", "a")
			c.writeSourceSnapshot(snapshotSeq, "aa")
			require.Equal(t, "created", c.copyDocument())
			for _, siteIndex := range []int{0, 5} {
				c.moveDocument(siteIndex)
				for clientSeq := range uint64(3) {
					failure := c.submitAppend(0, newAppend(clientSeq+1, "a")).Error
					require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED, failure.GetCode())
				}
				require.EqualValues(t, 4, c.appendEdits(0, 4, "b")[0].FirstSeq)
			}
		})
	}
}

// journal/bugs/interrupted-copy-blocks-target.md
func TestRepeatedCopySucceedsAfterASnapshotOfItsSource(t *testing.T) {
	c := newCluster(t)
	c.appendTo(sourceID, 1, "a", "b", "c")
	version := copying.Request{AtSeq: new(uint64(2))}
	require.Equal(t, "created", c.startCopy(version).finish())
	for _, snapshotSeq := range []uint64{1, 3} {
		c.writeSourceSnapshot(snapshotSeq, "snapshot")
		require.Equal(t, "repeated", c.startCopy(version).finish())
	}
	require.Equal(t, protocol.CodeAlreadyExists, c.copyDocument())
	require.Equal(t, []string{"a", "b"}, c.readEdits(6, 0))
}

func TestRepetitionFinishesAnInterruptedCopyAtOnce(t *testing.T) {
	c := newCluster(t)
	first := c.interruptLargeCopy()
	require.Equal(t, "created", c.copyDocument())
	require.Equal(t, "repeated", first.finish())
	require.EqualValues(t, 3, c.submitRead(6, 0).Page.Seq)
}

func TestAbandonedCopyIsReplacedByAnother(t *testing.T) {
	c := newArchivingCluster(t, time.Hour)
	first := c.interruptLargeCopy()
	c.appendTo("other", 1, "x", "y", "z")
	other := copying.Request{SourceID: "other"}
	require.Equal(t, protocol.CodeUnavailable, c.startCopy(other).finish())
	c.RunFor(10 * time.Second)
	require.Equal(t, "created", c.startCopy(other).finish())
	require.Equal(t, protocol.CodeUnavailable, first.finish())

	c.appendEdits(0, 4, "new")
	for _, siteIndex := range []int{0, 1, 5} {
		c.moveDocument(siteIndex)
		require.Equal(t, []string{"x", "y", "z", "new"}, c.readEdits(siteIndex, 0))
		require.Equal(t, []string{"z", "new"}, c.readEdits(7, 2))
	}
	require.Zero(t, c.countLogsWith("discarded"))
	c.writeSnapshot(4, "snapshot")
	c.RunFor(2 * archiveInterval)
	require.Equal(t, []string{"x", "y"}, c.readAtSeq(2))
}

func TestAbandonedCopyDoesNotBlockAWriter(t *testing.T) {
	c := newCluster(t)
	first := c.interruptLargeCopy()
	create := func() *wire.Error {
		return c.submitRequest(6, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}).Error
	}
	require.True(t, create().IsRetryable())
	c.RunFor(10 * time.Second)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, c.submitRead(6, 0).Error.GetCode())
	require.EqualValues(t, 1, c.appendEdits(6, 1, "new")[0].FirstSeq)
	require.Nil(t, create())
	require.Equal(t, protocol.CodeUnavailable, first.finish())
	c.moveDocument(5)
	require.Equal(t, []string{"new"}, c.readEdits(0, 0))
}

func TestCopyFillsAnEmptyDocumentThatWasRestored(t *testing.T) {
	c := newCluster(t)
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{RestoreId: 1, PartCount: 1}}}).Error)
	viewer := c.openSession(6, service.OpenOptions{})
	c.RunFor(time.Second)
	c.appendTo(sourceID, 1, "a")
	require.Equal(t, "created", c.copyDocument())
	c.RunFor(2 * time.Second)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_HISTORY_CHANGED, viewer.failure.GetCode())
	require.Empty(t, viewer.contents)
	require.Equal(t, []string{"a"}, c.readEdits(6, 0))
}

// encodeSubdocument returns the update in which client inserts the subdocument guid into the root array "pages".
func encodeSubdocument(client int, guid string) string {
	const documentKind, objectTag = byte(9), byte(118)
	return string(yjstest.Encode(1, 1, client, 0, documentKind, 1, "pages", guid, objectTag, 0, 0))
}

// journal/bugs/copy-omits-subdocuments.md
func TestCopyHasItsSubdocumentsBeforeItsRoot(t *testing.T) {
	c := newCluster(t)
	text := string(yjstest.EncodeInsertion(9, 0, "text"))
	contents := map[string][]string{
		"":        {encodeSubdocument(1, "page"), encodeSubdocument(2, "unsaved"), encodeSubdocument(3, "removed"), string(yjstest.EncodeDeletion(3, 0, 1))},
		"/page":   {encodeSubdocument(4, "nested")},
		"/nested": {text, encodeSubdocument(5, "page")},
	}
	for _, suffix := range []string{"", "/page", "/nested"} {
		c.appendTo(sourceID+suffix, 1, contents[suffix]...)
	}
	c.appendTo(sourceID+"/removed", 1, text)
	c.appendTo(sourceID+"/unrelated", 1, text)

	first := c.startCopy(copying.Request{})
	for first.next.documentID != documentID || first.next.request.GetRestore() == nil {
		first.runSteps(1)
	}
	require.Nil(t, c.readDocument(documentID+"/nested").Error)
	// The repetition extends the subdocument of the first attempt.
	c.appendTo(sourceID+"/page", 2, text)
	contents["/page"] = append(contents["/page"], text)
	require.Equal(t, []string{"created", "repeated"}, []string{c.copyDocument(), first.finish()})
	for _, suffix := range []string{"", "/page", "/nested", "/removed", "/unsaved", "/unrelated"} {
		if response := c.readDocument(documentID + suffix); contents[suffix] == nil {
			require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, response.Error.GetCode(), suffix)
		} else {
			require.True(t, slices.Equal(contents[suffix], listContents(response.Page)), suffix)
		}
	}
}

// journal/bugs/refused-copy-creates-target.md
func TestRefusedCopyLeavesNoID(t *testing.T) {
	c := newCluster(t)
	c.appendTo(sourceID, 1, encodeSubdocument(1, "page"))
	c.appendTo(sourceID+"/page", 1, encodeSubdocument(2, "unsaved"))
	first := c.startCopy(copying.Request{}).runSteps(1)
	require.Nil(t, c.submitTo(sourceID, newDeleteRequest()).Error)
	require.Equal(t, protocol.CodeDeleted, first.finish())
	var symptom error
	for _, id := range []string{documentID, documentID + "/page"} {
		if c.submitTo(id, wire.NewLocateRequest()).Error == nil {
			symptom = errors.Join(symptom, fmt.Errorf("%q has a location", id))
		}
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestAbandonedCopyEndsTheHistoryOfTheEmptyDocumentThatItFilled(t *testing.T) {
	c := newCluster(t)
	historyID := c.createEmptyDocument()
	first := c.interruptLargeCopy()
	c.RunFor(10 * time.Second)
	c.requireHistoryRefused(historyID)
	require.Empty(t, c.readEdits(6, 0))
	require.Equal(t, protocol.CodeUnavailable, first.finish())
}

func TestAbandonedCopyDoesNotBlockAReadThatSetsAFlag(t *testing.T) {
	c := newCluster(t)
	first := c.interruptLargeCopy()
	c.RunFor(10 * time.Second)
	require.Nil(t, c.submitRequest(6, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{KeepDeleted: true}}}).Error)
	require.Equal(t, protocol.CodeUnavailable, first.finish())
}

// journal/bugs/copy-discards-acknowledged-edit.md
func TestAppendBehindAnUncommittedReservationIsRefused(t *testing.T) {
	c := newCluster(t)
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{RestoreId: 1, PartCount: 1}}}).Error)
	c.appendTo(sourceID, 1, "a")
	run := c.startCopy(copying.Request{})
	for run.next.request.GetRestore() == nil || run.next.request.GetRestore().ReplacedRunId == nil {
		run.runSteps(1)
	}
	var reserved *wire.Response
	testbed.ConnectTo(c.getSiteNodes(0)[0]).Submit(documentID, run.next.request, func(response *wire.Response) { reserved = response })
	c.RunFor(time.Millisecond) // The reservation reaches the owner, which is in this site.
	require.Nil(t, reserved)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, c.submitAppend(0, newAppend(1, "discarded")).Error.GetCode())
	c.RunUntil(time.Minute, func() bool { return reserved != nil })
	run.next.done(reserved.CloneVT())
	run.receiveStep()
	require.Equal(t, "created", run.finish())
	require.Equal(t, []string{"a"}, c.readEdits(6, 0))
}

// journal/bugs/copy-blocks-target-before-reservation.md
func TestCopyThatStopsAfterRegisteringItsHistoryDoesNotBlockAWriter(t *testing.T) {
	for _, isExisting := range []bool{false, true} {
		t.Run(fmt.Sprint(isExisting), func(t *testing.T) {
			c := newCluster(t)
			if isExisting {
				c.createEmptyDocument()
			}
			gateway := c.getSiteNodes(6)[0]
			// A reservation in an existing document starts the next generation only with the copy's next request.
			for range 2 {
				reservation := &wire.Restore{RestoreId: 1, RunId: 1, PartCount: 2, IsCopy: true, Source: &wire.CopySource{Seq: 1}}
				testbed.ConnectTo(gateway).Submit(documentID, &wire.Request{Operation: &wire.Request_Restore{Restore: reservation}}, func(*wire.Response) {})
				c.RunUntil(time.Second, c.hasRegisteredRestore)
			}
			require.True(t, c.hasRegisteredRestore())
			for _, node := range c.getSiteNodes(6) {
				node.Crash()
			}
			c.RunFor(15 * time.Second)
			require.EqualValues(t, 1, c.appendEdits(0, 1, "new")[0].FirstSeq)
			require.Equal(t, []string{"new"}, c.readEdits(1, 0))
		})
	}
}

func (c *cluster) hasRegisteredRestore() bool {
	key := location.DocumentKey(documentID)
	return slices.ContainsFunc(c.Nodes(), func(node *world.Node) bool {
		if replica := getFabric(node).Engine().Find(location.HomeShardKey(key)); replica != nil {
			return replica.StateMachine().(*directory.Shard).FindRecord(key).GetConfiguration().GetCreatedByRestore()
		}
		return false
	})
}

// refuseCopyAfterItsPage leaves a copy of the subdocument "page". The copy succeeds once that lacks its own subdocument.
func refuseCopyAfterItsPage(t *testing.T) *cluster {
	c := newCluster(t)
	c.appendTo(sourceID, 1, encodeSubdocument(1, "page"))
	c.appendTo(sourceID+"/page", 1, encodeSubdocument(2, "nested"))
	c.appendTo(sourceID+"/nested", 1, string(yjstest.EncodeInsertion(3, 0, "text")))
	c.appendTo(documentID+"/nested", 1, "other content")
	require.Equal(t, protocol.CodeAlreadyExists, c.copyDocument())
	return c
}

func TestCopyAfterRefusedOnesHasThePresentSubdocuments(t *testing.T) {
	c := refuseCopyAfterItsPage(t)
	insertion, deletion := yjstest.EncodeInsertion(4, 0, "later"), yjstest.EncodeDeletion(2, 0, 1)
	c.appendTo(sourceID+"/page", 2, string(insertion))
	for range 2 {
		require.Equal(t, protocol.CodeAlreadyExists, c.copyDocument())
	}
	c.appendTo(sourceID+"/page", 3, string(deletion))
	require.Equal(t, "created", c.copyDocument())
	edits := c.readDocument(documentID + "/page").Page.Edits
	require.Len(t, edits, 3)
	require.Equal(t, [][]byte{insertion, deletion}, [][]byte{edits[1].Data, edits[2].Data})
}

func TestCopyIsNotRefusedIfAConcurrentOneHasCopiedALaterStateOfASubdocument(t *testing.T) {
	for name, hasEarlierCopy := range map[string]bool{"new copy": false, "extended copy": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.appendTo(sourceID, 1, encodeSubdocument(1, "page"))
			c.appendTo(sourceID+"/page", 1, string(yjstest.EncodeInsertion(2, 0, "first")))
			startCopyUntil := func(id string) *copyRun {
				run := c.startCopy(copying.Request{})
				for run.next.documentID != id || run.next.request.GetRestore() == nil {
					run.runSteps(1)
				}
				return run
			}
			runs := []*copyRun{startCopyUntil(documentID + "/page")}
			if hasEarlierCopy {
				runs = append(runs, startCopyUntil(documentID))
			}
			c.appendTo(sourceID+"/page", 2, string(yjstest.EncodeInsertion(3, 0, "second")))
			runs = append(runs, startCopyUntil(documentID))
			require.Equal(t, protocol.CodeUnavailable, runs[0].finish())
			require.Equal(t, "created", c.copyDocument())
			for _, run := range runs[1:] {
				require.Equal(t, "repeated", run.finish())
			}
			require.EqualValues(t, 2, c.readDocument(documentID+"/page").Page.Seq)
		})
	}
}

func TestCopyIsRefusedIfAnEarlierCopyOfASubdocumentCannotBeExtended(t *testing.T) {
	for name, change := range map[string]func(*cluster){
		"edited copy": func(c *cluster) {
			c.appendTo(documentID+"/page", 2, string(yjstest.EncodeInsertion(4, 0, "other")))
		},
		"edit that is no update": func(c *cluster) { c.appendTo(sourceID+"/page", 3, "plain text") },
	} {
		t.Run(name, func(t *testing.T) {
			c := refuseCopyAfterItsPage(t)
			c.appendTo(sourceID+"/page", 2, string(yjstest.EncodeDeletion(2, 0, 1)))
			change(c)
			require.Equal(t, protocol.CodeAlreadyExists, c.copyDocument())
		})
	}
}

// journal/bugs/interrupted-copy-blocks-target.md
func TestCopyThatWasAbandonedBeforeTheFinalizationDoesNotBlockAWriter(t *testing.T) {
	t.Parallel()
	c := startSites(&cluster{t: t, startsUnfinalized: true}, 2*sitesPerArea, farRTT)
	for _, node := range c.Nodes() {
		node.Environment().ClusterVersion.Raise(version.Cluster5) // That of 0.4.0.
	}
	first := c.interruptLargeCopy()
	require.NoError(t, runOperation(c, (*operations.Manager).FinalizeUpgrade))
	c.RunFor(time.Minute)
	require.Equal(t, version.MaxCluster, c.Nodes()[0].Environment().ClusterVersion.GetCluster())
	var symptom error
	if failure := c.submitAppend(0, newAppend(1, "new")).Error; failure != nil {
		require.Contains(t, failure.Message, "being restored")
		symptom = fmt.Errorf("the append is refused a minute after the copy's last part: %s", failure.Message)
	}
	first.finish()
	knownbug.ExpectFailure(t, symptom)
}
