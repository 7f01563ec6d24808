package idrun

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
)

var everything = Span{[]byte{0}, []byte{0xff}}

// An owner does for a Set what the store does, and keeps the same records in a map.
type owner struct {
	*Set
	t       *testing.T
	options Options
	disk    vfs.FS
	stored  map[retryfile.Number][]byte
	want    map[string]string
	written int // Records, by spills and merges.
}

func newOwner(t *testing.T, options Options) *owner {
	o := &owner{t: t, options: options, disk: vfs.NewMem(), stored: map[retryfile.Number][]byte{}, want: map[string]string{}}
	o.restart()
	return o
}

func (o *owner) must(err error) {
	if o.t.Helper(); err != nil {
		o.t.Fatal(err)
	}
}

func (o *owner) restart() {
	files, err := retryfile.Open(o.disk, "runs", 2)
	o.must(err)
	view, err := ParseView(files, slices.Collect(maps.Values(o.stored)))
	o.must(err)
	o.Set = New(view, o.options)
}

func (o *owner) edit(change func(*Edit)) {
	e := o.Edit()
	change(e)
	for _, c := range e.Changes() {
		if o.stored[c.File] = c.Description; c.Description == nil {
			delete(o.stored, c.File)
			o.must(o.files.Retire(c.File))
		}
	}
	e.Publish()
}

func (o *owner) spill(records map[string]string, covered ...Span) {
	w := o.NewWriter(len(records))
	for _, key := range slices.Sorted(maps.Keys(records)) {
		w.Add([]byte(key), []byte(records[key]))
	}
	table, err := w.Finish(covered)
	o.must(err)
	o.edit(func(e *Edit) { e.Add(table) })
	maps.Copy(o.want, records)
	o.written += len(records)
}

func (o *owner) delete(s Span) {
	o.edit(func(e *Edit) { e.Delete(s) })
	maps.DeleteFunc(o.want, func(key, _ string) bool { return spans{s}.contain([]byte(key)) })
}

// step calls meanwhile between writing a table and applying it, and reports whether there was anything to do.
func (o *owner) step(short bool, meanwhile func()) bool {
	step, err := o.Merge(short, func(uint64) bool { return true })
	if o.must(err); step != nil {
		meanwhile()
		o.edit(func(e *Edit) { e.Apply(step) })
		o.written += step.Records()
	}
	return step != nil
}

func (o *owner) settle(short bool) {
	for steps := 0; o.step(short, func() {}); steps++ {
		if steps > 10_000 {
			o.t.Fatal("the merges do not end")
		}
	}
}

func (o *owner) checkScan(s Span) {
	var got, want []string
	c := o.View().Scan(s)
	for ; c.Valid(); c.Next() {
		got = append(got, fmt.Sprintf("%x=%s", c.Key(), c.Record()))
	}
	for _, key := range slices.Sorted(maps.Keys(o.want)) {
		if (spans{s}).contain([]byte(key)) {
			want = append(want, fmt.Sprintf("%x=%s", key, o.want[key]))
		}
	}
	if o.must(c.Err()); !slices.Equal(got, want) {
		o.t.Fatalf("a scan of %x gave %q, and not %q", s, got, want)
	}
}

func (o *owner) checkGet(key []byte) {
	want, exists := o.want[string(key)]
	got, found, err := o.View().Get(key)
	if o.must(err); found != exists || string(got) != want {
		o.t.Fatalf("%x reads as %q, and not %q", key, got, want)
	}
	if exists && o.View().Lacks(append([]byte{1}, key[1:]...), 3) {
		o.t.Fatalf("the filters hide %x", key)
	}
}

