package replication

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// View is what the plan of a move needs to know of a group. A Replica that leads and a ClosedReplica provide it.
type View interface {
	Key() string
	Group() location.Group
	ID() uint64
	Record() *wire.Record
	Configuration() *wire.Configuration
	MemberStatus(replicaID uint64) MemberStatus
	IsOpen() bool
	ShouldLeaveDisk(member *link.Peer) bool
}

// ClosedReplica takes Raft's steps for configuration entries on the stored state of a replica that is not loaded. The members
// that take part start with equal fingerprints, and each entry follows the commit of the last, so no step has a log to reconcile.
//
// Every state that it stores is one that a loaded replica could have stored. The claim can therefore be revoked between any two
// steps, which to Raft is a leader that steps down or a follower that misses messages. The caller checks IsClaimed before each step.
type ClosedReplica struct {
	engine *Engine
	key    string
	claim  *catalog.Claim
	state  *wire.ReplicaState
	// tail is the one entry after the checkpoint, and tailRecord its content. Both are nil if there is none.
	tail       *wire.Entry
	tailRecord *wire.Record
	isWritten  bool
	// lostID is the argument of MarkLost, or 0.
	lostID uint64
}

// ClaimClosed returns nil unless the replica of key is closed, intact and settled.
func (e *Engine) ClaimClosed(key string) *ClosedReplica {
	if e.isStopping || e.links.IsDiskStalled() || !e.env.ClusterVersion.IsFinalized() {
		return nil
	}
	claim := e.catalog.ClaimState(key)
	if claim == nil {
		return nil
	}
	return &ClosedReplica{engine: e, key: key, claim: claim, state: claim.State}
}

// Key implements View.
func (c *ClosedReplica) Key() string { return c.key }

// Group implements View.
func (c *ClosedReplica) Group() location.Group {
	return location.Group{Key: c.key, Residency: c.Configuration().Residency}
}

// ID implements View.
func (c *ClosedReplica) ID() uint64 { return c.state.ReplicaId }

// Record implements View.
func (c *ClosedReplica) Record() *wire.Record { return c.state.Record }

// Configuration implements View.
func (c *ClosedReplica) Configuration() *wire.Configuration { return c.state.Record.Configuration }

// MarkLost notes that the node of the member replicaID has started without it.
func (c *ClosedReplica) MarkLost(replicaID uint64) { c.lostID = replicaID }

// MemberStatus implements View. Any other member that is lost or behind shows that by its fingerprint.
func (c *ClosedReplica) MemberStatus(replicaID uint64) MemberStatus {
	return MemberStatus{Peer: c.engine.links.GetPeer(location.FindMember(c.Configuration(), replicaID).Node), IsLost: replicaID == c.lostID}
}

// IsOpen implements View.
func (c *ClosedReplica) IsOpen() bool { return false }

// ShouldLeaveDisk implements View. Only a write makes a document leave a low disk.
func (c *ClosedReplica) ShouldLeaveDisk(*link.Peer) bool { return false }

// HasPendingWork is catalog.HasPendingWork for the replica's state.
func (c *ClosedReplica) HasPendingWork() bool { return catalog.HasPendingWork(c.state) }

// Term returns the current Raft term.
func (c *ClosedReplica) Term() uint64 { return c.state.Term }

// GetFingerprintHash returns the hash of the replica's fingerprint before the first step.
func (c *ClosedReplica) GetFingerprintHash() uint64 { return c.claim.Hash }

// GetTailRecord returns the content of the last proposed entry.
func (c *ClosedReplica) GetTailRecord() *wire.Record { return c.tailRecord }

// GetTailData returns the encoding of GetTailRecord.
func (c *ClosedReplica) GetTailData() []byte { return c.tail.Data }

// IsClaimed reports whether the next step may be taken.
func (c *ClosedReplica) IsClaimed() bool { return !c.claim.IsRevoked }

// IsWritten reports whether any step has changed the replica.
func (c *ClosedReplica) IsWritten() bool { return c.isWritten }

// Release ends the claim.
func (c *ClosedReplica) Release() {
	if !c.IsClaimed() {
		return
	}
	c.engine.catalog.RevokeClaim(c.key)
	if c.isWritten {
		c.engine.handler.HandleRecord(c.key, c.state.Record)
		c.engine.handler.HandleUnload(c.key, c.state)
	}
}

func (c *ClosedReplica) saveState() {
	c.isWritten, c.state.ClosedTerm = true, nil
	c.engine.catalog.WriteClaimed(c.key, c.claim)
}

// ResumeOrCampaign continues the term in which this boot has closed the group, as resumeTerm does. Otherwise it becomes a
// candidate in the next term, and returns true.
func (c *ClosedReplica) ResumeOrCampaign() (isCandidate bool) {
	if closed := c.state.ClosedTerm; closed.GetBootId() == c.engine.env.BootID && closed.Term == c.state.Term {
		return false
	}
	return c.GrantVote(c.state.Term+1, c.ID())
}

