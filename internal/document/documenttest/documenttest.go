// Package documenttest runs a document.Split on a log in memory, without a cluster.
package documenttest

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// Group is the owner of one document, and everything that the document's next owner would inherit.
type Group struct {
	Split *document.Split
	Env   *host.Environment
	// ScannedBytes counts what all owners have read of the log.
	ScannedBytes int

	log    memoryLog
	values memoryValues
}

// NewGroup returns an empty document in a cluster whose version is not finalized.
func NewGroup() *Group {
	g := &Group{Env: &host.Environment{Self: &wire.Node{Site: "site"}, Clock: host.NewClock(time.Time{})}, values: memoryValues{}}
	g.Env.Logger = slog.New(slog.DiscardHandler)
	g.Env.Admission = admission.New(admission.Config{Clock: g.Env.Clock, Now: g.Env.Clock.Now, Wake: func() {}})
	g.Env.Allocate = func(capacityBytes int, done func([]byte)) {
		g.Env.Clock.Schedule(0, func() { done(make([]byte, 0, capacityBytes)) })
	}
	g.log = memoryLog{group: g, firstIndex: 1}
	g.startOwner()
	return g
}

// startOwner applies the entries after the last checkpoint again, as a restart does.
func (g *Group) startOwner() {
	g.log.term++
	g.Split = document.New(&g.log, g.values, g.Env, func(*wire.Page) {})
	for g.log.appliedCount = g.log.checkpointCount; g.log.appliedCount < len(g.log.entries); {
		g.log.applyNext()
	}
}

// ReplaceOwner fails over. Of the entries that the owner has proposed and not applied, the first keptCount commit.
func (g *Group) ReplaceOwner(keptCount int) {
	g.Split.Flush()
	g.log.entries = g.log.entries[:min(g.log.appliedCount+keptCount, len(g.log.entries))]
	g.Split.StopOwnership()
	g.startOwner()
}

// Checkpoint stores the applied state.
func (g *Group) Checkpoint() {
	g.Split.Checkpoint()
	g.log.checkpointCount = g.log.appliedCount
}

// RunUntilIdle commits every proposal, and runs every timer.
func (g *Group) RunUntilIdle() {
	for {
		g.Split.Flush()
		if g.log.appliedCount < len(g.log.entries) {
			g.log.applyNext()
			g.Split.NotifyApplied()
			continue
		}
		deadline, hasTimer := g.Env.Clock.NextDeadline()
		if !hasTimer {
			return
		}
		g.Env.Clock.SetNow(deadline)
		g.Env.Clock.RunTimers()
	}
}

// Submit runs a request to its end, and repeats it after a redirect as a router does.
func (g *Group) Submit(serve func(split *document.Split, reply func(*wire.Response))) (response *wire.Response) {
	for response == nil || response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_REDIRECT {
		response = nil
		g.Split.ReleaseParked()
		serve(g.Split, func(answer *wire.Response) { response = answer })
		if g.RunUntilIdle(); response == nil {
			panic("the request got no answer")
		}
	}
	return response
}

// Append submits request.
func (g *Group) Append(request *wire.Append) *wire.Response {
	return g.Submit(func(split *document.Split, reply func(*wire.Response)) { split.Append(request, reply) })
}

// WriteSnapshot submits snapshot.
func (g *Group) WriteSnapshot(snapshot *wire.Snapshot) *wire.Response {
	return g.Submit(func(split *document.Split, reply func(*wire.Response)) { split.WriteSnapshot(snapshot, reply) })
}

// Read submits request.
func (g *Group) Read(request *wire.Read) *wire.Response {
	return g.Submit(func(split *document.Split, reply func(*wire.Response)) { split.Confirm(request, reply) })
}

// ListParked returns the parked updates, as a backup reads them.
func (g *Group) ListParked() []*wire.ParkedUpdate {
	return g.Read(&wire.Read{Backup: &wire.Backup{}}).ParkedUpdates
}

