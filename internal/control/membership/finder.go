package membership

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A finder remembers where the controller was last said to be.
type finder struct {
	mu        sync.Mutex
	node      cell.NodeID
	term      uint64
	confirmed bool    // The last call to it was answered. Only then is it passed on.
	hearsay   address // Of the last that a peer named, in case the map lacks that node.
	via       string  // The address of a peer that named a controller in the last search.
}

func (f *finder) suggest(g greeting) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.node, f.term, f.confirmed = g.Controller, g.Term, f.confirmed && f.node == g.Controller
	for _, a := range g.Addresses {
		if a.Node == g.Controller {
			f.hearsay = a
		}
	}
}

func (f *finder) setRelay(addr string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.via = addr
}

// relay returns the address of a peer that can probably reach the controller, or "".
func (f *finder) relay() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.via
}

func (f *finder) addressOf(node cell.NodeID) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.hearsay.Node != node {
		return ""
	}
	return f.hearsay.Addr
}

func (f *finder) called(node cell.NodeID, answered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if answered {
		f.node, f.confirmed = node, true
	} else if f.node == node {
		f.node, f.term, f.confirmed = 0, 0, false
	}
}

func (f *finder) inTouch() cell.NodeID {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.confirmed {
		return 0
	}
	return f.node
}

// whereIsController returns the best guess that needs no call, or zero.
func (m *Member) whereIsController() cell.NodeID {
	leader, term := m.plane.Group()
	m.finder.mu.Lock()
	defer m.finder.mu.Unlock()
	if leader != 0 && term >= m.finder.term {
		return leader
	}
	return m.finder.node
}

// search asks around for the controller. On the way it picks up newer addresses and
// a newer map, without which a metadata range that restarts could fail to meet.
func (m *Member) search(ctx context.Context) {
	current := m.Map()
	var newest, best greeting
	var relays []string
	for g := range gather(ctx, m.whomToAsk(current), m.greet) {
		if g.CellID != current.CellID || g.TrustEpoch < m.sharedEpoch() {
			continue // A node that has not seen the last trust may follow a controller that was given up.
		}
		if g.Version > newest.Version {
			newest = g
		}
		if g.Controller != 0 && g.Node != m.self {
			relays = append(relays, g.Addr)
		}
		if g.Controller != 0 && g.Term >= best.Term {
			if best = g; g.Controller == g.Node {
				break
			}
		}
	}
	relay := ""
	if len(relays) > 0 {
		relay = relays[rand.N(len(relays))]
	}
	m.finder.setRelay(relay)
	if newest.Version > m.Map().Version {
		var d *cell.Delta
		if m.peers.call(ctx, mapTimeout, newest.Addr, inCell(current.CellID, "cached-map"), m.Map().Version, &d) == nil && d != nil {
			m.learnFromPeer(d, newest.TrustEpoch)
		}
	}
	if best.Controller != 0 {
		m.finder.suggest(best)
	}
}

// learnFromPeer takes a peer's map, unless it would stop this node for good. That map may be from a history that the
// cell has lost, so a node takes such news only from the controller.
//
// Nor does a storage node take a map with a later trust than the peer shares, or a batch node could stop a cell that has
// been restored to before that trust. See storesData.
func (m *Member) learnFromPeer(d *cell.Delta, shared cell.TrustEpoch) {
	m.update(func(old *cell.Map) *cell.Map {
		next := old.Apply(d)
		if own, ok := next.Node(m.self); !ok || own.Name != m.cfg.Name {
			m.unconfirmed.raise()
			return old
		}
		if m.storesData() && next.Group().TrustEpoch > shared {
			return old
		}
		return next
	})
}

// whomToAsk returns the metadata range as the map has it, and a few others in case
// the map is so old that all of those have gone.
func (m *Member) whomToAsk(current *cell.Map) (addrs []string) {
	const others = 3
	for _, replica := range current.Group().Replicas {
		if n, ok := current.Node(replica.ID.Node()); ok {
			addrs = append(addrs, n.Addr)
		}
	}
	contacts := m.peers.contacts()
	rand.Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	addrs = append(addrs, contacts[:min(len(contacts), others)]...)
	return append(addrs, current.Nodes[rand.N(len(current.Nodes))].Addr)
}