// GrantVote reports whether the replica has voted for candidateID, which has its fingerprint and so its log.
func (c *ClosedReplica) GrantVote(term, candidateID uint64) bool {
	if c.isWritten || term <= c.state.Term {
		return false
	}
	c.state.Term, c.state.Vote = term, candidateID
	c.saveState()
	return true
}

// ReportElection follows the synced votes of a quorum.
func (c *ClosedReplica) ReportElection() {
	c.engine.statistics.Elections++
	c.engine.handler.HandleElected(c.key, c.state)
}

// ProposeConfiguration is Replica.ProposeConfiguration for the leader, whose last proposal has committed.
// The first proposal changes no voter, so it also serves as the empty entry of a new term.
func (c *ClosedReplica) ProposeConfiguration(edit func(*wire.Configuration)) {
	c.applyTail()
	next := c.Configuration().CloneVT()
	edit(next)
	next.Term, next.Index = c.state.Term, c.state.CheckpointIndex+1
	record := &wire.Record{Epoch: c.state.Term, OwnerId: c.ID(), Configuration: next}
	c.writeTail(record, disk.Encode(record))
	c.saveState()
}

// ReportCommit follows the synced acknowledgements of a quorum for the leader's last proposal. The next step applies that.
func (c *ClosedReplica) ReportCommit() { c.engine.handler.HandleApply(c.key, c.state, c.tail) }

// AppendConfiguration reports whether a follower has stored the leader's next entry, which says that the last one has committed.
func (c *ClosedReplica) AppendConfiguration(data []byte) bool {
	record, lastIndex := c.engine.catalog.DecodeRecord(data), max(c.state.CheckpointIndex, c.tail.GetIndex())
	if record.Epoch != c.state.Term || record.Configuration.Index != lastIndex+1 {
		return false
	}
	if c.tail != nil {
		c.ReportCommit()
	}
	c.applyTail()
	c.writeTail(record, data)
	c.saveState()
	return true
}

// CommitConfiguration gives a member the leader's last entry, which has committed, and releases the claim. data is empty
// if that entry is the tail. Otherwise the member is new or leaves, and skips the configurations in between.
func (c *ClosedReplica) CommitConfiguration(data []byte) bool {
	defer c.Release()
	if len(data) > 0 {
		record := c.engine.catalog.DecodeRecord(data)
		if location.IsRemoved(record.Configuration, c.ID()) {
			return c.engine.HandleRemoval(c.key, record)
		}
		if record.Epoch != c.state.Term || record.Configuration.Index <= c.state.CheckpointIndex || c.tail != nil {
			return false
		}
		c.writeTail(record, data)
	}
	if c.tail == nil {
		return false
	}
	c.ReportCommit()
	c.applyLastEntry()
	c.saveState()
	return true
}

// MoveOutcome is what the leader knows after the commit of its last proposal.
type MoveOutcome struct {
	// IsPublished is set if the home shard has the last record.
	IsPublished bool
	// IsAppliedByAll is set if every member has applied it, and every leaving one that was available has given up its replica.
	IsAppliedByAll bool
}

// FinishMove applies the leader's last proposal, which has committed, and releases the claim.
func (c *ClosedReplica) FinishMove(outcome MoveOutcome) {
	e, previous := c.engine, c.Configuration()
	c.applyLastEntry()
	if outcome.IsPublished {
		c.state.PublishedIndex = c.Configuration().Index
	}
	if outcome.IsAppliedByAll {
		c.state.ClosedTerm = &wire.ClosedTerm{BootId: e.env.BootID, Term: c.state.Term, StoredMask: 1<<len(c.Configuration().Members) - 1}
	}
	e.catalog.WriteClaimed(c.key, c.claim)
	for _, member := range previous.Members {
		if location.IsRemoved(c.Configuration(), member.ReplicaId) && (!outcome.IsAppliedByAll || !e.links.GetPeer(member.Node).IsAvailable()) {
			e.announceRemoval(c.key, c.Record(), member)
		}
	}
	c.Release()
}

func (c *ClosedReplica) writeTail(record *wire.Record, data []byte) {
	c.tail = &wire.Entry{Term: record.Epoch, Index: record.Configuration.Index, IsConfiguration: true, Data: data}
	c.tailRecord, c.state.HasTail = record, true
	newLogStore(c.engine.env.Disk, c.state).writeEntries([]*wire.Entry{c.tail}, c.tail.Index-1, c.engine.encodeBuffer[:])
	c.engine.tails.forgetTail(c.state)
}

