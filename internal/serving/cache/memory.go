package cache

import (
	"container/list"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// lifetime is how long a segment stays without a reader. It also bounds how long the content of a
	// deleted document stays in the memory of a node that has not heard of the deletion.
	lifetime = time.Minute
	// minCapacityBytes stay cached when memory is short, because the concurrent readers of a document
	// would otherwise each load a copy of their own. A small budget keeps 1/minCapacityDivisor instead.
	minCapacityBytes   = 2 * readAheadBytes
	minCapacityDivisor = 16
	evictionInterval   = time.Second
)

// memory charges the segments to the node's budget, and evicts the least recently used.
type memory struct {
	env *host.Environment
	// segments has the least recently used one at its front.
	segments  list.List
	sizeBytes int
	timer     *host.Timer
}

func newMemory(env *host.Environment) *memory {
	m := &memory{env: env}
	m.timer = env.Clock.NewTimer(func() {
		if m.evictSegments(0); m.segments.Len() > 0 {
			m.timer.Reset(evictionInterval)
		}
	})
	return m
}

// reserveBytes takes sizeBytes for a segment. The read that needs them is already admitted, so only a
// shortage of memory refuses them.
func (m *memory) reserveBytes(sizeBytes int) *wire.Error {
	m.evictSegments(sizeBytes)
	if controller := m.env.Admission; sizeBytes <= controller.GetFreeBytes(admission.Read) {
		controller.Reserve(admission.Read, sizeBytes)
	} else if retryAfter, isAdmitted := controller.Admit(admission.Read, sizeBytes); !isAdmitted {
		failure := wire.NewError(wire.ErrorCode_ERROR_CODE_OVERLOADED, "node %q has no memory for %d bytes of the document", m.env.Self.Name, sizeBytes)
		failure.RetryAfterMs = uint32(retryAfter.Milliseconds())
		return failure
	}
	m.sizeBytes += sizeBytes
	m.env.Admission.SetCachedBytes(m.sizeBytes)
	return nil
}

// evictSegments leaves as much of the budget free as the cache holds with addedBytes more, so that a
// burst of other work needs no eviction first.
func (m *memory) evictSegments(addedBytes int) {
	floorBytes := min(minCapacityBytes, m.env.Admission.GetCapacityBytes()/minCapacityDivisor)
	for element := m.segments.Front(); element != nil; {
		oldest, _ := element.Value.(*segment)
		capacityBytes := max(floorBytes, m.env.Admission.GetFreeBytes(admission.Background)-addedBytes)
		hasRoom := m.sizeBytes+addedBytes <= capacityBytes
		if hasRoom && m.env.Clock.Now() < oldest.usedAt+lifetime {
			return
		}
		// A stream may wait longer than the lifetime for its turn, and a new snapshot may then have replaced its edits at the replica.
		isKept := hasRoom && oldest.document.streamCount > 0 ||
			oldest.isDownloaded() && m.env.Admission.GetFreeBytes(admission.Read) >= addedBytes+downloadHeadroomBytes
		if element = element.Next(); oldest.pinCount == 0 && !isKept {
			oldest.document.removeSegments(func(s *segment) bool { return s == oldest })
		}
	}
}

func (m *memory) addSegment(s *segment) {
	s.element, s.usedAt = m.segments.PushBack(s), m.env.Clock.Now()
	m.timer.RunWithin(evictionInterval)
}

func (m *memory) removeSegment(s *segment) {
	m.segments.Remove(s.element)
	m.sizeBytes -= s.sizeBytes
	m.env.Admission.SetCachedBytes(m.sizeBytes)
	m.env.Admission.Release(admission.Read, s.sizeBytes)
	s.addBytes(-s.sizeBytes)
}

func (s *segment) markUsed() {
	m := s.document.cache.memory
	s.usedAt = m.env.Clock.Now()
	m.segments.MoveToBack(s.element)
}

// pins are the segments that one user protects from eviction.
type pins []*segment

func (p *pins) addSegment(s *segment) {
	if s != nil && (len(*p) == 0 || (*p)[len(*p)-1] != s) {
		s.pinCount++
		s.markUsed()
		*p = append(*p, s)
	}
}

// replaceAll leaves only s pinned, which may be nil.
func (p *pins) replaceAll(s *segment) {
	for _, pinned := range *p {
		pinned.pinCount--
		pinned.markUsed()
	}
	*p = slices.Delete(*p, 0, len(*p))
	p.addSegment(s)
}
