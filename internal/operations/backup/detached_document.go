package backup

import (
	"context"
	"time"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/memory"
)

// detachedDocument is the command's own copy of one replica. It answers the reads of a backup.
type detachedDocument struct {
	store host.Store
	split *document.Split
}

func newDetachedDocument() *detachedDocument {
	return &detachedDocument{store: memory.New(func(uint64) {})}
}

// openReplica loads the replica with state from the store, and reports whether its document was deleted.
func (d *detachedDocument) openReplica(state *wire.ReplicaState) (isDeleted bool) {
	log := replication.NewDetachedLog(d.store, state)
	env := &host.Environment{Clock: host.NewClock(time.Now()), Self: location.Owner(state.Record)}
	d.split = document.New(readOnlyLog{log}, log.Values(), env, func(*wire.Page) {})
	return log.ApplyTail(d.split)
}

// answerRead is Cluster.Call. Like an owner, it sends content only with the last client windows.
func (d *detachedDocument) answerRead(_ context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
	request, result := call.GetRequest().GetRead(), &wire.MaintenanceResult{}
	d.split.Confirm(request, func(response *wire.Response) { result.Response = response })
	switch response, page := result.Response, result.Response.Page; {
	case response.Error.IsRetryable():
		// An unfinished restore is temporary at an owner, but not here.
		response.Error.Code = wire.ErrorCode_ERROR_CODE_INVALID_REQUEST
	case response.Error != nil || response.MoreClients:
	case request.After < response.SnapshotSeq:
		page.Snapshot = &wire.Snapshot{Seq: response.SnapshotSeq, IsOpaque: response.IsSnapshotOpaque}
		page.Snapshot.Data = joinFragments(func(offset int) ([]byte, *wire.Fragment) {
			part, fragment := d.split.Content().ReadSnapshot(page.SnapshotIndex, offset)
			return part.Snapshot.Data, fragment
		})
	case request.After < page.Seq:
		// Only the first edit of a page can be one that is stored in parts.
		firstData := joinFragments(func(offset int) ([]byte, *wire.Fragment) {
			part, fragment := d.split.Content().ReadEdits(request.After, page.Seq, offset)
			page.Edits = part.Edits
			return part.Edits[0].Data, fragment
		})
		page.Edits[0].Data = firstData
	}
	return result, nil
}

// joinFragments returns the bytes that readPart returns in parts. A part without a fragment is the whole.
func joinFragments(readPart func(offset int) ([]byte, *wire.Fragment)) (data []byte) {
	for {
		part, fragment := readPart(len(data))
		if data = append(data, part...); uint64(len(data)) >= fragment.GetTotalBytes() {
			return data
		}
	}
}

// readOnlyLog implements document.Log for a split that has no owner and accepts no write.
type readOnlyLog struct{ storedLog }

// storedLog is the part of document.Log that only reads.
type storedLog interface {
	Term() uint64
	Configuration() *wire.Configuration
	History() (historyID, generation uint64)
	AppliedRange() (first, last uint64)
	ScanCommands(start uint64, visit func(*wire.Entry) bool)
}

func (readOnlyLog) Propose([]byte) uint64   { panic("a detached document accepts no write") }
func (readOnlyLog) ScheduleFlush()          {}
func (readOnlyLog) StoredAt() []string      { return nil }
func (readOnlyLog) TruncateLog(uint64)      {}
func (readOnlyLog) NoteControlEntry(uint64) {}
func (readOnlyLog) HasDiskPressure() bool   { return false }

func (readOnlyLog) NoteReplacedEntries([]uint64, uint64)     {}
func (readOnlyLog) AdmitWrite(host.DiskPressure) *wire.Error { return nil }

func (readOnlyLog) ReplyWhenConfirmed(reply func(*wire.Response), build func() *wire.Response) {
	reply(build())
}

func (readOnlyLog) TryRead(operation func()) bool {
	operation()
	return true
}