func TestRunsAgreeWithAMap(t *testing.T) {
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 0))
		o := newOwner(t, Options{Memory: []int64{0, 500, 1 << 20}[seed%3], Tiny: true})
		key := func() []byte {
			return append(fmt.Appendf([]byte{1 + byte(dice.IntN(3))}, "a long prefix %02d", dice.IntN(40)), make([]byte, dice.IntN(3))...)
		}
		span := func() Span {
			a, b := key(), key()
			return []Span{SpanOf(a), {earlier(a, b), SpanOf(later(a, b)).End}}[dice.IntN(2)]
		}
		change := func() {
			if dice.IntN(4) == 0 {
				o.delete(span())
				return
			}
			records, covered := map[string]string{}, []Span{span()}
			for range 1 + dice.IntN(1+dice.IntN(80)) {
				k := key()
				records[string(k)], covered = fmt.Sprint(dice.IntN(1000)), append(covered, SpanOf(k))
			}
			o.spill(records, covered...)
		}
		for range 150 {
			switch roll := dice.IntN(20); {
			case roll < 6:
				change()
			case roll < 8:
				o.step(false, change)
			case roll < 16:
				o.step(roll == 8, func() {})
			case roll < 17:
				o.settle(dice.IntN(2) == 0)
			case roll < 18:
				o.restart()
			default:
				if used, err := o.LoadFilters(t.Context()); err != nil || used > o.options.Memory {
					t.Fatalf("the filters take %d bytes of %d: %v", used, o.options.Memory, err)
				}
			}
			o.checkScan(span())
			for range 10 {
				o.checkGet(key())
			}
		}
		o.checkScan(everything)
		if o.delete(everything); len(o.stored) > 0 {
			t.Fatalf("%d tables are left with no records", len(o.stored))
		}
	}
}

func numbered(first, count int) map[string]string {
	records := map[string]string{}
	for n := first; n < first+count; n++ {
		records[fmt.Sprintf("\x01%08x", uint32(n)*0x9e3779b1)] = "record"
	}
	return records
}

func TestRunsStayFewAndRecordsAreSeldomRewritten(t *testing.T) {
	const spills, each = 500, 50
	o := newOwner(t, Options{Memory: 16 << 10})
	for i := range spills {
		o.spill(numbered(i*each, each), everything)
		if o.settle(false); len(o.View().runs) > 18 {
			t.Fatalf("%d spills have left %d runs", i+1, len(o.View().runs))
		}
	}
	if times := o.written / (spills * each); times > 6 {
		t.Errorf("each record was written %d times", times)
	}
}

func TestAFewLiveRecordsDoNotKeepALargeFile(t *testing.T) {
	o := newOwner(t, Options{Memory: 1 << 20})
	o.spill(numbered(0, 10_000), everything)
	whole := o.View().Size(everything)
	if half := o.View().Size(Span{[]byte("\x018"), everything.End}); half < whole*4/10 || half > whole*6/10 {
		t.Errorf("half of %d bytes count for %d", whole, half)
	}
	o.delete(Span{[]byte("\x0101"), everything.End})
	if step, err := o.Merge(true, func(uint64) bool { return false }); step != nil || err != nil {
		t.Errorf("a table was written with no room for it: %v", err)
	}
	o.settle(false)
	o.checkScan(everything)
	if sizes := slices.Collect(maps.Values(o.files.Sizes())); len(sizes) != 1 || sizes[0] > int64(whole/100) {
		t.Errorf("files of %v bytes are left of %d", sizes, whole)
	}
}

// With no filter in memory, every byte of the file is one that some lookup relies on.
func TestNoDamagedByteHidesOrChangesARecord(t *testing.T) {
	o := newOwner(t, Options{Tiny: true})
	o.spill(numbered(0, 40), everything)
	file, err := o.disk.OpenReadWrite("runs/000000001", "")
	o.must(err)
	sound := make([]byte, o.files.Sizes()[1])
	_, err = file.ReadAt(sound, 0)
	o.must(err)
	for at := range sound {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1 << (at % 8)
		_, err := file.WriteAt(damaged, 0)
		o.must(err)
		noticed := false
		for key, want := range o.want {
			got, _, err := o.View().Get([]byte(key))
			if noticed = noticed || err != nil; string(got) != want && !errors.Is(err, retryfile.ErrDamaged) {
				t.Fatalf("with byte %d damaged, %q reads as %q: %v", at, key, got, err)
			}
		}
		c, scanned := o.View().Scan(everything), 0
		for ; c.Valid(); c.Next() {
			scanned++
		}
		if !noticed || scanned != len(o.want) && c.Err() == nil {
			t.Fatalf("damage to byte %d passed unnoticed, or cut a scan short in silence", at)
		}
	}
}
