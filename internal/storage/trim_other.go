//go:build !cgo

package storage

// trimCacheHeap has nothing to do, because without cgo Pebble's blocks are on the Go heap.
func trimCacheHeap() {}
