// Package allocation allocates the buffers of large documents without exceeding the runtime's memory limit.
package allocation

import (
	"runtime"
	"unsafe"
)

// LargeBytes is the size from which an allocation follows a garbage collection. The runtime otherwise exceeds its
// limit by that size, until the next collection has freed the garbage of the previous step.
const LargeBytes = 32 << 20

// MakeSlice returns an empty slice with capacity. A large one takes too long for the event loop.
func MakeSlice[T any](capacity int) []T {
	if capacity*int(unsafe.Sizeof(*new(T))) >= LargeBytes {
		runtime.GC()
	}
	return make([]T, 0, capacity)
}