// ListEdits returns the applied edits after the seq after, which is at least that of the snapshot.
func (g *Group) ListEdits(after uint64) (edits []*wire.Edit) {
	for endSeq := g.Split.Seq(); after < endSeq; after = edits[len(edits)-1].Seq {
		page, fragment := g.Split.Content().ReadEdits(after, endSeq, 0)
		for first := page.Edits[0]; uint64(len(first.Data)) < fragment.GetTotalBytes(); {
			next, _ := g.Split.Content().ReadEdits(after, endSeq, len(first.Data))
			first.Data = append(first.Data, next.Edits[0].Data...)
		}
		edits = append(edits, page.Edits...)
	}
	return edits
}

// ListEntries returns the log, including the entries that a snapshot has removed.
func (g *Group) ListEntries() []*wire.Entry { return g.log.entries }

// memoryLog implements document.Log. The entry with index n is entries[n-1].
type memoryLog struct {
	group                         *Group
	entries                       []*wire.Entry
	appliedCount, checkpointCount int
	term, firstIndex              uint64
	configuration                 wire.Configuration
	// isCheckpointDue is set by a truncation, after which no earlier entry can be applied again.
	isCheckpointDue bool
}

func (l *memoryLog) applyNext() {
	l.appliedCount++
	if l.group.Split.Apply(l.entries[l.appliedCount-1]); l.isCheckpointDue {
		l.isCheckpointDue = false
		l.group.Checkpoint()
	}
}

func (l *memoryLog) Term() uint64                             { return l.term }
func (l *memoryLog) Configuration() *wire.Configuration       { return &l.configuration }
func (l *memoryLog) History() (historyID, generation uint64)  { return 1, 0 }
func (l *memoryLog) ScheduleFlush()                           {}
func (l *memoryLog) StoredAt() []string                       { return nil }
func (l *memoryLog) NoteReplacedEntries([]uint64, uint64)     {}
func (l *memoryLog) NoteControlEntry(uint64)                  {}
func (l *memoryLog) HasDiskPressure() bool                    { return false }
func (l *memoryLog) AdmitWrite(host.DiskPressure) *wire.Error { return nil }
func (l *memoryLog) AppliedRange() (first, last uint64)       { return l.firstIndex, uint64(l.appliedCount) }
func (l *memoryLog) TruncateLog(index uint64)                 { l.firstIndex, l.isCheckpointDue = index+1, true }

func (l *memoryLog) Propose(command []byte) uint64 {
	l.entries = append(l.entries, &wire.Entry{Index: uint64(len(l.entries) + 1), Term: l.term, Data: command})
	return uint64(len(l.entries))
}

func (l *memoryLog) ReplyWhenConfirmed(reply func(*wire.Response), build func() *wire.Response) {
	l.group.Env.Clock.Schedule(0, func() { reply(build()) })
}

func (l *memoryLog) ScanCommands(start uint64, visit func(*wire.Entry) bool) {
	for index := max(start, l.firstIndex); index <= uint64(l.appliedCount); index++ {
		if l.group.ScannedBytes += len(l.entries[index-1].Data); !visit(l.entries[index-1]) {
			return
		}
	}
}

func (l *memoryLog) TryRead(operation func()) bool {
	operation()
	return true
}

// memoryValues implements document.Values.
type memoryValues map[string][]byte

func (v memoryValues) Get(name string) (value []byte, found bool) {
	value, found = v[name]
	return value, found
}

func (v memoryValues) Set(name string, value []byte) { v[name] = value }

func (v memoryValues) Delete(name string) { delete(v, name) }

func (v memoryValues) Scan(start, end string, visit func(name, value []byte) bool) {
	for _, name := range slices.Sorted(maps.Keys(v)) {
		if name >= start && name < end && !visit([]byte(name), v[name]) {
			return
		}
	}
}
