package capacity

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Forecast says what would follow the loss of each cell that is home to anything,
// and then of each region that has several such.
func Forecast(m *fleet.Map, status adminapi.Status) (forecasts []adminapi.Forecast) {
	v, byRegion := newView(m, status), map[string][]string{}
	for _, c := range m.Cells {
		if byRegion[c.Region] = append(byRegion[c.Region], c.Name); v.isHome(c.Name) {
			forecasts = append(forecasts, v.lose(c.Name, c.Name))
		}
	}
	for _, region := range slices.Sorted(maps.Keys(byRegion)) {
		if cells := byRegion[region]; len(cells) > 1 && slices.ContainsFunc(cells, v.isHome) {
			f := v.lose(region, cells...)
			f.Region = true
			forecasts = append(forecasts, f)
		}
	}
	return forecasts
}

// A view is the fleet's spans, and the figures of the cells that answered.
type view struct {
	spans []fleet.Span
	loads map[string]*adminapi.Load
	bytes map[string]uint64
	rates map[fleet.SpanID]float64
}

func newView(m *fleet.Map, status adminapi.Status) *view {
	v := &view{spans: fleet.OfUsers(m.Spans), loads: map[string]*adminapi.Load{}, bytes: map[string]uint64{}, rates: map[fleet.SpanID]float64{}}
	for _, c := range status.Cells {
		if c.Load != nil && !c.Silent && c.Duty != string(fleet.Failed) {
			v.loads[c.Name] = c.Load
		}
	}
	for _, n := range status.Nodes {
		v.bytes[n.Cell] += n.Bytes
	}
	v.rateSpans()
	return v
}

func width(s fleet.Span) float64 { return float64(s.Last-s.First) + 1 }

// rateSpans shares out each copy's load. Keys are hashed, so a span whose home does
// not answer is likely as busy, for its width, as the rest of its table. Its carts are the exception: their
// shoppers have gone to other cells already, and are in those cells' own load.
func (v *view) rateSpans() {
	copyWidth, tableWidth, tableRate := map[fleet.Copy]float64{}, map[string]float64{}, map[string]float64{}
	for _, s := range v.spans {
		copyWidth[s.Home] += width(s)
	}
	for _, s := range v.spans {
		if load := v.loads[s.Home.Cell]; load != nil {
			v.rates[s.ID] = float64(load.Copies[uint32(s.Home.Table)]) * width(s) / copyWidth[s.Home]
			tableWidth[s.Table], tableRate[s.Table] = tableWidth[s.Table]+width(s), tableRate[s.Table]+v.rates[s.ID]
		}
	}
	for _, s := range v.spans {
		if _, part, _ := inventory.SplitTableName(s.Table); v.loads[s.Home.Cell] == nil && part != inventory.Carts {
			v.rates[s.ID] = tableRate[s.Table] * width(s) / max(tableWidth[s.Table], 1)
		}
	}
}

func (v *view) isHome(name string) bool {
	return slices.ContainsFunc(v.spans, func(s fleet.Span) bool { return s.Home.Cell == name })
}

func (v *view) lose(name string, cells ...string) adminapi.Forecast {
	f := adminapi.Forecast{Lost: name, NewHomes: []adminapi.NewHome{}, Pools: map[string]adminapi.PoolLoad{}}
	v.landRequests(&f, cells)
	v.landTheRest(&f, cells)
	f.Room, f.Why = judge(&f)
	return f
}

func (v *view) landRequests(f *adminapi.Forecast, lost []string) {
	adopts, spans, all := map[string]float64{}, map[string]int{}, 0.0
	for _, s := range v.spans {
		if !slices.Contains(lost, s.Home.Cell) {
			continue
		}
		all += v.rates[s.ID]
		if next := s.NextHome().Cell; next == "" || slices.Contains(lost, next) {
			f.Stranded++
		} else {
			adopts[next] += v.rates[s.ID]
			spans[next]++
		}
	}
	f.RequestsPerS = int(all)
	for _, name := range slices.Sorted(maps.Keys(spans)) {
		f.NewHomes = append(f.NewHomes, newHome(adminapi.NewHome{Cell: name, Spans: spans[name], Adopts: int(adopts[name])}, v.loads[name]))
	}
}

