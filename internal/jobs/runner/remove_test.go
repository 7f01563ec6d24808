package runner

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A task decides how deep its folders go, so deleting them must need neither a descriptor nor a path for each level.
func TestFoldersOfAnyDepthAreDeletedAtLittleCost(t *testing.T) {
	const openFiles, depth = 512, 1000
	top := filepath.Join(t.TempDir(), "work")
	t.Cleanup(func() { exec.Command("rm", "-rf", top).Run() })
	if err := os.Mkdir(top, 0o700); err != nil {
		t.Fatal(err)
	}
	name := strings.Repeat("d", 255)
	fd, err := unix.Open(top, unix.O_DIRECTORY, 0)
	for i := 0; i < depth && err == nil; i++ {
		parent := fd
		if err = unix.Mkdirat(parent, name, 0o700); err == nil {
			fd, err = unix.Openat(parent, name, unix.O_DIRECTORY, 0)
		}
		unix.Close(parent)
	}
	if err != nil {
		t.Fatal(err)
	}
	unix.Close(fd)

	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: openFiles, Max: limit.Max})
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err = RemoveAll(top)
	runtime.ReadMemStats(&after)

	if _, missing := os.Lstat(top); missing == nil {
		t.Errorf("the folder is still there: %s", brief(fmt.Sprint(err)))
	}
	if used := (after.TotalAlloc - before.TotalAlloc) >> 20; used > 32 {
		t.Errorf("%d nested folders took %d MiB of allocations", depth, used)
	}
}

func TestDeletingAFolderFollowsNoLinkAndMissesNoEntry(t *testing.T) {
	dir := t.TempDir()
	const script = `mkdir -p kept work/a/b work/wide && touch kept/file
ln -s ../kept work/link && ln -s "$PWD/kept" work/a/b/link
cd work/wide && seq 1500 | xargs touch && chmod 0 ../a/b ../a ..`
	build := exec.Command("sh", "-ec", script)
	build.Dir = dir
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if err := RemoveAll(filepath.Join(dir, "work")); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "kept/file")); err != nil {
		t.Error(err)
	}
}
