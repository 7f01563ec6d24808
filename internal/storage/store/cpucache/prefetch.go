//go:build amd64 || arm64

package cpucache

// prefetch never faults, whatever the address.
func prefetch(address uintptr)
