// Package document is the state machine of a split: the ordered edits of one document.
//
// The owner validates and numbers edits before it proposes them, so the log holds only accepted
// edits and serves reads directly. The state beside the log is small: the last seq, the position of
// the snapshot, and a window of recent edits for each client (I4).
package document

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Names and name prefixes in a split's values.
const (
	clientPrefix      = "c"
	epochPrefix       = "e"
	parkedPrefix      = "p"
	stateName         = replication.SummaryName
	yjsCheckpointName = "y"
)

// Log is the replicated log that a split runs on. *replication.Replica implements it.
type Log interface {
	Term() uint64
	Configuration() *wire.Configuration
	History() (historyID, generation uint64)
	Propose(command []byte) (index uint64)
	ScheduleFlush()
	StoredAt() []string
	ReplyWhenConfirmed(reply func(*wire.Response), build func() *wire.Response)
	AppliedRange() (first, last uint64)
	ScanCommands(start uint64, visit func(*wire.Entry) bool)
	TruncateLog(index uint64)
	NoteControlEntry(index uint64)
	NoteReplacedEntries(indexes []uint64, successorIndex uint64)
	TryRead(operation func()) bool
	HasDiskPressure() bool
	AdmitWrite(limit host.DiskPressure) *wire.Error
}

// Values is the stored state beside the log. replication.Values implements it.
type Values interface {
	Get(name string) (value []byte, found bool)
	Set(name string, value []byte)
	Delete(name string)
	Scan(start, end string, visit func(name, value []byte) bool)
}

// Split is one replica's copy of a document. Its request methods are for the owner only, and leave the decisions about
// new commands to its pipeline.
type Split struct {
	log    Log
	values Values
	env    *host.Environment
	// publish receives the edits that the owner commits.
	publish func(*wire.Page)
	state   wire.DocumentState
	clients clientTable
	content Content
	// pipeline is nil unless the owner has accepted a command in its epoch.
	pipeline *pipeline
	// observer is nil unless an owner has duties.
	observer Observer
	// unloggedMarks has the marks that are newer than those in state, or nil. Nothing changes one.
	unloggedMarks [DutyCount]*wire.DutyMark
}

// New loads a split from its last checkpoint.
func New(log Log, values Values, env *host.Environment, publish func(*wire.Page)) *Split {
	stored, hasCheckpoint := values.Get(stateName)
	s := &Split{log: log, values: values, env: env, publish: publish, clients: clientTable{values: values}}
	s.content = Content{log: log, state: &s.state}
	s.state.ClientCounts = &s.clients.counts
	disk.DecodeInto(&s.state, stored)
	s.clients.state, s.clients.absentMask = &s.state, s.state.AbsentClientMask
	if !hasCheckpoint {
		s.clients.absentMask = math.MaxUint64
	}
	return s
}

// Seq returns the seq of the last applied edit.
func (s *Split) Seq() uint64 { return s.state.Seq }

// Content returns the reader of the applied snapshot and edits.
func (s *Split) Content() *Content { return &s.content }

// ContentBytes returns the size of the snapshot and of the edits after it.
func (s *Split) ContentBytes() uint64 { return getContentBytes(&s.state) }

// GetStoredContentBytes returns the ContentBytes of the checkpoint in values.
func GetStoredContentBytes(values Values) uint64 {
	stored, _ := values.Get(stateName)
	return getContentBytes(disk.Decode[wire.DocumentState](stored))
}

func getContentBytes(state *wire.DocumentState) uint64 {
	return state.SnapshotBytes + state.EditBytes - state.CompactedBytes
}

// SizeBytes implements replication.StateMachine.
func (s *Split) SizeBytes() uint64 {
	const baseBytes, bytesPerEdit = 256, 64
	logBytes := s.ContentBytes() + bytesPerEdit*(s.state.Seq-s.state.SnapshotSeq)
	if s.state.ReplacedIndex > 0 {
		// The log still has replaced entries, and so starts at the archive's mark.
		if mark := s.findLoggedMark(wire.Duty_DUTY_ARCHIVE); mark.GetIndex() < s.state.ReplacedIndex {
			logBytes = max(logBytes, s.CountBytesAfter(mark))
		}
	}
	return baseBytes + logBytes + s.state.ParkedBytes + s.clients.counts.PermanentBytes
}

