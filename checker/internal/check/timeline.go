package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

type line struct {
	at   history.Time
	text string
}

// printTimeline shows the notes, when the fleet was settled, and when ledgers took no writes.
func printTimeline(h *history.History) {
	var lines []line
	for _, n := range h.Notes {
		if strings.Contains(n.Command, "dev list") {
			continue
		}
		lines = append(lines, line{n.Begin, fmt.Sprintf("%.140s (exit %d, %.1fs)", n.Command, n.Exit, (n.End - n.Begin).Seconds())})
	}
	for i := 0; i < len(h.Statuses); i++ {
		from, codes := h.Statuses[i].Begin, map[string]bool{}
		for ; i < len(h.Statuses) && !h.Statuses[i].Settled; i++ {
			for _, p := range h.Statuses[i].Problems {
				codes[p.Code] = true
			}
		}
		if i == len(h.Statuses) {
			lines = append(lines, line{from, fmt.Sprint("  unsettled TO THE END, with ", h.Statuses[i-1].Problems)})
		} else if len(codes) > 0 {
			lines = append(lines, line{from, fmt.Sprint("  unsettled until ", h.Statuses[i].Begin, slices.Sorted(maps.Keys(codes)))})
		}
	}

	lines = append(lines, stalls(h)...)
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	for _, l := range lines {
		fmt.Println(l.at, l.text)
	}
}

// stalls finds when ledgers took no writes. Those of one home that begin and end together are one line.
func stalls(h *history.History) (lines []line) {
	type gap struct {
		from, to   history.Time
		key        int
		home, code string // The code of the last write that failed.
	}
	var gaps []gap
	stall := max(history.Second*4/10, 5*h.Pace)
	open := slices.Repeat([]gap{{from: h.Begin + history.Second}}, len(h.Ledgers))
	served := func(key int, at history.Time, home string) {
		if g := open[key]; at-g.from > stall {
			gaps = append(gaps, gap{g.from, at, key, g.home, g.code})
		}
		open[key] = gap{from: max(at, open[key].from), home: home}
	}
	for _, c := range h.Calls {
		switch {
		case c.Kind != history.Write || c.End > h.End || c.Duplicate:
		case c.Answered():
			served(c.Key, c.End, c.Cell)
		case !c.Wait && c.Protocol == history.Go && c.Client < history.Roaming:
			open[c.Key].code = c.Code
		}
	}
	for key := range open {
		served(key, h.End, "")
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.from, b.from) })
	for len(gaps) > 0 {
		first, to, longest, keys, codes := gaps[0], history.Time(0), history.Time(0), map[int]bool{}, map[string]bool{}
		gaps = slices.DeleteFunc(gaps, func(g gap) bool {
			same := g.home == first.home && g.from < first.from+2*history.Second && max(g.to-first.to, first.to-g.to) < 3*history.Second
			if same {
				to, longest, keys[g.key], codes[g.code] = max(to, g.to), max(longest, g.to-g.from), true, true
			}
			return same
		})
		end := to.String()
		if to == h.End {
			end = "THE END"
		}
		delete(codes, "")
		lines = append(lines, line{first.from, fmt.Sprintf("  stall %.2fs in %s, %d ledgers, until %s %v",
			longest.Seconds(), first.home, len(keys), end, slices.Sorted(maps.Keys(codes)))})
	}
	return lines
}
