package wire

import (
	"syscall"
	"unsafe"
)

// writeDescriptor writes to a socket that never blocks, so Go's scheduler need not be told of the call.
func writeDescriptor(fd uintptr, b []byte) int {
	n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0
	}
	return int(n)
}
