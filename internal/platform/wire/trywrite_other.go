//go:build !linux

package wire

// writeDescriptor writes nothing. Only nodes need it, and they run on Linux.
func writeDescriptor(uintptr, []byte) int { return 0 }
