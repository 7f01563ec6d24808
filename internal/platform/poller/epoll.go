package poller

import (
	"encoding/binary"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls in this file bypass Go's scheduler. Telling it of a call wakes its monitor thread, which then polls
// every 20 µs for a while, and that costs more than the call.

// An epoll is the descriptor of an epoll instance. Its events carry an ID in place of a descriptor, which may be reused.
type epoll int

func (e epoll) control(op, fd int, events uint32, id int32) error {
	return unix.EpollCtl(int(e), op, fd, &unix.EpollEvent{Events: events, Fd: id})
}

// ready returns the events that have occurred, without waiting.
func (e epoll) ready(room []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return room[:n]
}

// sleep blocks the thread until there is an event, or for timeout. Go interrupts it with a signal to stop the world.
// It uses ppoll, because epoll's own timeout is in milliseconds before Linux 5.11.
func (e epoll) sleep(timeout unix.Timespec) (interrupted bool) {
	fd := unix.PollFd{Fd: int32(e), Events: unix.POLLIN}
	_, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fd)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return errno == unix.EINTR
}

var eventfdOne = binary.NativeEndian.AppendUint64(nil, 1)

// transfer reads or writes a descriptor that never blocks.
func transfer(call uintptr, fd int, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
