package record

import (
	"os"
	"path/filepath"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// watchMachine notes each time that a short sleep or a small sync takes far too long.
func (r *recorder) watchMachine() error {
	r.wg.Go(func() {
		for last := history.Now(); r.sleep(20 * time.Millisecond); last = history.Now() {
			if history.Now()-last > history.Millis(100) {
				r.h.Pauses = append(r.h.Pauses, [2]history.Time{last, history.Now()})
			}
		}
	})
	f, err := os.Create(filepath.Join(r.dir, "probe"))
	if err != nil {
		return err
	}
	r.wg.Go(func() {
		defer os.Remove(f.Name())
		defer f.Close()
		for r.sleep(100 * time.Millisecond) {
			begin := history.Now()
			f.WriteAt([]byte(begin.String()), 0)
			if f.Sync(); history.Now()-begin > history.Millis(300) {
				r.h.SlowSyncs = append(r.h.SlowSyncs, [2]history.Time{begin, history.Now()})
			}
		}
	})
	return nil
}
