package drill

import (
	"github.com/cellstone/cellstone/internal/fault"
)

var partition = Drill{
	Name: "partition", Summary: "Cut the network silently, with clients on both sides", hurried: true,
	Scenes: []Scene{
		{Name: "leader", play: func(s *stage) {
			s.cutOff(s.busiest(s.hosts()))
			s.serveThrough()
		}},
		{Name: "domain", play: func(s *stage) {
			s.cutOff(s.domainOf(s.busiest(s.hosts()))...)
			s.serveThrough()
		}},
		{Name: "mute", play: func(s *stage) {
			node := s.busiest(s.hosts())
			s.cut("mute", fault.Cut{Nodes: []string{node}, OneWay: true})
			s.strand(node)
			s.serveThrough()
		}},
		{Name: "deaf", play: func(s *stage) {
			node := s.busiest(s.hosts())
			s.cut("keep from "+node+" the words of", fault.Cut{Nodes: without(s.nodes(), node), From: []string{node}, OneWay: true})
			s.strand(node)
			s.serveThrough()
		}},
		{Name: "bridge", play: bridge},
		{Name: "sleeper", play: sleepThroughAnElection},
		{Name: "no-majority", play: func(s *stage) {
			for _, domain := range s.domains() {
				s.cut("cut off", fault.Cut{Nodes: domain})
			}
			s.strand(s.callerNames()...)
			s.hold(s.Duration + callsTimeOut)
		}},
	},
}

// bridge splits the cell in two, but for one domain that sees both sides.
func bridge(s *stage) {
	r := s.ledBy(s.hosts()...)
	near := s.domainOf(r.Leader)
	far := without(s.nodes(), append(s.domainOf(without(r.Replicas, near...)[0]), near...)...)
	s.cut("cut, but for a bridge,", fault.Cut{Nodes: near, From: far})
	s.serveThrough()
}

// sleepThroughAnElection wakes a leader that cannot know that it was replaced,
// with the reads of the caller beside it waiting in its socket.
func sleepThroughAnElection(s *stage) {
	node := s.busiest(s.hosts())
	s.pause(node)
	s.cutOff(node)
	s.serveThrough()
	s.resume(node)
	s.hold(callsTimeOut)
}
