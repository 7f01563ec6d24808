package cli

import (
	"context"
	"errors"
	"slices"
	"strconv"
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
					page.Remnants = append(page.Remnants, adminapi.Remnant{Copy: id})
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
		for _, r := range listing.all.Remnants {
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
