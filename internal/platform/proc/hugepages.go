package proc

import (
	"iter"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// GatherHugePages has the kernel move this process's private memory into huge pages, wherever nearly all of one is resident
// already. So it adds at most a sixteenth to what is resident, and no page fault ever waits for a huge page to be found.
// It calls pause after each page, and stops if that returns false. Before Linux 6.1 it does nothing.
func GatherHugePages(pause func() bool) {
	resident := make([]byte, hugePage/os.Getpagesize())
	for page := range privateHugePages() {
		// Either call fails harmlessly if the memory has been unmapped meanwhile.
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, page, hugePage, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
			continue
		}
		count := 0
		for _, state := range resident {
			count += int(state & 1)
		}
		if count < len(resident)-len(resident)/17 {
			continue
		}
		unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE)
		if !pause() {
			return
		}
	}
}

// privateHugePages yields the address of each place for a huge page in the writable memory that no file backs.
func privateHugePages() iter.Seq[uintptr] {
	return func(yield func(uintptr) bool) {
		maps, _ := os.ReadFile("/proc/self/maps")
		for line := range strings.Lines(string(maps)) {
			fields := strings.Fields(line) // The addresses, permissions, offset, device and inode.
			if len(fields) < 5 || fields[1] != "rw-p" || fields[4] != "0" {
				continue
			}
			from, to, _ := strings.Cut(fields[0], "-")
			start, _ := strconv.ParseUint(from, 16, 64)
			end, _ := strconv.ParseUint(to, 16, 64)
			for page := (start + hugePage - 1) &^ (hugePage - 1); page+hugePage <= end; page += hugePage {
				if !yield(uintptr(page)) {
					return
				}
			}
		}
	}
}
