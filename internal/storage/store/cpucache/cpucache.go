// Package cpucache asks the processor to fetch memory ahead of its use. A cache miss that is waited for costs fifteen
// times as much as one that overlaps with others, and Go has the instruction only within its runtime.
package cpucache

import "unsafe"

const lineSize = 64

// Prefetch starts to fetch a value.
func Prefetch[T any](p *T) { prefetchLines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// PrefetchBytes starts to fetch the first n bytes of b.
func PrefetchBytes(b []byte, n int) {
	prefetchLines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(n, len(b))))
}

func prefetchLines(p unsafe.Pointer, size uintptr) {
	for line, end := uintptr(p)&^(lineSize-1), uintptr(p)+size; line < end; line += lineSize {
		prefetch(line)
	}
}
