package eval_test

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestAStandbyNotesItsStreamsRowsAndNotItsBackfills(t *testing.T) {
	p := newCopyPair(t, 0)
	var noted []keyspace.Position
	p.standby.leader.WatchStream(func(at keyspace.Position) { noted = append(noted, at) })
	p.home.write("a", "v")
	p.home.write("b", "v")
	p.ship(true)
	if want := []keyspace.Position{keyspace.PositionOf([]byte("a")), keyspace.PositionOf([]byte("b"))}; !slices.Equal(noted, want) {
		t.Errorf("it noted %v, and not %v", noted, want)
	}
}
