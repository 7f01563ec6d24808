package backup

import (
	"errors"
	"math"
	"testing"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// linkOf returns a backup with an empty file for each table.
func linkOf(cut kv.Timestamp, file File, tables ...string) *Manifest {
	m := &Manifest{Fleet: "shop", Cut: cut}
	for _, file.Table = range tables {
		file.Last = math.MaxUint64
		m.Tables, m.Files = append(m.Tables, adminapi.TableSpec{Name: file.Table}), append(m.Files, file)
	}
	return m
}

func TestALaterLossTakesFromABackupOnlyWhatAFailoverCouldDrop(t *testing.T) {
	for _, c := range []struct {
		unconfirmed bool
		final, want int
	}{{false, 1, 1}, {true, 1, 0}, {false, 2, 0}} {
		links := chain{linkOf(10, File{}, "t"), linkOf(20, File{Unconfirmed: c.unconfirmed}, "t"), linkOf(30, File{LossEpoch: 2}, "t")}
		order := ChangeFile{Name: "order", Changes: 1}
		links[1].store = Folder(t.TempDir())
		must(t, order.write(t.Context(), links[1].store, appendChange(nil, &changefeed.Change{Key: []byte("order"), Epoch: 1, Version: 15})))
		links[0].Feeds = []Feed{{Table: "t"}}
		links[1].Feeds = []Feed{{Table: "t", Continues: true, Files: []ChangeFile{order}}}
		links[2].Feeds = []Feed{{Table: "t", Continues: true, Files: []ChangeFile{{Dropped: &Dropped{Last: math.MaxUint64, AfterEpoch: 1, AfterVersion: 12}}}}}

		m := &Moment{Manifest: links[c.final], chain: links, final: c.final, through: links[c.final].Cut}
		must(t, m.add(t.Context(), "t"))
		var rows []eval.Keyed
		if m.overlay != nil {
			must(t, m.overlay.read(&links[0].Files[0], func(b block) error {
				rows = append(rows, b.rows...)
				return nil
			}))
		}
		if m.Close(); len(rows) != c.want {
			t.Errorf("%+v: the moment has %d rows", c, len(rows))
		}
	}
}

func TestAnIncrementCopiesInFullIfAFailoverGoesBackPastAnEarlierLoss(t *testing.T) {
	r := partReader{follower: &follower{previous: linkOf(20, File{LossEpoch: 2}, "t")}, feed: &Feed{Table: "t", Continues: true}}
	for epoch, isGap := range map[uint64]bool{1: true, 2: false} {
		if err := r.noteDropped(t.Context(), &Dropped{Last: math.MaxUint64, AfterEpoch: epoch}); errors.Is(err, changefeed.ErrTooOld) != isGap {
			t.Errorf("a notice back to epoch %d gave %v", epoch, err)
		}
	}
}

func TestADroppedTablesCopyIsDoubtedAfterAFailover(t *testing.T) {
	for lossEpoch, doubted := range map[uint64]bool{0: false, 2: true} {
		c := chain{linkOf(10, File{Unconfirmed: true}, "t", "other"), linkOf(20, File{LossEpoch: lossEpoch}, "other")}
		if (c.doubter("t") != nil) != doubted {
			t.Errorf("with the loss epoch %d, the copy is doubted: %v", lossEpoch, !doubted)
		}
	}
}
