package proc

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A DeletedFile has no name left, and keeps its space until the last process has closed and unmapped it.
type DeletedFile struct {
	Device, Inode uint64
	Bytes         int64
}

// DeletedFiles lists the deleted files of its own user that the process has open or has mapped, perhaps more than once.
// So it leaves out a library that an upgrade has replaced.
//
// To examine a mapped file takes CAP_SYS_ADMIN. Without it, the length of each shared mapping stands for its file's size.
func (p Process) DeletedFiles() (files []DeletedFile) {
	uid, _ := p.Owner()
	examine := func(link string) error {
		info, err := os.Stat(p.Path(link))
		if err != nil {
			return err
		}
		const blockSize = 512 // The unit of Stat_t.Blocks.
		if stat := info.Sys().(*syscall.Stat_t); info.Mode().IsRegular() && stat.Nlink == 0 && (int(stat.Uid) == uid || uid == 0) {
			files = append(files, DeletedFile{Device: stat.Dev, Inode: stat.Ino, Bytes: stat.Blocks * blockSize})
		}
		return nil
	}
	descriptors, _ := os.ReadDir(p.Path("fd"))
	for _, descriptor := range descriptors {
		examine("fd/" + descriptor.Name())
	}
	mappings, _ := os.ReadFile(p.Path("maps"))
	for line := range strings.Lines(string(mappings)) {
		if !strings.HasSuffix(line, " (deleted)\n") {
			continue
		}
		var start, end, offset, inode uint64
		var major, minor uint32
		var mode string
		fmt.Sscanf(line, "%x-%x %s %x %x:%x %d", &start, &end, &mode, &offset, &major, &minor, &inode)
		err := examine(fmt.Sprintf("map_files/%x-%x", start, end))
		if errors.Is(err, fs.ErrPermission) && strings.HasSuffix(mode, "s") {
			files = append(files, DeletedFile{Device: unix.Mkdev(major, minor), Inode: inode, Bytes: int64(end - start)})
		}
	}
	return files
}
