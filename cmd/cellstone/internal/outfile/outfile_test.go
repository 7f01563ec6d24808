package outfile_test

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/cellstone/cellstone/cmd/cellstone/internal/outfile"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func mustHold(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Errorf("%s has %q (%v), want %q", path, got, err, want)
	}
}

func TestAFileIsReplacedUnderEveryNameAndOnlyOnceItIsWhole(t *testing.T) {
	for kind, link := range map[string]func() error{
		"a symbolic link": func() error { return os.Symlink("deep/../file", "name") },
		"a hard link":     func() error { return os.Link("real/file", "name") },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Chdir(t.TempDir())
			must(t, os.MkdirAll("real/deep", 0o755), os.Symlink("real/deep", "deep"), os.WriteFile("real/file", []byte("the old"), 0o600), link())
			must(t, os.Chmod("real/file", 0o664))
			owner := os.Getuid()
			if owner == 0 {
				owner = 4321
				must(t, os.Chown("real/file", owner, owner))
			}
			unfinished, err := outfile.Create("name", 0o600)
			must(t, err)
			_, err = unfinished.WriteString("half")
			unfinished.Close()
			must(t, err)
			mustHold(t, "real/file", "the old")

			for _, text := range []string{"a longer one", "short"} {
				must(t, outfile.Write("name", []byte(text), 0o600))
				mustHold(t, "real/file", text)
				mustHold(t, "name", text)
			}
			info, err := os.Stat("real/file")
			must(t, err)
			if uid := info.Sys().(*syscall.Stat_t).Uid; info.Mode() != 0o664 || int(uid) != owner {
				t.Errorf("it has the mode %v and the owner %d", info.Mode(), uid)
			}
			for folder, want := range map[string]int{".": 3, "real": 2} {
				if entries, _ := os.ReadDir(folder); len(entries) != want {
					t.Errorf("%s has %v", folder, entries)
				}
			}
		})
	}
}

func TestALinkMayLeadToANewFile(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.Symlink("new", "name"), outfile.Write("name", []byte("text"), 0o600))
	mustHold(t, "new", "text")
	if info, _ := os.Stat("new"); info.Mode() != 0o600 {
		t.Errorf("it has the mode %v", info.Mode())
	}
}

func TestADescriptorIsWrittenWhereItStands(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.WriteFile("log", []byte("first "), 0o600))
	log, err := os.OpenFile("log", os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer log.Close()
	must(t, outfile.Write(fmt.Sprint("/dev/fd/", log.Fd()), []byte("second"), 0o600))
	mustHold(t, "log", "first second")
}

func TestANamedPipeIsWrittenAndNotReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, syscall.Mkfifo("pipe", 0o600))
	pipe, err := os.OpenFile("pipe", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	must(t, err)
	defer pipe.Close()
	must(t, outfile.Write("pipe", []byte("text"), 0o600))
	if got, err := io.ReadAll(pipe); string(got) != "text" {
		t.Errorf("the pipe gave %q and %v", got, err)
	}
}

func TestANameThatCannotBeAFileIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.Symlink("loop", "loop"))
	for _, name := range []string{".", "loop", "missing/file", "missing/", "", "/dev/fd/999"} {
		if f, err := outfile.Create(name, 0o600); err == nil {
			f.Close()
			t.Errorf("%q was accepted", name)
		}
	}
}
