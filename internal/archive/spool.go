package archive

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

const (
	spoolRetryDelay = 2 * time.Second
	// spoolCopyCount failure domains have each object, as they have an acknowledged edit.
	spoolCopyCount = 2
	// maxSpoolAge bounds how long an archive that never returns keeps deleted content on the node.
	maxSpoolAge = DefaultDeletedRetention
	// A batch ends with the object that reaches either limit.
	maxSpoolBatchCount, maxSpoolBatchBytes = 32, 4 << 20
)

// spool keeps the last objects of the documents that were deleted during an outage of their archive, and uploads them afterwards.
// They have only committed entries, so they are harmless if the deletion fails.
type spool struct {
	*Uploader
	timer *host.Timer
	// isPassRunning is set until the last batch of a pass has ended.
	isPassRunning bool
}

type spooledObject struct {
	key  []byte
	call *wire.ArchiveCall
}

func startSpool(uploader *Uploader) *spool {
	s := &spool{Uploader: uploader}
	s.timer = s.env.Clock.NewTimer(s.startPass)
	s.timer.Reset(spoolRetryDelay)
	return s
}

// makeSpoolKey returns the first key of residency from timeMs on. A label has no byte 0.
func makeSpoolKey(residency string, timeMs uint64) []byte {
	return binary.BigEndian.AppendUint64(disk.TableSpooledObject.Key(residency+"\x00"), timeMs)
}

// makeSpoolEnd returns the first key after those of residency.
func makeSpoolEnd(residency string) []byte { return disk.TableSpooledObject.Key(residency + "\x01") }

func parseSpoolKey(key []byte) (residency string, spooledAt time.Time) {
	label, suffix, _ := bytes.Cut(key[1:], []byte{0})
	return string(label), time.UnixMilli(int64(binary.BigEndian.Uint64(suffix)))
}

// storeCopies has spoolCopyCount available voters of record store call, or as many as can. If all have a low disk, the deletion must
// still free its space, so done gets true without a copy. The tombstone then tells a restore of the gap.
func (s *spool) storeCopies(call *wire.ArchiveCall, record *wire.Record, done func(isFinished bool)) {
	call.IsSpooled = true
	archivers, copyCount, hasFailed := s.registry.getSet(call.Residency), 0, false
	var storeNext func(voters []*wire.Member)
	storeNext = func(voters []*wire.Member) {
		if copyCount == spoolCopyCount || len(voters) == 0 {
			done(copyCount > 0 || !hasFailed)
			return
		}
		if archivers.links.GetPeer(voters[0].Node).IsSuspected() {
			storeNext(voters[1:])
			return
		}
		archivers.callNode(voters[0].Node, call, uploadTimeout, func(response *wire.Response) {
			if response.Error == nil {
				copyCount++
			} else if !response.Error.IsDiskFull {
				hasFailed = true
			}
			storeNext(voters[1:])
		})
	}
	storeNext(location.RankMembers(record))
}

// addObject answers a call of storeCopies, once the object is durable.
func (s *spool) addObject(call *wire.ArchiveCall, reply func(*wire.Response)) {
	switch {
	case call.Name == nil || call.Query != nil || !s.env.SatisfiesResidency(call.Residency):
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the call has no object, or node %q lacks its residency", s.env.Self.Name))
	case s.duties.IsDiskLow():
		refusal := wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the disk of node %q is low", s.env.Self.Name)
		refusal.Error.IsDiskFull = true
		reply(refusal)
	default:
		key := makeSpoolKey(call.Residency, uint64(s.env.Clock.AgreedTime().UnixMilli()))
		s.env.Disk.Set(binary.BigEndian.AppendUint64(key, s.env.NewID()), disk.Encode(call))
		s.env.Disk.AfterSync(func() { reply(&wire.Response{}) })
		s.timer.RunWithin(spoolRetryDelay)
	}
}

func (s *spool) startPass() {
	if !s.isPassRunning {
		start, _ := disk.TableSpooledObject.Bounds()
		s.isPassRunning = true
		s.continuePass(start)
	}
}

// ListSpooledResidencies returns the residencies of the objects in the node's spool. That of an unlabelled document is "".
func ListSpooledResidencies(env *host.Environment) (residencies []string) {
	start, _ := disk.TableSpooledObject.Bounds()
	for key := findSpoolKey(env, start); key != nil; {
		residency, _ := parseSpoolKey(key)
		residencies, key = append(residencies, residency), findSpoolKey(env, makeSpoolEnd(residency))
	}
	return residencies
}

// findSpoolKey returns the first key from start on, or nil.
func findSpoolKey(env *host.Environment, start []byte) (found []byte) {
	_, end := disk.TableSpooledObject.Bounds()
	env.Disk.Scan(start, end, func(key, _ []byte) bool {
		found = slices.Clone(key)
		return false
	})
	return found
}

// continuePass handles the next batch from start on. A pass skips the archives that are down, and repeats until the spool is empty.
func (s *spool) continuePass(start []byte) {
	first := findSpoolKey(s.env, start)
	if first == nil {
		s.isPassRunning = false
		if tableStart, _ := disk.TableSpooledObject.Bounds(); findSpoolKey(s.env, tableStart) != nil {
			s.timer.RunWithin(spoolRetryDelay)
		}
		return
	}
	residency, spooledAt := parseSpoolKey(first)
	end, policy := makeSpoolEnd(residency), s.GetPolicy(residency)
	switch cutoff := s.env.Clock.AgreedTime().Add(-maxSpoolAge); {
	case !policy.IsBlocked:
		s.uploadBatch(s.readBatch(first, end), s.registry.getSet(residency), end)
		return
	case s.duties.NeedsDiskSpace(policy):
		s.discardObjects(first, end, "the disk is low")
	case spooledAt.Before(cutoff):
		s.discardObjects(first, makeSpoolKey(residency, uint64(cutoff.UnixMilli())), "the archive has been unavailable for "+maxSpoolAge.String())
	}
	s.continuePass(end)
}

func (s *spool) discardObjects(start, end []byte, reason string) {
	s.statistics.GapCount++
	s.env.Logger.Error("erased the unarchived changes of deleted documents", "reason", reason)
	s.env.Disk.EraseRange(start, end)
}

func (s *spool) readBatch(start, end []byte) (batch []spooledObject) {
	sizeBytes := 0
	s.env.Disk.Scan(start, end, func(key, value []byte) bool {
		batch, sizeBytes = append(batch, spooledObject{slices.Clone(key), disk.Decode[wire.ArchiveCall](value)}), sizeBytes+len(value)
		return len(batch) < maxSpoolBatchCount && sizeBytes < maxSpoolBatchBytes
	})
	return batch
}

// uploadBatch continues the pass at end after a failure. A reader ignores a base until its segments have arrived.
func (s *spool) uploadBatch(batch []spooledObject, archivers *archiverSet, end []byte) {
	next := append(slices.Clone(batch[len(batch)-1].key), 0)
	host.RunForEach(batch, func(spooled spooledObject, finish func()) {
		spooled.call.ArchiveId, spooled.call.IsSpooled = archivers.getArchiveID(), false
		archivers.uploadObject(spooled.call, func(isStored bool) {
			if isStored {
				s.env.Disk.EraseRange(spooled.key, append(slices.Clone(spooled.key), 0))
			} else {
				next = end
			}
			finish()
		})
	}, func() { s.env.Clock.Schedule(host.NextTurnDelay, func() { s.continuePass(next) }) })
}
