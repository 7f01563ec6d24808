package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// A network carries frames over connections, as package transport does, and
// while it is unruly does worse than TCP ever would. It keeps two rules: a node
// that has read from a process reads nothing from an earlier one on the same
// machine, and a frame reaches only the process that it was sent to, or the next.
// The transport enforces the first. A paused sender can break the second; see journal 700.
// A process that lives on beside its successor is in replacement.go.
type network struct {
	site       *site
	links      map[[2]*machine]*link
	all        []*link // Those used so far, so a large cell pays only for its peers.
	unruliness float64
}

// A link is one direction between two machines.
type link struct {
	from, to *machine

	// The sender's end.
	connection   int // Each has the next number.
	ends         [2]int
	redialAt     time.Duration
	lastDue      time.Duration
	introduced   int            // The connection that the introduction is of.
	introduction cell.Processes // What its sender knew as it opened.

	severed int // The connections up to this one have lost what was in flight.
	cut     bool
	held    []frame
	loses   func(message.Message) bool // For stories. Nil loses nothing.

	// The receiver's end.
	reading  int
	open     bool
	reader   *process
	heardRun int // The latest of the sender's processes that has been read.
}

type frame struct {
	messages   []message.Message // Nil for the end of the connection.
	connection int
	ends       [2]int // The boots of the sender, and of whom it was sent to.
	stray      bool   // It keeps no order.

	introduction cell.Processes // Of its connection. Each frame has it, since the first may be lost.
}

func newNetwork(s *site) *network { return &network{site: s, links: map[[2]*machine]*link{}} }

func (n *network) link(from, to *machine) *link {
	key := [2]*machine{from, to}
	if n.links[key] == nil {
		n.links[key] = &link{from: from, to: to}
		n.all = append(n.all, n.links[key])
	}
	return n.links[key]
}

func (n *network) delay() time.Duration {
	return n.site.between(n.site.settings.networkDelay/4, n.site.settings.networkDelay)
}

func (n *network) send(sender *process, to cell.NodeID, data []byte) {
	s, l := n.site, n.link(sender.machine, sender.machineOf(to))
	s.absorb(data)
	if ends := [2]int{sender.boot, l.to.boots}; ends != l.ends {
		l.ends, l.connection = ends, l.connection+1
	}
	if l.introduced != l.connection {
		l.introduced = l.connection
		l.introduction = sender.introduction()
	}
	f := frame{messages: n.parse(data), connection: l.connection, ends: l.ends, introduction: l.introduction}
	s.wiretap.hear(l.from, l.to, f.messages)
	if l.loses != nil {
		f.messages = slices.DeleteFunc(f.messages, l.loses)
	}
	switch {
	case s.now < l.redialAt:
	case s.chance(n.unruliness):
		s.note(frameLost, nil)
	case s.chance(n.unruliness):
		s.note(frameLate, nil)
		n.stray(l, f)
	case s.chance(n.unruliness):
		s.note(frameRepeated, nil)
		n.stray(l, f)
		f.messages = n.parse(data) // A host may change what it is given.
		fallthrough
	default:
		n.dispatch(l, f)
	}
}

func (n *network) dispatch(l *link, f frame) {
	l.lastDue = max(l.lastDue, n.site.now+n.delay()+l.retransmissionDelay())
	n.site.after(l.lastDue-n.site.now, func() { n.arrive(l, f) })
}

func (n *network) stray(l *link, f frame) {
	f.stray = true
	n.site.after(n.site.around(ms, 4*time.Second), func() { n.arrive(l, f) })
}

func (n *network) arrive(l *link, f frame) {
	switch p := l.to.process; {
	case l.cut:
		l.held = append(l.held, f)
	case p == nil || p.boot > f.ends[1]+1 || f.ends[0] < l.heardRun:
	case l.from.replaced && p.knowsReplaced(l.from):
		n.site.note(replacedRefused, nil)
		l.close()
	case f.messages == nil:
		if f.connection == l.reading {
			l.close()
		}
	case f.stray || f.connection > l.severed && f.connection >= l.reading:
		n.deliver(l, f, p)
	}
}

func (n *network) deliver(l *link, f frame, p *process) {
	if f.connection > l.reading {
		l.close()
		l.reading = f.connection
	}
	p.noteProcesses(f.introduction)
	p.saveProcess(l.from.id)
	l.open, l.reader, l.heardRun = true, p, f.ends[0]
	if !l.from.up() || l.from.boots > f.ends[0] {
		n.site.note(frameFromTheDead, nil)
	}
	if p.boot > f.ends[1] {
		n.site.note(frameInherited, nil)
	}
	p.post(func() { p.host.Receive(l.from.id, f.messages) })
}

// close tells the receiver that the connection it was reading has ended.
func (l *link) close() {
	if p := l.reader; l.open {
		l.open = false
		p.site.tracef(l.to, "loses its connection from %v", l.from)
		p.post(func() { p.host.Lost(l.from.id) })
	}
}

func (n *network) parse(data []byte) []message.Message {
	_, body, err := wire.ReadFrame(bytes.NewReader(data))
	if err != nil {
		n.site.failf("a frame cannot be read: %v", err)
	}
	messages, err := message.Parse(body)
	if err != nil {
		n.site.failf("a frame cannot be parsed: %v", err)
	}
	return messages
}

// hangUp closes a machine's connections, after what it has sent.
func (n *network) hangUp(m *machine) {
	for _, l := range n.all {
		if l.from == m {
			n.dispatch(l, frame{connection: l.connection, ends: l.ends})
		}
	}
}

// reset loses what is in flight, and what is sent until the next dial. The
// receiver may learn of it only from the next connection.
func (n *network) reset(l *link) {
	n.site.note(connectionReset, nil)
	if n.site.chance(0.7) {
		n.dispatch(l, frame{connection: l.connection, ends: l.ends})
	}
	l.severed, l.connection = l.connection, l.connection+1
	l.redialAt = n.site.now + pick(n.site.dice, 0, 0, 250*ms)
}

// block stops all that some machines send to others, and holds it.
func (n *network) block(senders, receivers []*machine) (blocked []*link) {
	n.site.tracef(nil, "the network blocks %v -> %v", senders, receivers)
	for _, from := range senders {
		for _, to := range receivers {
			if l := n.link(from, to); from != to {
				l.cut, blocked = true, append(blocked, l)
			}
		}
	}
	return blocked
}

// part blocks both ways.
func (n *network) part(some, others []*machine) []*link {
	return append(n.block(some, others), n.block(others, some)...)
}

// isolate parts some machines from all the rest.
func (n *network) isolate(some ...*machine) []*link { return n.part(some, n.site.besides(some...)) }

// unclog delivers what links have held, however late.
func (n *network) unclog(links []*link) {
	for _, l := range links {
		if held := l.held; l.cut {
			n.site.tracef(nil, "the network opens %v -> %v", l.from, l.to)
			l.cut, l.held = false, nil
			for _, f := range held {
				n.arrive(l, f)
			}
		}
	}
}

// reconnect opens links whose connections have timed out meanwhile.
func (n *network) reconnect(links []*link) {
	for _, l := range links {
		if l.cut {
			n.reset(l)
		}
	}
	n.unclog(links)
}

// call carries one half of an exchange of the admin protocol, or loses it.
func (n *network) call(from, to *process, arrived func()) {
	s, delay := n.site, n.delay()
	if s.chance(n.unruliness) {
		delay = s.around(ms, 4*time.Second)
	}
	if from == to || !n.link(from.machine, to.machine).cut && !n.link(to.machine, from.machine).cut && !s.chance(n.unruliness) {
		to.later(delay, arrived)
	}
}
