package membership

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	greetTimeout = 500 * time.Millisecond // Any node may be paused.
	mapTimeout   = 10 * time.Second       // A whole map can run to megabytes.
	maxSuggested = 8
	maxParallel  = 64
)

// peers calls other nodes' Members.
type peers struct {
	token string
	http  *http.Client
	join  []string

	mu        sync.Mutex
	suggested []string // The newest last.
	news      signal
}

func newPeers(cfg Config) *peers {
	return &peers{token: cfg.Token, http: &http.Client{Transport: cfg.Transport}, join: cfg.Join, news: newSignal()}
}

func (p *peers) close() { p.http.CloseIdleConnections() }

func (p *peers) call(ctx context.Context, timeout time.Duration, addr, method string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return adminapi.Client{Addr: addr, Token: p.token, HTTP: p.http}.Call(ctx, method, request, reply)
}

// inCell names a method that only a member of one cell answers. Ports get
// reused, and another cell's node must not answer for this one.
func inCell(cellID, method string) string { return "cell/" + cellID + "/" + method }

func (p *peers) suggest(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if addr != "" && !slices.Contains(p.suggested, addr) {
		p.suggested = append(p.suggested[max(0, len(p.suggested)+1-maxSuggested):], addr)
		p.news.raise()
	}
}

func (p *peers) suggestions() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.suggested)
}

// contacts returns the addresses that a node knows without a map.
func (p *peers) contacts() []string { return slices.Concat(p.join, p.suggestions()) }

// A greeting is what two nodes tell each other when either is looking for its
// cell or its controller. Any node answers one, at once.
type greeting struct {
	To string `json:"to,omitempty"` // The name that the caller expects to reach.

	Name     string `json:"name"`
	Cell     string `json:"cell"`
	Addr     string `json:"addr"`
	Instance uint64 `json:"instance"`
	Fleet    string `json:"fleet,omitempty"`
	Founding bool   `json:"founding,omitempty"`
	Returned bool   `json:"returned,omitempty"` // It has a map on disk, even if it has yet to read it.

	// Only a member fills in the rest.
	CellID     string       `json:"cell_id,omitempty"`
	Settings   cellSettings `json:"settings,omitzero"`
	Node       cell.NodeID  `json:"node,omitempty"`
	Version    uint64       `json:"version,omitempty"`
	Controller cell.NodeID  `json:"steward,omitempty"`
	Term       uint64       `json:"term,omitempty"`      // Zero if Controller is hearsay.
	Addresses  []address    `json:"addresses,omitempty"` // Its own, and the metadata range's.

	TrustEpoch cell.TrustEpoch `json:"trust_epoch,omitempty"` // See Member.sharedEpoch.
	CellTime   time.Time       `json:"cell_time,omitzero"`    // Zero unless it is agreed.
}

type address struct {
	Node cell.NodeID `json:"node"`
	Addr string      `json:"addr"`
	Boot cell.Boot   `json:"boot"`
}

func (m *Member) greeting() greeting {
	g := greeting{Name: m.cfg.Name, Cell: m.cfg.Cell, Addr: m.cfg.Addr, Instance: m.instance, Founding: m.founding.Load(), Returned: m.returned}
	g.Fleet = m.FleetID()
	current := m.Map()
	if current == nil {
		return g
	}
	g.CellID, g.Node, g.Version = current.CellID, m.self, current.Version
	g.Settings = settingsOf(current)
	g.TrustEpoch = m.sharedEpoch()
	if now, agreed := m.plane.CellTime(); agreed {
		g.CellTime = now
	}
	if g.Controller, g.Term = m.plane.Group(); g.Controller == 0 {
		g.Controller, g.Term = m.finder.inTouch(), 0
	}
	g.Addresses = []address{{m.self, m.cfg.Addr, m.Boot()}}
	for _, replica := range current.Group().Replicas {
		if n, ok := current.Node(replica.ID.Node()); ok {
			g.Addresses = append(g.Addresses, address{n.ID, n.Addr, n.Boot})
		}
	}
	return g
}

// greet exchanges greetings with one address.
func (m *Member) greet(ctx context.Context, addr string) (theirs greeting, err error) {
	ours := m.greeting()
	if current := m.Map(); current != nil {
		if i := slices.IndexFunc(current.Nodes, func(n cell.Node) bool { return n.Addr == addr }); i >= 0 {
			ours.To = current.Nodes[i].Name
		}
	}
	if err = m.peers.call(ctx, greetTimeout, addr, "greet", ours, &theirs); err == nil {
		theirs.Addr = addr // It is known to work.
		m.hear(theirs)
	}
	return theirs, err
}

func (m *Member) answerGreeting(_ context.Context, theirs greeting) (greeting, error) {
	m.hear(theirs)
	return m.greeting(), nil
}

// hear takes what is useful from a greeting, whoever called.
func (m *Member) hear(g greeting) {
	current := m.Map()
	switch {
	case current == nil && g.CellID != "" && g.Cell == m.cfg.Cell && g.To == m.cfg.Name:
		m.peers.suggest(g.Addr)
	case g.CellID == "" && !g.Returned && g.Cell == m.cfg.Cell && g.Instance != m.instance:
		m.sought.Store(true)
	case current != nil && g.CellID == current.CellID:
		m.noteTrustEpoch(g.TrustEpoch)
		if g.Version > current.Version {
			m.peers.suggest(g.Addr)
		}
		for _, a := range g.Addresses {
			if current.WithAddress(a.Node, a.Addr, a.Boot) != current {
				m.update(func(old *cell.Map) *cell.Map { return old.WithAddress(a.Node, a.Addr, a.Boot) })
			}
		}
	}
}

// gather calls ask for each distinct address at once, and yields the answers as
// they come. Leaving the loop calls off the rest.
func gather[T any](ctx context.Context, addrs []string, ask func(context.Context, string) (T, error)) iter.Seq[T] {
	return func(yield func(T) bool) {
		addrs := slices.Compact(slices.Sorted(slices.Values(addrs)))
		ctx, cancel := context.WithCancel(ctx)
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		type answer struct {
			value T
			err   error
		}
		answers, slots := make(chan answer, len(addrs)), make(chan struct{}, maxParallel)
		for _, addr := range addrs {
			calls.Go(func() {
				slots <- struct{}{}
				value, err := ask(ctx, addr)
				<-slots
				answers <- answer{value, err}
			})
		}
		for range addrs {
			if a := <-answers; a.err == nil && !yield(a.value) {
				return
			}
		}
	}
}
