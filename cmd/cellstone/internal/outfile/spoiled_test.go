package outfile

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestTheDraftOutlivesAFileThatCouldNotBeOverwritten(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile("file", []byte("the old"), 0o600), os.Link("file", "link")); err != nil {
		t.Fatal(err)
	}
	f, err := Create("file", 0o600)
	if err != nil {
		t.Fatal(err)
	}
	f.old.Close()
	f.old, _ = os.Open("file") // It takes no write, like a disk that has just failed.
	f.WriteString("the new")
	err = f.Commit()
	f.Close()
	if kept, _ := os.ReadFile(f.Name()); err == nil || !strings.Contains(err.Error(), f.Name()) || string(kept) != "the new" {
		t.Errorf("the draft has %q, and the error is %v", kept, err)
	}
}
