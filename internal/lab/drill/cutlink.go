package drill

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// LeaseLapsed is found when a home refuses a request for lack of a span lease, in a scenario in which it could renew it.
const LeaseLapsed history.Check = "lease_lapsed"

// cutLink cuts every link in turn, so it does not need to know which nodes run the streams' receivers or renew the leases.
// With four nodes in a cell, every range has a node that holds none of its replicas.
var cutLink = Drill{
	Name: "cut-link", Summary: "Cut the link between one pair of nodes after another; writes and streams must go on",
	Defaults: manyCells(Options{Nodes: 4}), hurried: true,
	Scenes: []Scene{
		{Name: "inside-cells", play: cutLinksInsideCells},
		{Name: "between-cells", play: cutLinksBetweenCells},
		{Name: "two-cells", play: cutTwoCellsApart},
	},
}

// cutLinksInsideCells cuts the same pair of nodes in every cell at once, for longer than a lease lasts.
func cutLinksInsideCells(s *stage) {
	for first := range s.Nodes {
		for second := range first {
			for _, name := range s.cells() {
				nodes := s.nodesOf(name)
				s.cutOneLink(nodes[first], nodes[second])
			}
			s.serveThroughCutLinks(pastEveryLease)
		}
	}
}

// cutLinksBetweenCells cuts each node from one node of every other cell, and rotates until every pair has been cut.
func cutLinksBetweenCells(s *stage) {
	cells := s.cells()
	for shift := range s.Nodes {
		for i, name := range cells {
			for _, other := range cells[:i] {
				far := s.nodesOf(other)
				for j, node := range s.nodesOf(name) {
					s.cutOneLink(node, far[(j+shift)%len(far)])
				}
			}
		}
		s.serveThroughCutLinks(s.Duration)
	}
}

// cutTwoCellsApart leaves two cells, and their callers, only the way through a third.
func cutTwoCellsApart(s *stage) {
	one := s.anyHome()
	s.sever(one, pick(s.dice, s.cellsBut(one)))
	s.serveThroughCutLinks(pastEveryLease)
}

func (s *stage) cutOneLink(a, b string) {
	s.cut("cut from "+b+":", fault.Cut{Nodes: []string{a}, From: []string{b}})
}

// serveThroughCutLinks holds the cuts for a while, checks that every stream still advances, and heals the cuts.
func (s *stage) serveThroughCutLinks(hold time.Duration) {
	began := time.Now()
	s.hold(hold)

	// A write that waits for its standby is answered only once the stream's watermark has passed it.
	ctx, cancel := s.patiently()
	defer cancel()
	caller := s.callers[slices.Index(s.callerNames(), everywhere)]
	if left := s.recorder.Append(ctx, caller, history.Manner{WaitRemote: true}, s.recorder.ListTags()); left != nil {
		s.fail(history.NoProgress, "with single links cut, no write to %d lists, such as %s, reached its standby", len(left), left[0])
	}
	const figure = "seconds, with links cut, until a write to every list had reached its standby"
	s.measureIn(figure, (time.Since(began) - hold).Seconds(), new(caughtUp.Seconds()))
	if refused := s.recorder.CountCode(kv.NoLease.String(), began); refused > 0 {
		s.fail(LeaseLapsed, "with single links cut, %d calls were refused for lack of a lease", refused)
	}
	s.heal()
}
