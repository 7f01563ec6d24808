package directory

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestADirectoryMergesNoMapOfAnotherFleet(t *testing.T) {
	shop, staging := newWorld(1, t.Logf), newWorld(2, t.Logf)
	defer shop.scheduler.Close()
	defer staging.scheduler.Close()
	shop.growTo(3)
	shop.mustSettle(time.Minute)
	stranger := staging.addCell("staging-1", 3)
	staging.mustSettle(time.Minute)

	before := shop.current.Map().Digest()
	report := stranger.report()
	report.Map = stranger.known
	if _, err := perform[fleet.Renewal](shop, fleet.MethodReport, report); err == nil || shop.current.Map().Digest() != before {
		t.Errorf("a cell of another fleet reported, and got the error %v; the map has changed: %v", err, shop.current.Map().Digest() != before)
	}
}

func TestANewDirectoryTakesTheFleetsIDFromItsCells(t *testing.T) {
	w := newWorld(1, t.Errorf)
	defer w.scheduler.Close()
	w.growTo(3)
	w.mustSettle(time.Minute)
	id := w.current.Map().Fleet
	w.restore(kv.Item{})
	w.run(20 * time.Second)
	if got := w.current.Map().Fleet; id == "" || got != id {
		t.Errorf("the fleet was %q, and is now %q", id, got)
	}
}
