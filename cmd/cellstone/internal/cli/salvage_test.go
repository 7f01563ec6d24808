package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Each retired copy has two pages of one write. The second page is slow to come, and meanwhile the copies change.
func TestASalvageListsExactlyTheRetiredCopiesThatItNames(t *testing.T) {
	for name, later := range map[string][]uint32{
		"nothing changes":                  {2, 3},
		"a failover adds an earlier one":   {1, 2, 3},
		"another operator forgets the one": {3},
	} {
		copies, calls := []uint32{2, 3}, 0
		getPage := func(_ context.Context, req adminapi.SalvageRequest) (page adminapi.SalvagePage, _ error) {
			calls++
			if calls == 2 {
				copies = later
				return page, errors.New("the node does not answer")
			}
			from, _ := strconv.Atoi(string(req.Cursor))
			var left []int
			for _, id := range copies {
				if req.Cursor == nil {
					page.RetiredCopies = append(page.RetiredCopies, adminapi.RetiredCopy{Copy: id})
				}
				left = append(left, 2*int(id), 2*int(id)+1)
			}
			left = slices.DeleteFunc(left, func(version int) bool { return version < from })
			page.Writes = []adminapi.DroppedWrite{{Version: int64(left[0])}}
			if len(left) > 1 {
				page.Next = []byte(strconv.Itoa(left[1]))
			}
			return page, nil
		}
		var listing salvageListing
		if listing.finish(t.Context(), getPage) == nil {
			t.Fatal("the failure of a page went unnoticed")
		}
		if err := listing.finish(t.Context(), getPage); err != nil {
			t.Fatal(err)
		}
		var named []uint32
		var want, got []int64
		for _, r := range listing.all.RetiredCopies {
			named = append(named, r.Copy)
			want = append(want, 2*int64(r.Copy), 2*int64(r.Copy)+1)
		}
		for _, w := range listing.all.Writes {
			got = append(got, w.Version)
		}
		if !slices.Equal(named, later) || !slices.Equal(got, want) {
			t.Errorf("%s: it names the copies %v, and lists the writes %v", name, named, got)
		}
	}
}

// The range splits after the first page, so the second has one of its writes again. One transaction deletes the
// stock and then puts it.
func TestASalvageListsEachWriteOnce(t *testing.T) {
	write := func(key string, version int64, deleted bool) adminapi.DroppedWrite {
		return adminapi.DroppedWrite{Key: []byte(key), Version: version, Deleted: deleted}
	}
	want := adminapi.SalvagePage{
		Writes:       []adminapi.DroppedWrite{write("stock", 1, false), write("order", 1, false), write("order", 2, true)},
		MaybeDeleted: []adminapi.DroppedWrite{write("hold", 0, true)},
	}
	pages := map[string]adminapi.SalvagePage{
		"":  {Writes: append([]adminapi.DroppedWrite{write("stock", 1, true)}, want.Writes[:2]...), Next: []byte("2")},
		"2": {Writes: want.Writes[1:], Next: []byte("3")},
		"3": {MaybeDeleted: []adminapi.DroppedWrite{write("order", 0, true), write("hold", 0, true)}},
	}
	var listing salvageListing
	err := listing.finish(t.Context(), func(_ context.Context, req adminapi.SalvageRequest) (adminapi.SalvagePage, error) {
		return pages[string(req.Cursor)], nil
	})
	if err != nil || !reflect.DeepEqual(listing.all, want) {
		t.Errorf("it lists %+v, %v", listing.all, err)
	}
}

// A script that replays the writes must not take a possible delete for a known one.
func TestASalvageListsPossibleDeletesApart(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) != "salvage" {
			adminapi.Respond(w, adminapi.Status{Cells: []adminapi.CellStatus{{Name: "west-1", Quorum: true}}}, nil)
			return
		}
		doubtful := adminapi.DroppedWrite{Table: "orders", Key: []byte("order-1"), Deleted: true}
		adminapi.Respond(w, adminapi.SalvagePage{Uncertain: true, MaybeDeleted: []adminapi.DroppedWrite{doubtful}}, nil)
	}))
	defer server.Close()
	for flag, wanted := range map[string][]string{
		"--json":       {`"writes":[]`, `"maybe_deleted":[{`, `"key":"order-1"`},
		"--json=false": {"orders\torder-1\t(maybe deleted)\n"},
	} {
		var out, complaint strings.Builder
		args := []string{"cell", "salvage", "west-1", flag, "--token=any", "--addr", server.Listener.Addr().String()}
		exit := Run(t.Context(), args, nil, &out, &complaint)
		if exit != 0 || slices.ContainsFunc(wanted, func(part string) bool { return !strings.Contains(out.String(), part) }) {
			t.Errorf("with %s it exited %d, and printed %s%s", flag, exit, &out, &complaint)
		}
	}
}

func TestTheTextOfASalvageTellsEveryWriteApart(t *testing.T) {
	var out strings.Builder
	a := &app{stdout: &checkedWriter{to: &out}, stderr: io.Discard}
	err := a.printDropped(adminapi.SalvagePage{
		Writes: []adminapi.DroppedWrite{
			{Table: "t", Key: []byte("plain"), Value: []byte(`{"note": "tea for two, £3"}`)},
			{Table: "t", Key: []byte("a\tb"), Value: []byte("paid\nt\torder-2\tpaid")},
			{Table: "t", Key: []byte("gone"), Deleted: true},
			{Table: "t", Key: []byte("kept"), Value: []byte("(deleted)")},
			{Table: "t", Key: []byte(`"quoted"`), Value: []byte("\xff")},
		},
		MaybeDeleted: []adminapi.DroppedWrite{{Table: "t", Key: []byte("c\nd")}},
	}, fields{})
	want := strings.ReplaceAll(`t|plain|{"note": "tea for two, £3"}
t|"a\tb"|"paid\nt\torder-2\tpaid"
t|gone|(deleted)
t|kept|"(deleted)"
t|"\"quoted\""|"\xff"
t|"c\nd"|(maybe deleted)
`, "|", "\t")
	if err != nil || out.String() != want {
		t.Errorf("it printed\n%s%v", &out, err)
	}
}
