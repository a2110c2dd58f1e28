//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange does not wait for the memory, as a load would. The standard library does not export the instruction.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, sizeBytes uintptr)
