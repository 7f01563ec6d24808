package wire

import (
	"bytes"
	"net"
	"syscall"
)

// MaxTryWrite is the most that is worth giving to TryWriteFrames. More would seldom fit in a socket, and is better
// copied and encrypted on a goroutine that may wait.
const MaxTryWrite = 128 << 10

// TryWrite writes as much of b as conn takes without waiting, which may be nothing. It leaves any error for the next
// Write to find. A connection that wraps another takes part by having a TryWrite method.
func TryWrite(conn net.Conn, b []byte) (n int) {
	switch conn := conn.(type) {
	case interface{ TryWrite([]byte) int }:
		return conn.TryWrite(b)
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { n = writeDescriptor(fd, b) })
		}
	}
	return n
}

// TryWriteFrames is WriteFrames for a goroutine that must not wait. No other write may be under way. Unless it is done,
// the connection's next write must be a WriteFrames that begins with rest, even if that is empty.
func TryWriteFrames(conn net.Conn, frames ...[]byte) (rest []byte, done bool) {
	if secure, ok := conn.(*SecureConn); ok {
		return nil, secure.tryWriteAll(frames)
	}
	if rest = frames[0]; len(frames) > 1 {
		rest = bytes.Join(frames, nil)
	}
	rest = rest[TryWrite(conn, rest):]
	return rest, len(rest) == 0
}
