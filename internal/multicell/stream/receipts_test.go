package stream

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestBothSidesOfASplitKeepTheirReceipt(t *testing.T) {
	var rs receipts
	rs.add(receipt{bounds: keyspace.Bounds{Table: 7, First: 0, Last: 99}, epoch: 1, number: 5, newest: 50})
	rs.add(receipt{bounds: keyspace.Bounds{Table: 7, First: 0, Last: 99}, epoch: 2, number: 3, newest: 30})
	rs.add(receipt{bounds: keyspace.Bounds{Table: 7, First: 40, Last: 59}, epoch: 1, number: 9, newest: 90})
	for p, want := range map[keyspace.Position]uint64{0: 5, 39: 5, 40: 9, 59: 9, 60: 5, 99: 5, 100: 0} {
		if got := rs.highest(1, at(7, p)).number; got != want {
			t.Errorf("position %d has the number %d, want %d", p, got, want)
		}
	}
	if decoded, err := decodeReceipts(rs.encode()); err != nil || !slices.Equal(decoded, rs) {
		t.Errorf("%v came back as %v: %v", rs, decoded, err)
	}
}
