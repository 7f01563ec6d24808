package redis

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// control calls f with a socket's descriptor. It does nothing if the socket is closed, which the next read reports.
func control(socket net.Conn, f func(fd int)) {
	withDescriptor, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := withDescriptor.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { f(int(fd)) })
}

// queuedBytes returns how many bytes the kernel holds for a socket's reader, or zero if it cannot tell.
func queuedBytes(socket net.Conn) (queued int) {
	control(socket, func(fd int) { queued, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
	return queued
}

// sinceLastData returns how long ago the kernel last received data for a socket, or zero if it cannot tell.
func sinceLastData(socket net.Conn) (age time.Duration) {
	control(socket, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

// deliveredBytes returns how many of the bytes written to a socket its peer has acknowledged, or zero if it cannot tell.
func deliveredBytes(socket net.Conn) (delivered uint64) {
	control(socket, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			delivered = info.Bytes_acked
		}
	})
	return delivered
}

// growReceiveBuffer asks for room for so many bytes, and returns the size of the buffer, or zero if it cannot tell.
//
// Linux grows the buffer to hold a socket's low-water mark, and leaves it so when the mark is lowered. SO_RCVBUF would
// be held to net.core.rmem_max, which is often 208 KiB, and would turn the buffer's automatic tuning off.
func growReceiveBuffer(socket net.Conn, bytes int) (size int) {
	control(socket, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) // The size says whether it worked.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		size, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	})
	return size
}
