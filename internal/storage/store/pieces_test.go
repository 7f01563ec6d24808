package store

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// stagePieces takes pieces from each source in turn, the last first.
func (r rig) stagePieces(pieces int, sources ...*Export) (staged []*Import) {
	for n := pieces - 1; n >= 0; n-- {
		piece := Piece{Number: n, Of: pieces}
		export := sources[n%len(sources)].Piece(piece)
		im := r.ImportPiece(uint64(n), export.State, piece)
		for !export.Done() {
			chunk, err := export.Next(200)
			r.must(err)
			r.must(im.Add(chunk))
		}
		r.must(im.Finish(export.Digest()))
		staged = append(staged, im)
	}
	return staged
}

// fillEverySection gives a new replica keys all over each section.
func (r rig) fillEverySection() *Export {
	state := r.created(1)
	r.writing.Lock()
	batch := r.db.NewBatch()
	for _, sec := range tree.DataSections {
		for i := range 16 {
			p := keyspace.Whole(1).Slice(i, 16).Last
			if sec == tree.Backlog {
				p = 0
			}
			batch.Set(tree.DataKey(nil, sec, 1, p, []byte{byte(i)}), []byte("v"), nil)
		}
	}
	r.must(r.commit(batch))
	r.writing.Unlock()
	return r.ExportSettled(*state)
}

func TestAnyNumberOfPiecesCarriesEverySection(t *testing.T) {
	source := open(t, vfs.NewMem())
	defer source.close()
	export := source.fillEverySection()
	defer export.Close()
	for pieces := MinPieces; pieces < MinPieces+20; pieces++ {
		receiver := open(t, vfs.NewMem())
		whole := receiver.Import(math.MaxUint64, export.State)
		receiver.must(whole.Assemble(receiver.stagePieces(pieces, export)))
		receiver.must(whole.Install(export.State.Range.Bounds))
		if receiver.dump() != source.dump() {
			t.Errorf("a copy in %d pieces differs from its source", pieces)
		}
		receiver.close()
	}
}

func TestPiecesThatDoNotMakeUpTheReplicaAreRefused(t *testing.T) {
	source := open(t, vfs.NewMem())
	defer source.close()
	export := source.fillEverySection()
	defer export.Close()
	pieces := MinPieces + 2
	for missing := range pieces {
		receiver := open(t, vfs.NewMem())
		staged := receiver.stagePieces(pieces, export)
		staged[missing] = staged[(missing+1)%pieces]
		if receiver.Import(math.MaxUint64, export.State).Assemble(staged) == nil {
			t.Errorf("a replica was assembled without piece %d", pieces-1-missing)
		}
		receiver.close()
	}
}

// Two sources that have spilled at different moments lose the replica after they have frozen it. The receiver must then
// find every row and record through its filters, both at once and after a power loss.
func TestPiecesMakeAWholeReplicaThoughTheirSourcesHaveErasedIt(t *testing.T) {
	const count = 300
	pieces := MinPieces + 20
	positions := edges[:len(edges):len(edges)]
	for i := range keyspace.Position(count) {
		positions = append(positions, math.MaxUint64/count*i+0x1000)
	}
	for i := 1; i <= pieces-MinPieces; i++ {
		edge := keyspace.Whole(1).Slice(i, pieces-MinPieces+1).First
		positions = append(positions, edge-1, edge)
	}
	undated := kv.RequestID{Session: 7, Seq: 8}

	var exports []*Export
	var want uint64
	for _, spillEvery := range []int{7, 100} {
		source := openInBulk(t, vfs.NewMem())
		defer source.close()
		state := source.created(1)
		for i, p := range positions {
			e := filling("a", p)
			e.Retries = append(e.Retries, eval.Retry{Position: p, ID: undated, Record: []byte("u"), Lasting: i%2 == 0})
			e.Kept, e.Ship, e.Meta.Clock, e.Meta.Window.Slot = e.Changes, true, kv.Timestamp(10+i), i%eval.Slots
			e.Meta.Window.Newest[0] = requestID.Born
			if source.must(source.Apply([]Update{quick(state, e)})); i%spillEvery == 0 {
				source.must(source.Spill())
			}
		}
		want = source.contents(1)
		export, err := source.Export(1)
		source.must(err)
		defer export.Close()
		exports = append(exports, export)
		source.must(source.Apply([]Update{{State: *state, Erase: true}}))
		source.must(source.CollectRetryFiles(t.Context()))
		source.must(source.Compact(t.Context(), state.Range.Bounds))
	}

	fs := vfs.NewCrashableMem()
	receiver := openInBulk(t, fs)
	defer receiver.close()
	frozen := exports[0].State
	whole := receiver.Import(math.MaxUint64, frozen)
	receiver.must(whole.Assemble(receiver.stagePieces(pieces, exports...)))
	receiver.must(whole.Install(frozen.Range.Bounds))

	restarted := openInBulk(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.close()
	for _, r := range []rig{receiver, restarted} {
		r.must(r.Apply([]Update{quick(new(frozen), eval.Effects{Meta: frozen.Meta})})) // Only then are the filters asked.
		for _, p := range positions {
			if record, _, err := r.Retry(1, p, undated); r.at(1, p) != "axa" || string(record) != "u" {
				t.Fatalf("position %x holds %q and %q: %v", p, r.at(1, p), record, err)
			}
		}
		if r.contents(1) != want {
			t.Error("the copy differs from its sources")
		}
	}
}