// Apply implements replication.StateMachine.
func (s *Split) Apply(entry *wire.Entry) {
	own := s.pipeline.markApplied(entry)
	if own == nil {
		command := wire.DocumentCommandFromVTPool()
		disk.DecodeInto(command, entry.Data)
		s.applyCommand(entry, command)
		command.ReturnToVTPool()
		return
	}
	s.applyCommand(entry, &own.command)
	if len(own.command.Edits) > 0 {
		own.page = s.newPage(entry.Term, own.listPushedEdits())
	}
}

// applyCommand keeps no reference to the memory of command, which may be reused.
func (s *Split) applyCommand(entry *wire.Entry, command *wire.DocumentCommand) {
	if command.Restore != nil {
		s.applyRestore(entry, command)
	}
	if command.PreviousSeq != s.state.Seq {
		panic(fmt.Sprintf("log entry %d violates I3: it follows seq %d, but the last applied seq is %d", entry.Index, command.PreviousSeq, s.state.Seq))
	}
	if command.FenceCounts != nil {
		s.state.FenceCounts = command.FenceCounts.CloneVT()
	}
	if IsChange(command) || len(command.SnapshotPart) > 0 {
		s.recordChange(entry, command)
	} else {
		s.log.NoteControlEntry(entry.Index)
	}
	if command.OwnerSite != "" {
		s.recordEpochStart(entry.Term, command.OwnerSite)
	}
	s.state.Flags |= command.Flags
	if command.LargeEdit != nil {
		s.state.LargeEdits = append(s.state.LargeEdits, command.LargeEdit.CloneVT())
	}
	if command.ParkingChange != nil {
		s.applyParkingChange(command.ParkingChange)
	}
	if checkpoint := command.YjsCheckpoint; checkpoint != nil {
		s.values.Set(yjsCheckpointName, disk.Encode(checkpoint))
		s.state.YjsCheckpointSeq = checkpoint.Seq
	}
	s.clients.applyRebuiltWindows(command.RebuiltClients)
	if command.ClientRetention != nil {
		s.clients.setRetention(command.ClientRetention.CloneVT())
	}
	s.clients.counts.StartedCount += command.AnonymousCount
	for index, edit := range command.Edits {
		s.state.Seq++
		s.state.EditBytes += getEditBytes(command, edit)
		// A restored window may already include the edit.
		if command.Restore == nil || s.clients.prepareRestoredEdit(edit) {
			if err := s.clients.recordApplied(edit, isEditExpirable(command, index), command.LargeEdit != nil); err != nil {
				s.env.Logger.Error("a committed edit does not continue its client's window", "client_id", edit.ClientId, "error", err)
			}
		}
	}
	if command.Snapshot != nil {
		s.applySnapshot(entry.Index, command)
	}
	if len(command.DutyMarks) > 0 {
		s.applyMarks(command.DutyMarks)
	}
	if command.Restore != nil && s.state.ContentStartIndex > 0 {
		s.log.TruncateLog(s.state.ContentStartIndex - 1)
	}
}

func (s *Split) recordEpochStart(epoch uint64, ownerSite string) {
	s.state.LastEpoch = epoch
	s.values.Set(makeEpochName(s.state.Seq+1), disk.Encode(&wire.EpochStart{Epoch: epoch, OwnerSite: ownerSite}))
}

// Checkpoint implements replication.StateMachine.
func (s *Split) Checkpoint() {
	s.clients.writeWindows()
	s.clients.sweepWindows()
	s.clients.expireChanges(s.env.Clock.Now())
	s.state.AbsentClientMask = s.clients.absentMask
	s.values.Set(stateName, disk.Encode(&s.state))
}

// makeEpochName sorts epochs newest first, so that a forward scan finds the one that holds a seq.
func makeEpochName(firstSeq uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(epochPrefix), ^firstSeq))
}

// findEpoch returns the epoch that ordered the applied edit seq, and that epoch's first seq.
func (s *Split) findEpoch(seq uint64) (epoch *wire.EpochStart, firstSeq uint64) {
	if s.pipeline != nil && seq >= s.pipeline.firstSeq {
		return &s.pipeline.epoch, s.pipeline.firstSeq
	}
	return s.readEpoch(seq)
}

// readEpoch is apart from findEpoch because its closure moves the results to the heap.
func (s *Split) readEpoch(seq uint64) (epoch *wire.EpochStart, firstSeq uint64) {
	s.values.Scan(makeEpochName(seq), makeEpochName(0), func(name, value []byte) bool {
		epoch, firstSeq = disk.Decode[wire.EpochStart](value), ^binary.BigEndian.Uint64(name[len(epochPrefix):])
		return false
	})
	return epoch, firstSeq
}