// applyTail leaves the write of the state to its caller.
func (c *ClosedReplica) applyTail() {
	if c.tail == nil {
		return
	}
	state, previous := c.state, c.Configuration()
	setRecord(state, c.tailRecord)
	recordFormerHolders(c.key, Values{store: c.engine.env.Disk, id: storageID(state.StorageId), exports: new([]*Export)}, previous, c.Configuration())
	state.CheckpointTerm, state.CheckpointIndex, state.Commit, state.HasTail = c.tail.Term, c.tail.Index, c.tail.Index, false
	state.ControlIndexes = append(state.ControlIndexes, c.tail.Index)
	c.tail, c.tailRecord = nil, nil
	c.engine.tails.forgetTail(state)
}

// applyLastEntry is applyTail that deletes the earlier control entries. The last one stays, because a transfer ends with it.
func (c *ClosedReplica) applyLastEntry() {
	state := c.state
	state.FirstIndex = getFirstIndex(state)
	state.TruncatedTerm, state.TruncatedIndex = c.tail.Term, c.tail.Index-1
	if state.TruncatedIndex == state.CheckpointIndex {
		state.TruncatedTerm = state.CheckpointTerm
	}
	newLogStore(c.engine.env.Disk, state).deleteEach(state.ControlIndexes)
	state.ControlIndexes = nil
	c.applyTail()
}

// ReadState returns the first chunk of a transfer with the whole state before the first step, and its size. It returns nil
// if that exceeds maxBytes or is damaged. AddHeader completes the chunk.
func (c *ClosedReplica) ReadState(maxBytes int) (chunk *wire.Chunk, sizeBytes int) {
	state, id := c.state, storageID(c.state.StorageId)
	chunk = &wire.Chunk{HistoryId: location.GetHistoryID(c.Configuration()), TruncatedIndex: getFirstIndex(state) - 1, SparseIndex: state.CheckpointIndex}
	addPair := func(key, value []byte) bool {
		key = key[storagePrefixLength:]
		if key[0] == logSection && slices.Contains(state.ControlIndexes, binary.BigEndian.Uint64(key[1:])) {
			return true
		}
		if sizeBytes += len(key) + len(value) + pairOverheadBytes; sizeBytes <= maxBytes {
			chunk.Pairs = append(chunk.Pairs, &wire.KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		return sizeBytes <= maxBytes
	}
	isReadable := id.catchDamage(func() {
		values := Values{id: id}
		c.engine.env.Disk.Scan(values.makeKey(""), values.makeKey(nameLimit), addPair)
		if sizeBytes <= maxBytes {
			c.engine.env.Disk.Scan(id.makeEntryKey(getFirstIndex(state)), id.makeEntryKey(state.CheckpointIndex+1), addPair)
		}
	})
	if !isReadable || sizeBytes > maxBytes {
		return nil, 0
	}
	chunk.StateBytes = uint64(sizeBytes)
	return chunk, sizeBytes
}

// AddHeader returns the result of ReadState with the leader's first proposal, which has committed, for the learner on node.
func (c *ClosedReplica) AddHeader(chunk *wire.Chunk, node *wire.Node) *wire.Chunk {
	state, members := c.state, c.tailRecord.Configuration.Members
	learner := members[slices.IndexFunc(members, func(member *wire.Member) bool { return member.Node.Name == node.Name })]
	entry := &wire.KeyValue{Key: binary.BigEndian.AppendUint64([]byte{logSection}, c.tail.Index), Value: disk.Encode(c.tail)}
	return &wire.Chunk{
		HistoryId: chunk.HistoryId, TruncatedIndex: chunk.TruncatedIndex, SparseIndex: chunk.SparseIndex, StateBytes: chunk.StateBytes,
		Pairs: append(slices.Clip(chunk.Pairs), entry),
		Header: &wire.TransferHeader{
			Record: c.tailRecord, ReplicaId: learner.ReplicaId, SenderId: c.ID(), Term: state.Term,
			AppliedTerm: c.tail.Term, AppliedIndex: c.tail.Index, TruncatedTerm: state.CheckpointTerm, TruncatedIndex: state.CheckpointIndex,
			FirstIndex: getFirstIndex(state), ControlIndexes: []uint64{c.tail.Index},
			SettledDuties: state.SettledDuties, SettledGeneration: state.SettledGeneration,
			UnloggedMark: state.UnloggedMark, SettledArchiveId: state.SettledArchiveId,
		},
	}
}

// InstallClosed creates a learner from the result of AddHeader, and claims it. It returns nil if the node refuses that.
func (e *Engine) InstallClosed(key string, chunk *wire.Chunk) *ClosedReplica {
	// A replica that the group has replaced becomes the retained copy that the import continues.
	if e.HandleRemoval(key, chunk.Header.Record); e.catalog.HasState(key) {
		return nil
	}
	started := e.NewImport(key)
	if started.checkInstall(nil, chunk.Header) != nil || started.WriteChunk(chunk) != nil {
		started.Discard()
		return nil
	}
	state := started.replaceState(nil, chunk.Header)
	return &ClosedReplica{engine: e, key: key, claim: e.catalog.ClaimCreated(key, state), state: state, isWritten: true}
}
