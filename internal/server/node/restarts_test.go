package node

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// On a noNewFiles disk, only files that exist can be written. The tests of the cellstone command use real full disks.
type noNewFiles struct{ vfs.FS }

func (noNewFiles) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, syscall.ENOSPC }

// Each start reads what the last one wrote to a file that had been used before.
func TestTheLogAndTheStoreOpenAgainAndAgainOnAFullDisk(t *testing.T) {
	cfg := Config{DataDir: t.TempDir(), LogSize: 1 << 20, Memory: 256 << 20, Logger: slog.New(slog.DiscardHandler)}
	for start := range uint64(24) {
		var disk vfs.FS = noNewFiles{vfs.Default}
		if start == 0 {
			disk = vfs.Default
		}
		fs := newReserve(t.Context(), cfg, disk, func() {})
		done := make(chan error, 1)
		go func() { done <- openAndVote(fs, cfg, start) }()
		for waiting := true; waiting; {
			select {
			case err := <-done:
				if err != nil {
					t.Fatalf("start %d: %v", start, err)
				}
				waiting = false
			case <-time.After(time.Millisecond):
				if fs.Waiting() {
					t.Fatalf("start %d waits for space", start)
				}
			}
		}
		if start == 0 {
			if err := fs.Refill(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// openAndVote checks what the earlier starts have stored, and stores the next term.
func openAndVote(fs vfs.FS, cfg Config, term uint64) error {
	log, rows, err := openDisk(fs, cfg, func(error) {})
	if err != nil {
		return err
	}
	defer log.Close()
	defer rows.Close()
	if term == 0 {
		err = rows.MarkWhole()
	}
	if whole, _ := rows.Whole(); !whole {
		return fmt.Errorf("the store has lost its contents: %v", err)
	}
	r := log.Attach(1, 1, raftlog.Position{})
	if got := r.HardState().GetTerm(); got != term {
		return fmt.Errorf("the log has term %d", got)
	}
	r.Save(&pb.Message{Term: new(term + 1)})
	return log.Take().Perform()
}
