package archive

import (
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
)

const (
	maxWriteCount, maxQueryCount = 512, 16
	// Backfill is refused while maxBackfillWriteCount writes of any kind are in progress.
	maxBackfillWriteCount = 128
	// Only writes that requests wait for may exceed maxWriteCount, up to maxAwaitedWriteCount.
	maxAwaitedWriteCount = maxWriteCount + 128
	// callBytes estimates the memory of a request to the store, and queryBytes that of the objects of a query.
	callBytes, queryBytes = 32 << 10, 4 << 20
	// objectCopyCount copies of an object exist during its write: the message, its encoding and the compressed form.
	objectCopyCount = 3
	// A write that a request waits for holds its memory until the store answers. In the class Read, a bulk deletion would leave none for clients' reads.
	awaitedMemoryClass = admission.Move
)

// Server runs the calls to an archiver.
type Server struct {
	env        *host.Environment
	membership *membership.Membership
	// buckets is empty unless the node is an archiver.
	buckets                map[string]*bucket
	statistics             *Statistics
	writeSlots, querySlots admission.Slots
	spool                  *spool
}

// HandleCall answers an ArchiveCall.
func (s *Server) HandleCall(from *link.Peer, message *wire.Message) {
	call, clusterID := message.GetArchiveCall(), s.membership.ClusterID()
	reply := func(response *wire.Response) {
		from.Reply(message, &wire.Message{Body: &wire.Message_ArchiveResult{ArchiveResult: &wire.ArchiveResult{Response: response}}})
	}
	tenant := admission.Tenant(call.Tenant)
	slots, maxCount, class, sizeBytes := &s.writeSlots, maxWriteCount, admission.Background, callBytes+objectCopyCount*call.SizeVT()
	if call.Query != nil {
		slots, maxCount, class, sizeBytes = &s.querySlots, maxQueryCount, admission.Read, queryBytes
	} else if call.IsAwaited {
		maxCount, class = maxAwaitedWriteCount, awaitedMemoryClass
	} else if call.IsBackfill {
		maxCount = maxBackfillWriteCount
	}
	target := s.buckets[call.Residency]
	switch {
	case call.Name != nil && (call.Object == nil || !object.IsValidKind(call.Name)), call.Query != nil && (call.Query.Read == nil || call.Query.Head == nil):
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the call to the archiver is incomplete"))
		return
	case call.IsSpooled:
		s.spool.addObject(call, reply)
		return
	case target == nil || target.verifiedID == 0 || target.verifiedID != call.ArchiveId:
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q has not found the archive in a bucket of its own", s.env.Self.Name))
		return
	case !slots.CanTake(tenant, maxCount) || !s.admitCall(class, sizeBytes):
		reply(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "archiver %q is overloaded, with %d such calls in progress", s.env.Self.Name, slots.GetCount()))
		return
	}
	slots.Take(tenant)
	var response *wire.Response
	var storedBytes int
	now := s.env.Clock.WallTime()
	s.env.RunBlocking(func() {
		if call.Query != nil {
			response = history.AnswerQuery(target.store, clusterID, call.DocumentId, call.Query)
		} else {
			response, storedBytes = writeObject(target.store, clusterID, call, now)
		}
	}, func() {
		slots.Release(tenant)
		s.env.Admission.Release(class, sizeBytes)
		if response.Error.IsRetryable() {
			s.statistics.StoreErrorCount++
		} else if call.Name != nil {
			s.statistics.StoredObjectCount++
			s.statistics.StoredBytes += uint64(storedBytes)
		}
		reply(response)
	})
}

func (s *Server) admitCall(class admission.Class, sizeBytes int) bool {
	if class == awaitedMemoryClass {
		// The queueing delay of moves must not refuse it.
		_, isAdmitted := s.env.Admission.Admit(admission.Read, 0)
		return isAdmitted && s.env.Admission.TryReserve(class, sizeBytes, 0)
	}
	_, isAdmitted := s.env.Admission.Admit(class, sizeBytes)
	return isAdmitted
}
