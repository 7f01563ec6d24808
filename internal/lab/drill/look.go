package drill

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file is how a scene looks at the cell, and chooses its victims.

func (s *stage) find(ctx context.Context) (adminapi.Client, adminapi.Status, error) {
	finder, err := s.fleet.Finder()
	if err != nil {
		return adminapi.Client{}, adminapi.Status{}, err
	}
	return finder.Find(ctx)
}

func (s *stage) fleetNodes(targets ...string) []localfleet.Node {
	nodes, err := s.fleet.Nodes(targets...)
	s.must(err)
	return nodes
}

func (s *stage) nodes() []string { return localfleet.Names(s.fleetNodes()) }

// hosts returns the nodes that have a recorded caller beside them.
func (s *stage) hosts() []string { return among(s.nodes(), s.callerNames()) }

func (s *stage) callerNames() (names []string) {
	for _, c := range s.callers {
		names = append(names, c.Name)
	}
	return names
}

// domainOf returns all the nodes in a node's domain.
func (s *stage) domainOf(node string) []string {
	n := s.fleetNodes(node)[0]
	return localfleet.Names(s.fleetNodes(n.Cell + "/" + n.Domain))
}

// domains returns the nodes of each domain.
func (s *stage) domains() (domains [][]string) {
	for rest := s.nodes(); len(rest) > 0; rest = without(rest, domains[len(domains)-1]...) {
		domains = append(domains, s.domainOf(rest[0]))
	}
	return domains
}

func (s *stage) status() adminapi.Status { return s.await(adminapi.AllLive(0)) }

func (s *stage) allRanges() (ranges []adminapi.RangeStatus) {
	s.operate(func(ctx context.Context, node adminapi.Client) (err error) {
		ranges, err = node.Ranges(ctx)
		return err
	})
	return ranges
}

// ranges returns those of the table that is under load.
func (s *stage) ranges() []adminapi.RangeStatus {
	if s.Cells > 1 {
		return s.spansAsRanges()
	}
	return slices.DeleteFunc(s.allRanges(), func(r adminapi.RangeStatus) bool { return r.Table != s.table })
}

// group returns the range whose leader is the controller.
func (s *stage) group() adminapi.RangeStatus {
	return s.rangeWhere("a controller", func(r adminapi.RangeStatus) bool { return r.Table == "" && r.Leader != "" })
}

// ledBy returns one of the loaded ranges that any of some nodes leads.
func (s *stage) ledBy(nodes ...string) adminapi.RangeStatus {
	return s.rangeWhere("a range with a leader", func(r adminapi.RangeStatus) bool {
		return r.Table == s.table && slices.Contains(nodes, r.Leader)
	})
}

// busiest returns the node that leads the most loaded ranges, of some nodes.
func (s *stage) busiest(nodes []string) string {
	leads := s.leaderships()
	return slices.MaxFunc(shuffled(s.dice, nodes), func(a, b string) int { return cmp.Compare(leads(a), leads(b)) })
}

func (s *stage) busiestDomain() []string {
	leads := s.leaderships()
	return slices.MaxFunc(shuffled(s.dice, s.domains()), func(a, b []string) int { return cmp.Compare(leads(a...), leads(b...)) })
}

func (s *stage) leaderships() func(nodes ...string) int {
	ranges := s.ranges()
	return func(nodes ...string) (count int) {
		for _, r := range ranges {
			if slices.Contains(nodes, r.Leader) {
				count++
			}
		}
		return count
	}
}

func boundsOf(r adminapi.RangeStatus) (first, last uint64) {
	first, _ = strconv.ParseUint(r.First, 16, 64)
	last, _ = strconv.ParseUint(r.Last, 16, 64)
	return first, last
}

// contains reports whether a key is in a range.
func contains(r adminapi.RangeStatus, key string) bool {
	first, last := boundsOf(r)
	p := uint64(keyspace.PositionOf([]byte(key)))
	return first <= p && p <= last
}

// isSliver reports whether it would take over a million tries to find a key in
// a range. Splitting again and again around one large tag would leave such ranges.
func isSliver(r adminapi.RangeStatus) bool {
	first, last := boundsOf(r)
	return last-first < math.MaxUint64>>20
}

func without(nodes []string, others ...string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(others, node) })
}

func among(nodes, others []string) []string { return without(nodes, without(nodes, others...)...) }
