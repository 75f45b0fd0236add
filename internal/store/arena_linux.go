//go:build cgo

package store

// Pebble takes its cache from C's allocator, and glibc gives each thread an arena of its
// own. Once the rows outgrow the cache, blocks are freed in one arena and wanted in another,
// and a cache of 256 MiB comes to hold three times that. So there is one arena. It must be
// said before Go starts its threads.

/*
#include <malloc.h>

__attribute__((constructor)) static void oneArena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
