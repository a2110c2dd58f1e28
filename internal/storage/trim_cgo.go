package storage

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim_heap(void) { malloc_trim(0); }
// Each thread that fills the block cache would get its own arena, which keeps its freed blocks: 90 MiB for a cache of 16.
__attribute__((constructor)) static void share_arena(void) { mallopt(M_ARENA_MAX, 1); }
#else
static void trim_heap(void) {}
#endif
*/
import "C"

// trimCacheHeap returns freed blocks to the operating system. With cgo, Pebble gets them from malloc.
func trimCacheHeap() { C.trim_heap() }
