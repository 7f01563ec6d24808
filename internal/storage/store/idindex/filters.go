package idindex

import (
	"context"
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

const (
	// A filter that has all the memory it wants is wrong about one new ID in 1,500. The densest is wrong about one in four,
	// and a byte of a denser one would save fewer reads.
	fewestKeysPerLine = 24
	mostKeysPerLine   = 110

	// For a given memory, searches read least if each filter's false positives are in proportion to its run's size. They
	// grow with about the sixth power of its density.
	densityExponent = 1.0 / 6
)

// A filterPlan divides some memory among the filters.
type filterPlan struct {
	density    float64
	unfiltered int // A run of so many entries or more gets only one line, which rules nothing out.
}

func planFilters(runs []*Run, memory int64) *filterPlan {
	var sizes []int
	for _, r := range runs {
		sizes, memory = append(sizes, r.entries), memory-r.directory.Length
	}
	slices.Sort(sizes)
	plan := &filterPlan{unfiltered: math.MaxInt}
	for _, entries := range sizes {
		with := *plan
		with.density += math.Pow(float64(entries), 1-densityExponent) * tablefilter.LineSize / float64(max(memory, 1))
		if with.keysPerLine(entries) > mostKeysPerLine {
			plan.unfiltered = entries
			break
		}
		*plan = with
	}
	return plan
}

func (p *filterPlan) keysPerLine(entries int) int {
	if entries >= p.unfiltered {
		return math.MaxInt
	}
	return max(int(p.density*math.Pow(float64(entries), densityExponent))+1, fewestKeysPerLine)
}

// Memory returns the bytes that the filters and directories take.
func (x *Index) Memory() (size int64) {
	for _, r := range x.Runs() {
		size += r.directory.Length + r.filterSize()
	}
	return size
}

func (r *Run) filterSize() int64 {
	if filter := r.filter.Load(); filter != nil {
		return int64(len(*filter))
	}
	return 0
}

// FitFilters builds the filters that are missing. If the filters take more than some memory, it builds denser ones. It
// stops early if ctx ends.
func (x *Index) FitFilters(ctx context.Context, memory int64) error {
	runs, tooLarge := x.Runs(), x.Memory() > memory
	plan := planFilters(runs, memory*5/6) // The rest lets the index grow for a while.
	x.plan.Store(plan)
	for _, r := range slices.Backward(runs) { // The newest are the smallest, and each saves as many reads.
		keysPerLine := plan.keysPerLine(r.entries)
		if size := r.filterSize(); size == 0 || tooLarge && size > int64(r.entries/keysPerLine+1)*tablefilter.LineSize {
			if err := x.buildFilter(ctx, r, keysPerLine); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *Index) buildFilter(ctx context.Context, r *Run, keysPerLine int) error {
	if ctx.Err() != nil {
		return nil
	}
	filter, entries := tablefilter.NewBloom(r.entries, keysPerLine), scanner{folder: x.folder, run: r}
	for entries.next() {
		filter.Add(entries.entry.filterHash())
	}
	if entries.err == nil {
		r.filter.Store(&filter)
	}
	return entries.err
}