var errNoController = adminapi.Errorf(adminapi.Refused, adminapi.CodeNoController, "the metadata range does not answer; nothing was changed. `cellstone status` says what it waits for")

// callController makes one call to the node that is thought to be the controller.
func (m *Member) callController(ctx context.Context, timeout time.Duration, id cell.NodeID, method string, request, reply any) error {
	var err error = errNoController
	if addr := m.addressOf(id); addr != "" {
		err = m.peers.call(ctx, timeout, addr, inCell(m.Map().CellID, "controller/"+method), request, reply)
	}
	if ctx.Err() == nil {
		m.finder.called(id, answered(err))
	}
	return err
}

// addressOf returns "" for a node that neither the map nor a peer has placed.
func (m *Member) addressOf(id cell.NodeID) string {
	if id == m.self {
		return m.cfg.Addr
	}
	if n, ok := m.Map().Node(id); ok {
		return n.Addr
	}
	return m.finder.addressOf(id)
}

// answered reports whether a call's outcome is a controller's own answer.
func answered(err error) bool {
	var failure *adminapi.Error
	return err == nil || errors.As(err, &failure) && failure.Kind != adminapi.Unknown && failure.Code != adminapi.CodeNoController
}

func kindOf(err error) adminapi.ErrorKind {
	if failure := (*adminapi.Error)(nil); errors.As(err, &failure) {
		return failure.Kind
	}
	if failure := (*net.OpError)(nil); errors.As(err, &failure) && failure.Op == "dial" {
		return adminapi.Refused
	}
	return adminapi.Unknown
}

// A patience says how long one call to the controller may take, and for how long
// a new one is sought.
type patience struct{ attempt, search time.Duration }

var (
	briefly   = patience{attempt: time.Second, search: 300 * time.Millisecond}
	patiently = patience{attempt: 2 * time.Second, search: 4 * time.Second}
)

// askController calls the controller, wherever it is. Every method is safe to repeat.
// The error is an *adminapi.Error.
func (m *Member) askController(ctx context.Context, p patience, method string, request, reply any) error {
	return m.askControllerNoting(ctx, p, method, request, reply, new(bool))
}

// askForChange is askController for an operator's request that changes the cell. It asks again for as long as the
// controller refuses it with one of the passing codes.
//
// Once an attempt may have taken effect, no later failure may say that nothing was changed. That attempt may even be
// the reason for the failure.
func (m *Member) askForChange(ctx context.Context, method string, request any, passing ...string) error {
	inDoubt := false
	for {
		err := m.askControllerNoting(ctx, patiently, method, request, nil, &inDoubt)
		failure, ok := errors.AsType[*adminapi.Error](err)
		if ok && slices.Contains(passing, failure.Code) && sleep(ctx, 100*time.Millisecond) {
			continue
		}
		if !ok || !inDoubt || failure.Kind == adminapi.Unknown {
			return err
		}
		return adminapi.Errorf(adminapi.Unknown, failure.Code, "an attempt got no answer, and the next was refused: %s",
			strings.Replace(failure.Message, "; nothing was changed", "", 1))
	}
}

// askControllerNoting sets inDoubt if any attempt may have taken effect without an answer.
func (m *Member) askControllerNoting(ctx context.Context, p patience, method string, request, reply any, inDoubt *bool) error {
	var failure error = errNoController
	began := time.Now()
	for attempt := 0; ; attempt++ {
		if id := m.whereIsController(); id != 0 {
			err := m.callController(ctx, p.attempt, id, method, request, reply)
			if answered(err) {
				return err
			}
			if kindOf(err) == adminapi.Unknown {
				*inDoubt = true
				failure = adminapi.Errorf(adminapi.Unknown, adminapi.CodeNoController, "the controller was asked, but did not answer; it is safe to ask again")
			}
		}
		if attempt > 0 && (time.Since(began) > p.search || !sleep(ctx, p.search/8)) {
			return failure
		}
		m.search(ctx)
	}
}
