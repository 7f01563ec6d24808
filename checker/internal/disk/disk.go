// Package disk makes the faults of disks that the dev commands cannot.
package disk

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"syscall"
	"unsafe"
)

// PowerCutMain does to each node what a power cut would. It stops the process, and shuts its ext4 file system down
// without flushing data or the journal. What was not synced is gone once the file system has been mounted again.
func PowerCutMain(args []string) error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
	var mounts []*os.File
	var pids []int
	for _, arg := range args {
		mount, text, _ := strings.Cut(arg, "=")
		var here, above syscall.Stat_t
		if syscall.Stat(mount, &here) != nil || syscall.Stat(mount+"/..", &above) != nil || here.Dev == above.Dev {
			return fmt.Errorf("%s is not a file system of its own", mount)
		}
		f, err := os.Open(mount)
		if err != nil {
			return err
		}
		mounts = append(mounts, f)
		if pid, _ := strconv.Atoi(text); pid > 0 {
			pids = append(pids, pid)
		}
	}
	for _, pid := range pids {
		syscall.Kill(pid, syscall.SIGSTOP)
	}
	for _, f := range mounts {
		flags := uint32(noLogFlush)
		if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, f.Fd(), shutdown, uintptr(unsafe.Pointer(&flags))); errno != 0 {
			return fmt.Errorf("cannot shut %s down: %w", f.Name(), errno)
		}
	}
	return nil
}

// FlipMain changes one bit in each file, before any run of zeros at its end.
func FlipMain(args []string) error {
	for _, path := range args {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		used := len(strings.TrimRight(string(data), "\x00"))
		if used == 0 {
			continue
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		at := rand.IntN(used)
		if _, err := f.WriteAt([]byte{data[at] ^ 1<<rand.IntN(8)}, int64(at)); err != nil {
			return err
		}
		fmt.Println(path, at, "of", used)
		f.Close()
	}
	return nil
}
