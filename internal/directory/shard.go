// Package directory holds the home shards, which make each document exist once (I6) and remember
// where it is, and the duties that nodes have toward them: creation and publication.
package directory

import (
	"bytes"
	"encoding/binary"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// Names and name prefixes in a shard's values.
const (
	abortPrefix  = "a"
	countName    = "n"
	recordPrefix = "r"
	// reregisteredPrefix marks the keys whose registration came from an update instead of a creation.
	// Only applyLegacyUpdate uses the value.
	reregisteredPrefix = "u"
	// stopPrefix and a node's name hold its last wire.StopRegistration.
	stopPrefix = "b"
	// deletionMarkPrefix and a name hold a wire.DeletionMark.
	deletionMarkPrefix = "m"
	// unconfirmedPrefix and a key hold the wire.Record of a creation that unconfirmed.go describes.
	unconfirmedPrefix = "p"
	// summaries.go describes these.
	summaryPrefix, changePrefix, segmentChangePrefix = "s", "c", "t"
)

const (
	// retainedEntryCount entries let a briefly absent replica catch up without a transfer.
	retainedEntryCount = 512
	// replayedEntryCount is low because a command reads the store, and a shard is never closed.
	replayedEntryCount = 8
	maxProposalCount   = 8192
	// maxUnappliedCommandCount bounds the commands that a read without a quorum decodes.
	maxUnappliedCommandCount = 16
)

// Shard is the state machine of a home shard. Its commands only move a key forward, so applying
// them again after a restart is harmless and they write to the store directly.
type Shard struct {
	replica     *replication.Replica
	recordCount uint64
	// applying describes the entry that Apply has last received.
	applying stamp
	// The first proposedCount proposals are in the log, and the first appliedCount await only their reply.
	proposals                   []*proposal
	proposedCount, appliedCount int
	// unappliedCounts has the number of the proposals in the log that may change each key, if that is positive.
	unappliedCounts map[string]int
	// observeDeletion is nil except at the owner, and hasNewDeletion says that it is due.
	observeDeletion func()
	hasNewDeletion  bool
	unconfirmed     unconfirmedCreations
}

type proposal struct {
	command *wire.ShardCommand
	reply   func(*wire.Response)
	// registered is the result of the applied command.
	registered *wire.Record
}

// NewShard loads a shard.
func NewShard(replica *replication.Replica) *Shard {
	stored, _ := replica.Values().Get(countName)
	recordCount, _ := binary.Uvarint(stored)
	return &Shard{replica: replica, recordCount: recordCount, unappliedCounts: map[string]int{}, unconfirmed: loadUnconfirmed(replica)}
}

// RecordCount returns the number of registered keys.
func (s *Shard) RecordCount() uint64 { return s.recordCount }

// FindRecord returns the registered record of key as this replica has applied it, or nil.
func (s *Shard) FindRecord(key string) *wire.Record {
	stored, found := s.replica.Values().Get(recordPrefix + key)
	if !found {
		return nil
	}
	return disk.Decode[wire.Record](stored)
}

// FindHint is FindRecord with the updates that are not applied yet. Their own groups have committed
// them, so a follower answers lookups with them and needs no notice of the shard's commit.
func (s *Shard) FindHint(key string) *wire.Record {
	record := s.FindRecord(key)
	s.replica.ScanUnappliedCommands(maxUnappliedCommandCount, func(entry *wire.Entry) {
		if !bytes.Contains(entry.Data, []byte(key)) {
			return
		}
		for _, update := range disk.Decode[wire.ShardCommand](entry.Data).Updates {
			if update.Key == key && isUpdateOf(update.Record, record) {
				record = update.Record
			}
		}
	})
	return record
}

func isUpdateOf(record, registered *wire.Record) bool {
	return isSameGroup(record, registered) && location.IsNewer(record, registered)
}

// Read replies with the registered record of key, linearizably. It is for the owner only.
func (s *Shard) Read(key string, reply func(*wire.Response)) {
	s.replica.ReplyWhenConfirmed(reply, func() *wire.Response { return &wire.Response{Registered: s.FindRecord(key)} })
}

// List replies with the records of the next keys after afterKey, linearizably. It is for the owner only.
func (s *Shard) List(afterKey string, isIncomplete bool, reply func(*wire.Response)) {
	const maxRecordCount = 256
	s.replica.ReplyWhenConfirmed(reply, func() *wire.Response {
		records := s.scanRecords(afterKey, maxRecordCount)
		return &wire.Response{Listing: &wire.ShardListing{Records: records, More: len(records) == maxRecordCount, IsIncomplete: isIncomplete}}
	})
}

func (s *Shard) scanRecords(afterKey string, limit int) []*wire.KeyedRecord {
	return s.decodeRecords(afterKey, limit, disk.Decode[wire.Record])
}

func (s *Shard) decodeRecords(afterKey string, limit int, decode func([]byte) *wire.Record) (records []*wire.KeyedRecord) {
	s.replica.Values().Scan(recordPrefix+afterKey+"\x00", recordPrefix+"\xff", func(name, value []byte) bool {
		records = append(records, &wire.KeyedRecord{Key: string(name[len(recordPrefix):]), Record: decode(value)})
		return len(records) < limit
	})
	return records
}

// Write replies when command has committed. It is for the owner only.
func (s *Shard) Write(command *wire.ShardCommand, reply func(*wire.Response)) {
	// Apply never sees an empty entry, so each later proposal would get the result of the next one.
	if command.SizeVT() == 0 {
		reply(&wire.Response{})
		return
	}
	if command.IsSpeculative {
		if registered := s.FindRecord(command.Create.GetKey()); registered != nil {
			reply(&wire.Response{Registered: registered})
			return
		}
	}
	if len(s.proposals) >= maxProposalCount {
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the home shard has %d uncommitted commands", len(s.proposals)))
		return
	}
	s.proposals = append(s.proposals, &proposal{command: command, reply: reply})
	s.replica.ScheduleFlush()
}

// Flush implements replication.StateMachine.
func (s *Shard) Flush() {
	for s.proposedCount < len(s.proposals) {
		command := s.proposals[s.proposedCount].command
		s.proposedCount++
		s.replica.Propose(disk.Encode(s.verifyCommand(command)))
		if command.Create != nil {
			s.replica.AnnounceCommit()
		}
	}
}

// Apply implements replication.StateMachine.
func (s *Shard) Apply(entry *wire.Entry) {
	var registered *wire.Record
	if s.applyIfVerified(entry) {
		// Applied again, it would replace the records of later entries.
		s.replica.LimitReplay(1)
	} else if !s.unconfirmed.skippedIndexes[entry.Index] {
		command := disk.Decode[wire.ShardCommand](entry.Data)
		s.removeUnconfirmed(command.Create)
		s.applying = stamp{position: entry.Index, timeMs: command.TimeMs}
		if registered = s.applyCommand(command); command.IsResolved {
			s.replica.LimitReplay(1)
		}
	}
	if first, last := s.replica.AppliedRange(); last-first >= 2*retainedEntryCount {
		s.replica.TruncateLog(last - retainedEntryCount)
	}
	s.replica.LimitReplay(replayedEntryCount)
	// An owner has applied every earlier epoch, so the next command is its own oldest unapplied proposal.
	if s.appliedCount < s.proposedCount {
		s.proposals[s.appliedCount].registered = registered
		visitKeys(s.proposals[s.appliedCount].command, s.releaseKey)
		s.appliedCount++
	}
}

// NotifyApplied implements replication.StateMachine.
func (s *Shard) NotifyApplied() {
	if s.hasNewDeletion && s.observeDeletion != nil {
		s.hasNewDeletion = false
		s.observeDeletion()
	}
	for s.appliedCount > 0 {
		applied := s.proposals[0]
		s.proposals[0], s.proposals = nil, s.proposals[1:]
		s.proposedCount--
		s.appliedCount--
		applied.reply(&wire.Response{Registered: applied.registered, IsStopRegistered: s.isStopRegistered(applied.command.Stop)})
	}
}

func (s *Shard) applyCommand(command *wire.ShardCommand) (registered *wire.Record) {
	if command.IsResolved {
		return s.applyResolved(command)
	}
	for _, summary := range command.Summaries {
		stored := s.FindSummary(summary.DocumentId)
		// An entry that is applied again has no effect.
		if merged := mergeSummary(stored, summary); merged != nil && stored.GetPosition() <= s.applying.position {
			s.storeSummary(merged, stored.GetPosition())
		}
	}
	for _, update := range command.Updates {
		if command.UsesLineage {
			s.applyUpdate(update)
		} else {
			s.applyLegacyUpdate(update)
		}
	}
	if mark := command.DeletionMark; mark != nil {
		s.replica.Values().Set(deletionMarkPrefix+mark.Name, disk.Encode(mark))
	}
	if command.Stop != nil {
		s.applyStop(command.Stop)
	}
	if group := command.Abort; group != nil {
		registered = s.FindRecord(group.Key)
		if registered == nil || registered.Configuration.Generation < group.Record.Configuration.Generation {
			s.replica.Values().Set(makeAbortName(group), nil)
		}
	}
	if group := command.Create; group != nil {
		isAborted := s.isAborted(group)
		registered = s.FindRecord(group.Key)
		// A compare-and-set, in which the zero version stands for a free name.
		if location.VersionOf(registered) == location.VersionOf(command.Replaced) && !isAborted {
			s.storeRecord(group, registered)
			registered = group.Record
		}
	}
	return registered
}

func (s *Shard) applyUpdate(update *wire.KeyedRecord) {
	known := s.FindRecord(update.Key)
	isClaim := !isSameGroup(update.Record, known)
	if isClaim && update.IsUpdateOnly || !location.AdmitsClaim(update.Record, known, isClaim && s.isRegained(update.Key)) {
		return
	}
	s.storeRecord(update, known)
	if isClaim {
		s.replica.Values().Set(reregisteredPrefix+update.Key, nil)
	}
}

// isRegained reads the store only in a revived shard.
func (s *Shard) isRegained(key string) bool {
	if !isRevivedShard(s.replica.Configuration()) {
		return false
	}
	_, found := s.replica.Values().Get(reregisteredPrefix + key)
	return found
}

// storeRecord writes the count together with the record, because a command that is applied again adds none.
func (s *Shard) storeRecord(group *wire.KeyedRecord, previous *wire.Record) {
	s.replica.Values().Set(recordPrefix+group.Key, disk.Encode(group.Record))
	s.summarizeRegistration(group, previous)
	if previous == nil {
		s.recordCount++
		s.replica.Values().Set(countName, binary.AppendUvarint(nil, s.recordCount))
	}
}

func (s *Shard) isAborted(group *wire.KeyedRecord) bool {
	_, found := s.replica.Values().Get(makeAbortName(group))
	return found
}

func makeAbortName(group *wire.KeyedRecord) string {
	return string(binary.BigEndian.AppendUint64([]byte(abortPrefix), group.Record.Configuration.GroupId)) + group.Key
}

// Checkpoint implements replication.StateMachine. A shard has no unwritten state.
func (s *Shard) Checkpoint() {}

// StopOwnership implements replication.StateMachine.
func (s *Shard) StopOwnership() {
	proposals := s.proposals
	s.proposals, s.proposedCount, s.appliedCount = nil, 0, 0
	clear(s.unappliedCounts)
	for _, failed := range proposals {
		failed.reply(replication.NewRedirect())
	}
}

// SizeBytes implements replication.StateMachine.
func (s *Shard) SizeBytes() uint64 {
	const bytesPerRecord = 480
	first, last := s.replica.AppliedRange()
	return bytesPerRecord * (s.recordCount + last + 2 - first)
}
