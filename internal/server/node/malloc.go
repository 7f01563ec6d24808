//go:build cgo && linux

package node

// With cgo, Pebble takes its block cache and its memtables from malloc. By default glibc gives threads arenas of their
// own, and a block that is freed stays in the arena that it came from. Goroutines move between threads, so the arenas
// together grow to several times what is in use, and the node passes --memory. One arena holds the cache only once.
// A fixed threshold for mmap makes a memtable go back to the kernel when it is freed. See journal/bugs/1086.
//
// This has to run before the Go runtime starts its threads, so it is a constructor.

/*
#include <malloc.h>

__attribute__((constructor)) static void cellstone_limit_malloc(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
#endif
}
*/
import "C"
