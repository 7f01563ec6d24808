package fault

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A counter counts the changes to a rules file, in memory that all of a fleet's
// processes share. Reading it costs one load, so it can be checked before every
// send and sync. A notification would come a little late, and a process that
// woke from a pause would get a few messages through a cut.
type counter struct {
	value *atomic.Uint64
}

const counterSize = 8

func openCounter(rulesPath string) (*counter, error) {
	file, err := os.OpenFile(rulesPath+".changes", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(counterSize); err != nil {
		return nil, err
	}
	page, err := unix.Mmap(int(file.Fd()), 0, counterSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	c := &counter{value: (*atomic.Uint64)(unsafe.Pointer(&page[0]))}
	runtime.AddCleanup(c, func(page []byte) { unix.Munmap(page) }, page)
	return c, nil
}

func (c *counter) load() uint64 {
	n := c.value.Load()
	runtime.KeepAlive(c)
	return n
}

func (c *counter) raise() {
	c.value.Add(1)
	runtime.KeepAlive(c)
}
