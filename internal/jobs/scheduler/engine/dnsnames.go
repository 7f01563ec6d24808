package engine

import (
	"slices"
	"strings"
)

// Kin are the jobs that DNS relates to one name, since it ignores case and takes each dot for a level.
type Kin struct {
	Spellings []string `json:"spellings,omitempty"` // The jobs with ports whose names are that one but for case.
	HasBelow  bool     `json:"has_below,omitempty"` // Some job's name ends with a dot and that one.
}

// KinOf takes a name in lower case.
func (b *Board) KinOf(name string) (kin Kin) {
	for other := range b.parts {
		switch above, ok := strings.CutSuffix(strings.ToLower(other), name); {
		case !ok || len(b.partsOf(other)) == 0:
		case above == "" && slices.ContainsFunc(b.partsOf(other), (*part).hasPorts):
			kin.Spellings = append(kin.Spellings, other)
		case strings.HasSuffix(above, "."):
			kin.HasBelow = true
		}
	}
	slices.Sort(kin.Spellings)
	return kin
}

// hasPorts counts the version that a rollback would bring back, so that no other spelling takes its callers meanwhile.
func (p *part) hasPorts() bool {
	return p.Fallback != nil && len(p.Fallback.Template.Ports) > 0 ||
		slices.ContainsFunc(p.versions, func(v version) bool { return len(v.Ports) > 0 })
}

// HasPorts reports whether a job's name is one that DNS answers for.
func (d *Shard) HasPorts(name string) bool {
	p := d.parts[name]
	return p != nil && p.isHead() && p.hasPorts()
}

// Capitalized returns those of such names that are not in lower case, in no order.
func (d *Shard) Capitalized() (names []string) {
	for name := range d.parts {
		if name != strings.ToLower(name) && d.HasPorts(name) {
			names = append(names, name)
		}
	}
	return names
}
