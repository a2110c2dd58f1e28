package storage

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim_heap(void) { malloc_trim(0); }
#else
static void trim_heap(void) {}
#endif
*/
import "C"

// trimCacheHeap returns freed blocks to the operating system. With cgo, Pebble gets them from malloc.
func trimCacheHeap() { C.trim_heap() }
