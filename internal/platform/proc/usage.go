package proc

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// SharesParentsMemory reports whether the process has the same address space as its parent. A child of vfork or
// posix_spawn has, until it runs another program, and /proc then shows all the parent's memory in both.
func (p Process) SharesParentsMemory() bool {
	const compareAddressSpaces = 1 // KCMP_VM
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(p.PID), uintptr(p.Parent()), compareAddressSpaces)
	if errno == 0 {
		return order == 0
	}
	// Containers often forbid kcmp(2). A thread of the parent sleeps in the kernel until a child of vfork has run a program.
	const hasRunNoProgram = 0x40 // PF_FORKNOEXEC
	s, _ := p.stat()
	return s.flags&hasRunNoProgram != 0 && !Of(s.parent).allThreads("RSTtZX")
}

// OwnMemory returns the bytes of the process's memory that no file backs. A page that several processes share is
// divided among them. It returns false if the kernel does not let the caller see that.
func (p Process) OwnMemory() (bytes int, known bool) {
	return p.sumSizes("smaps_rollup", "Pss_Anon:", "Pss_Shmem:", "SwapPss:")
}

// UndividedMemory is OwnMemory with each shared page counted in full, which anybody may see. A kernel that does not tell
// such pages from those of files gives the resident size.
func (p Process) UndividedMemory() int {
	if bytes, known := p.sumSizes("status", "RssAnon:", "RssShmem:", "VmSwap:"); known {
		return bytes
	}
	return p.Usage().Resident
}

// BytesWritten returns how much the process, and the children that it has waited for, have given the disks to write.
func (p Process) BytesWritten() (bytes int64) {
	text, _ := os.ReadFile(p.Path("io"))
	_, count, _ := strings.Cut(string(text), "\nwrite_bytes:")
	fmt.Sscan(count, &bytes)
	return bytes
}

// sumSizes adds up some lines of a file in /proc, and reports whether it has the first.
func (p Process) sumSizes(file string, fields ...string) (bytes int, found bool) {
	text, _ := os.ReadFile(p.Path(file))
	for line := range strings.Lines(string(text)) {
		var field string
		var kib int
		fmt.Sscan(line, &field, &kib)
		if slices.Contains(fields, field) {
			bytes, found = bytes+kib<<10, found || field == fields[0]
		}
	}
	return bytes, found
}

// FilesOpenForWriting describes the regular files that the process can write to, including deleted ones.
func (p Process) FilesOpenForWriting() (files []fs.FileInfo) {
	descriptors, _ := os.ReadDir(p.Path("fd"))
	for _, descriptor := range descriptors {
		// The permissions of the link show the mode in which the file was opened.
		link, err := descriptor.Info()
		if err != nil || link.Mode()&0o200 == 0 {
			continue
		}
		file, err := os.Stat(p.Path("fd/" + descriptor.Name()))
		if err == nil && file.Mode().IsRegular() {
			files = append(files, file)
		}
	}
	return files
}
