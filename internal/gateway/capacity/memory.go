package capacity

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

// Whoever holds bytes must leave headroomFactor times as many free, up to maxHeadroomBytes. Slow transfers
// of snapshots therefore never exclude a paste, and slow pastes never exclude typing or an open.
const (
	headroomFactor   = 16
	maxHeadroomBytes = 128 << 20
	// An upload leaves at most 1/uploadHeadroomDivisor of the capacity.
	uploadHeadroomDivisor = 4
)

// minTransferBytes is the minimum of all uploads, and that of all output. Below it, one more transfer of any
// size needs at most this much free memory. The cache uses up the minimum of the class Read.
const minTransferBytes = 4 << 20

// firstLargeUploadBytes exceeds any edit. The first upload to pass it keeps that minimum until it ends.
const firstLargeUploadBytes = protocol.MaxMessageBytes

// ErrNoMemory refuses more memory to work that has been admitted.
var ErrNoMemory = newRefusal("the node's memory budget (memory_mb) is in use", admission.MaxDelay/2)

// A reservation that grows by 1/collectionDivisor of the capacity starts with a garbage collection, at most once in
// collectionInterval. The runtime would otherwise allocate beside the garbage, and the budget would count that as live.
const (
	collectionDivisor  = 8
	collectionInterval = time.Second
)

// CheckLimit refuses sizeBytes that the node could not hold even if it did nothing else.
func (g *Gate) CheckLimit(sizeBytes int) *protocol.Error {
	if limitBytes := g.GetLimitBytes(); sizeBytes > limitBytes {
		return newRefusal(fmt.Sprintf("the request needs %d MiB of memory, and the node's memory_mb leaves it at most %d MiB",
			sizeBytes>>20+1, limitBytes>>20), admission.MaxDelay)
	}
	return nil
}

func (g *Gate) collectBefore(addedBytes int) {
	if addedBytes > max(g.GetCapacityBytes()/collectionDivisor, minTransferBytes) {
		g.collections.Do(runtime.GC)
	}
}

func getHeadroom(sizeBytes int) int { return min(headroomFactor*sizeBytes, maxHeadroomBytes) }

// getPageHeadroom keeps growing with sizeBytes, so that a slow download leaves enough for a page of a quarter of its size.
func getPageHeadroom(sizeBytes int) int {
	return min(getHeadroom(sizeBytes), getHeadroom(protocol.MaxEditBytes)+sizeBytes/2)
}

// Reservation is one holder's part of the memory budget. It is not safe for concurrent use.
type Reservation struct {
	gate      *Gate
	class     admission.Class
	sizeBytes int
	isUpload  bool
}

// NewReservation returns an empty reservation.
func (g *Gate) NewReservation(class admission.Class) *Reservation {
	return &Reservation{gate: g, class: class}
}

// NewUploadReservation returns the reservation for an input of up to sizeBytes. The first few uploads get all
// of it from the minimum of the class Edit. The others start with what is read before admission, in the class
// Read, so that typing keeps the rest of that minimum however slow they are.
func (g *Gate) NewUploadReservation(sizeBytes int) *Reservation {
	reservation := &Reservation{gate: g, class: admission.Edit, isUpload: true}
	if g.GetReservedBytes(admission.Edit)+sizeBytes > 2*protocol.MaxEditBytes {
		reservation.class, sizeBytes = admission.Read, min(sizeBytes, MaxSmallInputBytes)
	}
	reservation.Resize(sizeBytes)
	return reservation
}

// GetSizeBytes returns the current size.
func (r *Reservation) GetSizeBytes() int { return r.sizeBytes }

// TryResize sets the size, or refuses it and keeps the present one.
func (r *Reservation) TryResize(sizeBytes int) *protocol.Error {
	if sizeBytes <= r.sizeBytes {
		r.Resize(sizeBytes)
		return nil
	}
	if r.class > admission.Edit {
		if refusal := r.gate.CheckLimit(sizeBytes); refusal != nil {
			return refusal
		}
	}
	r.gate.collectBefore(sizeBytes - r.sizeBytes)
	// The whole size is requested again, so that the only holder of a class has that class's minimum.
	previousBytes := r.sizeBytes
	r.Resize(0)
	if !r.tryReserve(sizeBytes) {
		r.Resize(previousBytes)
		return ErrNoMemory
	}
	r.sizeBytes = sizeBytes
	return nil
}

func (r *Reservation) tryReserve(sizeBytes int) bool {
	g := r.gate
	if !r.isUpload {
		return g.TryReserve(r.class, sizeBytes, getHeadroom(sizeBytes))
	}
	// A small budget would otherwise have room for only one upload, however slow.
	headroomBytes := min(getHeadroom(sizeBytes), max(g.GetCapacityBytes()/uploadHeadroomDivisor, 2*protocol.MaxEditBytes))
	// Uploads that each hold a part of their size would otherwise all wait for the others.
	isFirst := g.firstLargeUpload.Load() == r || sizeBytes > firstLargeUploadBytes && g.firstLargeUpload.CompareAndSwap(nil, r)
	previousBytes := g.uploadBytes.Add(int64(sizeBytes)) - int64(sizeBytes)
	mayExceedShare := (isFirst || previousBytes < minTransferBytes) && sizeBytes <= g.GetMaxBytes()
	isReserved := g.tryReserveTransfer(r.class, sizeBytes, headroomBytes, mayExceedShare)
	if !isReserved {
		g.uploadBytes.Add(-int64(sizeBytes))
	}
	return isReserved
}

