package node

import (
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A node touches each of many documents rarely, so with small pages most of its accesses miss the TLB. Most distributions grant
// transparent huge pages only on request, for which the Go runtime has no setting. But the runtime allocates from the lowest
// free address, and keeps the address space that it has once mapped, and with it the advice.
const (
	// heapBlockBytes bounds the memory that a reservation touches: the runtime clears a block only if it overlaps used pages.
	heapBlockBytes = 16 << 20
	// The first smallBlockCount blocks keep small pages, so that a node with little work does not round its memory up.
	smallBlockCount = 2
	maxBlockCount   = 128
)

// heapReservation is the address space into which the heap of the process grows.
var heapReservation struct {
	once      sync.Once
	addresses []uintptr
}

// reserveHeap makes the runtime map heapBytes of address space, which takes no memory.
func reserveHeap(heapBytes int) {
	heapReservation.once.Do(func() {
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		blocks := make([][]byte, min(heapBytes/heapBlockBytes, maxBlockCount))
		for index := range blocks {
			if blocks[index] = make([]byte, heapBlockBytes); index >= smallBlockCount {
				heapReservation.addresses = append(heapReservation.addresses, uintptr(unsafe.Pointer(&blocks[index][0])))
			}
		}
		clear(blocks)
		debug.FreeOSMemory()
	})
}

// adviseHugePages turns huge pages on or off for the reserved heap. While they are on, the kernel fills the gaps in a sparse heap.
func adviseHugePages(isEnabled bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if isEnabled {
		advice = unix.MADV_HUGEPAGE
	}
	for _, address := range heapReservation.addresses {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, heapBlockBytes, advice) // A kernel without huge pages refuses.
	}
}
