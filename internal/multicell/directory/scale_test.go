package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// fullSizeWorld has 27 cells of 1,500 nodes, and 1,000 tables.
func fullSizeWorld(b *testing.B) *world {
	w := newWorld(1, b.Fatalf)
	b.Cleanup(w.scheduler.Close)
	for i := range 27 {
		w.addCell(fmt.Sprint([]string{"east", "west", "north"}[i%3], "-", i/3+1), 1500)
	}
	w.mustSettle(time.Hour)
	w.unchecked = true
	for i := range ownTablesUnasked {
		w.mustCreate(adminapi.TableSpec{Name: fmt.Sprint("table-", i)})
	}
	w.scheduler.Go(func(t *actor.Task) { // The rest are created in one change, to save time.
		w.current.change(t, func(d *draft) error {
			for i := ownTablesUnasked; i < 999; i++ {
				if _, err := d.provideTable(adminapi.TableSpec{Name: fmt.Sprint("table-", i), Replicas: 3}); err != nil {
					b.Error(err)
				}
			}
			return nil
		})
	})
	w.run(time.Second)
	w.mustSettle(time.Hour)
	return w
}

func BenchmarkAFullSizeFleet(b *testing.B) {
	w := fullSizeWorld(b)
	b.Run("plan", func(b *testing.B) {
		for b.Loop() {
			newDraft(w.current.record.Value, w.current.view, w.current.cfg.Pace, nil).plan()
		}
		b.ReportMetric(float64(len(w.stored.Spans)), "spans")
	})
	b.Run("overview", func(b *testing.B) {
		for b.Loop() {
			newDraft(w.current.record.Value, w.current.view, w.current.cfg.Pace, nil).overview(w.current.view.cells)
		}
	})
	b.Run("create, in all cells", func(b *testing.B) {
		written := w.rows.Written
		clear(w.traffic)
		for b.Loop() {
			w.mustCreate(adminapi.TableSpec{Name: fmt.Sprint("later-", len(w.stored.SharedTables))})
		}
		b.ReportMetric(float64(w.rows.Written-written)/float64(b.N), "stored-bytes/op")
		b.ReportMetric(float64(w.traffic["east-1"])/float64(b.N), "bytes-to-a-cell/op")
	})
}
