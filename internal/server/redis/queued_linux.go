package redis

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// queuedBytes returns how many bytes the kernel holds for a socket's reader, or zero if it cannot tell.
func queuedBytes(socket net.Conn) (queued int) {
	withDescriptor, ok := socket.(syscall.Conn)
	if !ok {
		return 0
	}
	raw, err := withDescriptor.SyscallConn()
	if err != nil {
		return 0
	}
	// These fail only if the socket is closed, which the next read reports.
	_ = raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return queued
}
