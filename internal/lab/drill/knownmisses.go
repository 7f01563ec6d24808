package drill

import (
	"slices"
	"strings"
)

// knownMisses lists, for each drill, the figures whose targets Cellstone is known to miss in some or all runs. Each is
// given by a part of its name. docs/reference/performance.md#known-misses has the measurements.
//
// The list changes only what a report says about a miss. The figure keeps its target, the report's targets_met is still
// false, and no check of safety or progress is excused. Remove an entry when the product meets its target.
var knownMisses = map[string][]string{
	"overload": {
		"the capacity, as % of",
		"ms of p99 for what was admitted",
		"ms of the others' p99",
		"hot-item: % of its capacity that a cell completed",
		"hot-item: seconds from the load falling",
		"MiB that the largest node held",
	},
	"midnight": {
		"the capacity, as % of",
		"ms of p99, in all",
		"MiB that the largest node held",
	},
	"stampede": {
		"% of its own traffic that the worst neighbor kept",
		"times its usual p99, for the worst neighbor",
		"the promotion until the new homes served as much as the lost cell's peak",
		"the flood's end until the lost cell's traffic was served in full",
		"kept with a rack dark",
		"ms of p99 to refuse it",
		"% of all traffic that was served in the end",
		"MiB that the largest node held",
	},
}

// markKnownMisses sets KnownMiss on each figure of a drill that missed its target and is listed in knownMisses.
func markKnownMisses(drill string, figures []Figure) {
	for i, f := range figures {
		inName := func(part string) bool { return strings.Contains(f.Name, part) }
		listed := slices.ContainsFunc(knownMisses[drill], inName)
		figures[i].KnownMiss = listed && f.Missed()
	}
}

// hasNewMiss reports whether a target was missed that is not known to be missed.
func (r *Report) hasNewMiss() bool {
	newMiss := func(f Figure) bool { return f.Missed() && !f.KnownMiss }
	return slices.ContainsFunc(r.Figures, newMiss) || slices.ContainsFunc(r.Scenes, SceneReport.Missed)
}

func (r *Report) hasKnownMiss() bool {
	return slices.ContainsFunc(r.Figures, func(f Figure) bool { return f.KnownMiss })
}