func newHome(h adminapi.NewHome, load *adminapi.Load) adminapi.NewHome {
	if h.Room = adminapi.Unproven; load == nil {
		return h
	}
	switch h.Own, h.Capacity = load.RequestsPerS, load.CapacityPerS; {
	case load.Refusing, load.Reached && h.Own+h.Adopts > h.Capacity:
		h.Room = adminapi.NoRoom
	case h.Own+h.Adopts <= h.Capacity:
		h.Room = adminapi.Fits
	}
	return h
}

// landTheRest takes a lost cell that does not answer for the mean of those that do.
func (v *view) landTheRest(f *adminapi.Forecast, lost []string) {
	silent := slices.DeleteFunc(slices.Clone(lost), func(name string) bool { return v.loads[name] != nil || !v.isHome(name) })
	f.Inferred = len(silent) > 0
	for name, load := range v.loads {
		needs, offers := float64(len(silent))/float64(len(v.loads)), 1.0
		if slices.Contains(lost, name) {
			needs, offers = needs+1, 0
		}
		f.Bytes, f.FreeBytes = f.Bytes+uint64(needs*float64(v.bytes[name])), f.FreeBytes+uint64(offers)*load.FreeBytes
		for pool, p := range load.Pools {
			f.Pools[pool] = adminapi.PoolLoad{Used: plus(f.Pools[pool].Used, needs, p.Used), Free: plus(f.Pools[pool].Free, offers, p.Free)}
		}
	}
}

func plus(a job.Resources, times float64, b job.Resources) job.Resources {
	return job.Resources{CPU: a.CPU + job.CPU(times*float64(b.CPU)), Memory: a.Memory + job.Bytes(times*float64(b.Memory))}
}

// judge gives the gravest reason.
func judge(f *adminapi.Forecast) (adminapi.Room, string) {
	if f.Stranded > 0 {
		return adminapi.NoRoom, fmt.Sprintf("%d of its spans would have no standby to promote", f.Stranded)
	}
	if h, ok := worstNewHome(f, adminapi.NoRoom); ok {
		return adminapi.NoRoom, fmt.Sprintf("%s would be asked for %d requests/s, and has had to refuse some", h.Cell, h.Own+h.Adopts)
	}
	for _, pool := range slices.Sorted(maps.Keys(f.Pools)) {
		if p := f.Pools[pool]; p.Used.CPU > p.Free.CPU || p.Used.Memory > p.Free.Memory {
			return adminapi.NoRoom, fmt.Sprintf("some tasks of the pool %s would have to queue", pool)
		}
	}
	if LacksDisk(f) {
		return adminapi.NoRoom, WhyNoDisk
	}
	if h, ok := worstNewHome(f, adminapi.Unproven); ok {
		return adminapi.Unproven, fmt.Sprintf("%s would be asked for %d requests/s, and is known to be good for %d", h.Cell, h.Own+h.Adopts, h.Capacity)
	}
	return adminapi.Fits, ""
}

func worstNewHome(f *adminapi.Forecast, among adminapi.Room) (_ adminapi.NewHome, found bool) {
	newHomes := slices.DeleteFunc(slices.Clone(f.NewHomes), func(h adminapi.NewHome) bool { return h.Room != among })
	if len(newHomes) == 0 {
		return adminapi.NewHome{}, false
	}
	return slices.MaxFunc(newHomes, func(a, b adminapi.NewHome) int {
		return cmp.Compare(a.Own+a.Adopts-a.Capacity, b.Own+b.Adopts-b.Capacity)
	}), true
}

// WhyNoDisk describes a forecast of which LacksDisk holds.
const WhyNoDisk = "the disks that are left could not hold new standbys"

// LacksDisk reports whether the cells that are left could not store the lost one's copies.
func LacksDisk(f *adminapi.Forecast) bool { return f.Bytes > f.FreeBytes }
