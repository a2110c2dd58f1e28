// Package prefetch brings memory into the processor's cache before its use.
//
// A node touches each of many documents rarely, so a step waits mostly for a chain of dependent cache misses. The misses of
// different documents are independent, so a caller that has a batch prefetches one link of every chain at a time.
// journal/decisions/mass-opens.md has the figures.
package prefetch

import "unsafe"

const (
	// MaxBatchSize is a number of documents whose objects fit the second-level cache many times.
	MaxBatchSize = 32
	// MinBatchSize is the smallest batch that gains more than its lookups cost.
	MinBatchSize = 3
)

// Object prefetches all of *object, which may be nil.
func Object[T any](object *T) {
	if object != nil {
		prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// Enclosing prefetches the Outer whose first field is *first, which may be nil. If first is in no Outer, it prefetches
// unrelated memory, which is harmless because the instruction never faults.
func Enclosing[Outer, First any](first *First) {
	if first != nil {
		var outer *Outer
		prefetchRange(unsafe.Pointer(first), unsafe.Sizeof(*outer))
	}
}

// Slice prefetches the elements of slice.
func Slice[T any](slice []T) {
	if len(slice) > 0 {
		prefetchRange(unsafe.Pointer(&slice[0]), uintptr(len(slice))*unsafe.Sizeof(slice[0]))
	}
}

// String prefetches the bytes of text.
func String(text string) { Slice(unsafe.Slice(unsafe.StringData(text), len(text))) }
