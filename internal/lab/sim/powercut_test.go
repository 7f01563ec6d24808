package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/fleetcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// In these, no disk goes back, and no operator acts. See journal/3001-what-a-power-cut-costs.md.

// After a power cut, writes may come back a second later than they would if nothing had to be confirmed. That takes 160 ms,
// or 20 ms if most of each range's voters stay up.
const (
	coldStartLimit = time.Second + 160*ms
	warmStartLimit = time.Second + 20*ms
)

// timeToWrite offers a write for every span to its home, again and again, and returns how long the last took to take one.
func (sc *scene) timeToWrite(limit time.Duration) time.Duration {
	began := sc.now
	waiting := map[*fleetcheck.List]bool{}
	spans := fleet.OfUsers(sc.chronicle.Map.Spans)
	lists := make([]*fleetcheck.List, len(spans))
	for i, s := range spans {
		for lists[i] = sc.list; !lists[i].In(s); {
			lists[i] = sc.chronicle.NewList(s.Table)
		}
		waiting[lists[i]] = true
	}
	for ; len(waiting) > 0; sc.wait(20 * ms) {
		sc.must(sc.now-began < limit, "%d spans took no write for %v", len(waiting), limit)
		for i, l := range lists {
			if !waiting[l] {
				continue
			}
			sc.site(spans[i].Home.Cell).each(func(m *machine) {
				sc.shoppers.newShopper(nil).write(l, false).present(spans[i].Home, m, func(result kv.Result) {
					if result.Code == kv.OK {
						delete(waiting, l)
					}
				})
			})
		}
	}
	return sc.now - began
}

func TestStoryEverySpanTakesWritesSoonAfterAPowerCut(t *testing.T) {
	cuts := map[string]func(*scene) []*machine{
		"of a rack":    func(sc *scene) []*machine { return []*machine{sc.home.cellLeader()} },
		"of two racks": func(sc *scene) []*machine { return sc.home.besides(sc.home.cellLeader()) },
		"of a cell":    func(sc *scene) []*machine { return sc.home.machines },
		"of a region":  func(sc *scene) []*machine { return slices.Concat(sc.home.machines, sc.directoryIn(sc.home.region)) },
		"of everything": func(sc *scene) (all []*machine) {
			for _, s := range sc.sites() {
				all = append(all, s.machines...)
			}
			return all
		},
		"of a cell while the directory is down": func(sc *scene) []*machine {
			sc.directory.each((*machine).cutPower)
			sc.wait(10 * time.Second)
			return sc.home.machines
		},
	}
	for name, cut := range cuts {
		limit := coldStartLimit
		if name == "of a rack" {
			limit = warmStartLimit
		}
		for _, outage := range []time.Duration{time.Second, 20 * time.Second} {
			t.Run(name+" for "+outage.String(), func(t *testing.T) {
				tellOfFleet(t, plainFleet(), func(sc *scene) {
					machines := cut(sc)
					for _, m := range machines {
						m.cutPower()
					}
					sc.wait(outage)
					for _, m := range machines {
						m.start()
					}
					t.Logf("writes came back after %v", sc.timeToWrite(limit))
					sc.serveEverywhere()
				})
			})
		}
	}
}