func (g *Gate) tryReserveTransfer(class admission.Class, sizeBytes, headroomBytes int, mayExceedShare bool) bool {
	if g.TryReserve(class, sizeBytes, headroomBytes) {
		return true
	}
	if mayExceedShare && g.GetFreeBytes(admission.Read) >= min(sizeBytes, minTransferBytes) {
		g.Reserve(class, sizeBytes)
		return true
	}
	return false
}

// WaitToResize repeats TryResize until it succeeds, ctx ends or service.RequestTimeout has passed.
func (r *Reservation) WaitToResize(ctx context.Context, sizeBytes int) *protocol.Error {
	if r.gate.CheckLimit(sizeBytes) != nil {
		return r.TryResize(sizeBytes)
	}
	return retryRefusals(ctx, service.RequestTimeout, func() *protocol.Error { return r.TryResize(sizeBytes) })
}

// Resize sets the size whether or not the budget has room.
func (r *Reservation) Resize(sizeBytes int) {
	if sizeBytes != r.sizeBytes {
		r.gate.Reserve(r.class, sizeBytes-r.sizeBytes)
		if r.isUpload {
			r.gate.uploadBytes.Add(int64(sizeBytes - r.sizeBytes))
		}
		r.sizeBytes = sizeBytes
	}
}

// Release empties the reservation, which may be nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	if r.Resize(0); r.isUpload {
		r.gate.firstLargeUpload.CompareAndSwap(r, nil)
	}
}

// bufferID identifies an immutable buffer.
type bufferID struct {
	first     *byte
	sizeBytes int
}

// HoldBuffers counts output that many clients may share once, until each holder has called ReleaseBuffers.
// That is required also if it returns false, which means that the budget had no room.
func (g *Gate) HoldBuffers(buffers ...[]byte) (hadRoom bool) {
	addedBytes := g.countHolder(buffers, 1)
	return addedBytes == 0 || g.ReserveOutput(addedBytes)
}

// HoldPageBuffers is HoldBuffers for the encoding of a page.
func (g *Gate) HoldPageBuffers(buffers ...[]byte) (hadRoom bool) {
	addedBytes := g.countHolder(buffers, 1)
	return addedBytes == 0 || g.reserveOutput(addedBytes, getPageHeadroom(addedBytes))
}

// HoldCachedBuffers is HoldBuffers for the content of a page. If the cache has reserved the same bytes, it
// releases them when memory is short, so they count toward the headroom.
func (g *Gate) HoldCachedBuffers(buffers ...[]byte) (hadRoom bool) {
	addedBytes := g.countHolder(buffers, 1)
	return addedBytes == 0 || g.reserveOutput(addedBytes, max(0, getPageHeadroom(addedBytes)-min(addedBytes, g.GetCachedBytes())))
}

// CanHoldBesideDocument reports whether HoldCachedBuffers of buffer would add nothing, or would leave the memory
// for the cache to load a document of any size.
func (g *Gate) CanHoldBesideDocument(buffer []byte) bool {
	g.mutex.Lock()
	isHeld := g.holderCounts[bufferID{&buffer[0], len(buffer)}] > 0
	g.mutex.Unlock()
	freeBytes := g.GetFreeBytes(admission.Read) + g.GetCachedBytes() - len(buffer)
	return isHeld || freeBytes >= service.MaxDocumentBytes+getHeadroom(protocol.MaxEditBytes)
}

// ReleaseBuffers ends a HoldBuffers, a HoldPageBuffers or a HoldCachedBuffers.
func (g *Gate) ReleaseBuffers(buffers ...[]byte) { g.ReleaseOutput(g.countHolder(buffers, -1)) }

// countHolder returns the size of the buffers that have gained their first holder, or lost their last.
func (g *Gate) countHolder(buffers [][]byte, delta int) (sizeBytes int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, buffer := range buffers {
		if len(buffer) == 0 {
			continue
		}
		id := bufferID{&buffer[0], len(buffer)}
		previousCount := g.holderCounts[id]
		if g.holderCounts[id] += delta; previousCount+delta == 0 {
			delete(g.holderCounts, id)
		}
		if previousCount == 0 || previousCount+delta == 0 {
			sizeBytes += len(buffer)
		}
	}
	return sizeBytes
}

// ReserveOutput counts output that exists already, and reports whether the budget had room for it.
func (g *Gate) ReserveOutput(sizeBytes int) (hadRoom bool) {
	return g.reserveOutput(sizeBytes, getHeadroom(sizeBytes))
}

func (g *Gate) reserveOutput(sizeBytes, headroomBytes int) (hadRoom bool) {
	previousBytes := g.outputBytes.Add(int64(sizeBytes)) - int64(sizeBytes)
	if hadRoom = g.tryReserveTransfer(admission.Read, sizeBytes, headroomBytes, previousBytes < minTransferBytes); !hadRoom {
		g.Reserve(admission.Read, sizeBytes)
	}
	return hadRoom
}

// ReleaseOutput ends a ReserveOutput.
func (g *Gate) ReleaseOutput(sizeBytes int) {
	g.outputBytes.Add(-int64(sizeBytes))
	g.Release(admission.Read, sizeBytes)
}
