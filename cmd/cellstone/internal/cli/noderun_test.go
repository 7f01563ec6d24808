package cli

import (
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cellstone/cellstone/internal/server/node"
)

func TestAShortageIsNoMistakeInTheSettings(t *testing.T) {
	for cause, want := range map[syscall.Errno]bool{
		syscall.ENOENT: true, syscall.EACCES: true, syscall.ENOTDIR: true,
		syscall.ENOSPC: false, syscall.EIO: false, syscall.EROFS: false, syscall.ENFILE: false, syscall.ENOMEM: false,
	} {
		err := fmt.Errorf("%w: %w", node.ErrBadConfig, &fs.PathError{Op: "mkdir", Path: "data", Err: cause})
		if got := needsAPerson(err); got != want {
			t.Errorf("%v: got %v", err, got)
		}
	}
}
