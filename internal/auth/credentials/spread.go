package credentials

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// MethodTell is how nodes pass the keyring on.
var MethodTell = adminapi.Declare[telling, hearing]("keyring", adminapi.NeedNode)

type telling struct {
	News   access.Keyring `json:"news,omitzero"`
	Digest string         `json:"digest,omitempty"` // If set, a hearer with another answers with its whole keyring.
	Relay  bool           `json:"relay,omitempty"`  // The hearer tells its whole cell, and with a Digest asks it too.
}

type hearing struct {
	Keyring   *access.Keyring `json:"keyring,omitempty"`
	Unreached []string        `json:"unreached,omitempty"`
	Now       time.Time       `json:"now,omitzero"` // See timeToReport.

	Starting bool `json:"starting,omitempty"` // The hearer has yet to catch up itself.
}

// learn returns what was news. The next round saves what this one could not.
func (w *Manager) learn(k access.Keyring) access.Keyring {
	news, err := w.ring.learn(k)
	if err != nil && !news.Empty() {
		w.cfg.Logger.Warn("cannot save the keyring", "error", err)
	}
	return news
}

// settle is ring.settle. The next round saves what this one could not.
func (w *Manager) settle() {
	if err := w.ring.settle(); err != nil {
		w.cfg.Logger.Warn("cannot save the keyring", "error", err)
	}
}

// hear answers MethodTell.
func (w *Manager) hear(ctx context.Context, t telling) (h hearing, err error) {
	if !t.News.Empty() {
		_, err = w.ring.learn(t.News)
	}
	if t.Relay {
		h.Unreached = w.tellCell(ctx, message{t.News, t.Digest != ""})
	}
	h.Starting = w.isStarting()
	w.deciding.Lock()
	own := w.ring.get()
	w.deciding.Unlock()
	if t.Digest != "" && t.Digest != own.Sum {
		h.Keyring = &own.Keyring
	}
	h.Now = w.timeToReport()
	return h, err
}

func (w *Manager) tell(ctx context.Context, patience time.Duration, addr string, t telling) (h hearing, err error) {
	if t.Relay {
		patience *= 2
	}
	creds := w.creds.Load()
	err = w.caller.Call(ctx, patience, addr, MethodTell.Name, t, &h)
	w.reportedTime.add(h.Now)
	if e, ok := errors.AsType[*adminapi.Error](err); ok && e.Code == adminapi.CodeRemoved {
		w.rebuffed.Store(creds)
	}
	return h, err
}

// swap leaves both nodes with all that either knew. It returns what was news here, and whether the other had caught up.
func (w *Manager) swap(ctx context.Context, patience time.Duration, addr string) (news access.Keyring, caughtUp bool, err error) {
	h, err := w.tell(ctx, patience, addr, telling{Digest: w.ring.get().Sum})
	if err != nil {
		return news, false, err
	}
	defer w.informed.Store(true)
	if h.Keyring != nil {
		news = w.learn(*h.Keyring)
		if lacking := w.ring.get().Since(*h.Keyring); !lacking.Empty() {
			w.tell(ctx, patience, addr, telling{News: lacking})
		}
	}
	return news, !h.Starting, nil
}

// catchUp lets tokens in once a node that has itself caught up has said what was revoked while this one was down. A
// neighbor that was down too cannot say. With no such answer, the node goes by its disk and by what the others know.
func (w *Manager) catchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, gossip.Patience)
	defer cancel()
	done := sync.OnceFunc(func() { close(w.caughtUp) })
	defer done()
	defer context.AfterFunc(ctx, done)() // Even if the disk hangs.
	ask := func(addr string) error {
		_, caughtUp, err := w.swap(ctx, gossip.Patience, addr)
		if caughtUp {
			done()
		}
		return err
	}
	first, rest := w.partnersAtStart()
	var asking sync.WaitGroup
	defer asking.Wait()
	widening, widen := context.WithTimeout(ctx, gossip.Patience/4)
	asking.Go(func() {
		gossip.Each(first, ask)
		widen()
	})
	if <-widening.Done(); w.isStarting() {
		gossip.Each(rest, ask)
	}
}

func (w *Manager) isStarting() bool {
	select {
	case <-w.caughtUp:
		return false
	default:
		return true
	}
}

// gossip is one round. It mends what an announcement missed, and ends expired grants.
func (w *Manager) gossip(ctx context.Context) error {
	w.learn(w.removals())
	circle := w.fleet.Circle()
	defer w.saveContacts(circle)
	abroad := circle.Abroad()
	reached, _ := gossip.Each(append(gossip.Pick(circle.Cell, 1), abroad...), func(addr string) error {
		if slices.Contains(abroad, addr) {
			return w.swapAbroad(ctx, gossip.Patience, addr)
		}
		_, _, err := w.swap(ctx, gossip.Patience, addr)
		return err
	})
	if len(reached) == 0 { // Its cell may have been shut out, and those who heard of that have exited.
		for _, addr := range gossip.Pick(circle.Directory, 1) {
			w.swap(ctx, gossip.Patience, addr)
		}
	}
	return nil
}

// swapAbroad swaps with a node of another cell, and tells this cell the news.
func (w *Manager) swapAbroad(ctx context.Context, patience time.Duration, addr string) error {
	news, _, err := w.swap(ctx, patience, addr)
	if !news.Empty() {
		w.tellCell(ctx, message{news: news})
	}
	return err
}

func (w *Manager) removals() access.Keyring {
	if !w.SpeaksTLS() {
		return access.Keyring{}
	}
	return access.Keyring{Removals: w.fleet.Removals()}
}

// CheckRemoval refuses to remove the fleet's only signer, without which every certificate would expire.
func (w *Manager) CheckRemoval(ctx context.Context, identity string) error {
	isLast := func() bool {
		signers := w.ring.get().PresentSigners()
		return len(signers) == 1 && signers[0].Node == identity
	}
	if w.learn(w.removals()); isLast() {
		w.exchange(ctx, access.Keyring{}) // Another may just have started.
	}
	if isLast() {
		return adminapi.Errorf(adminapi.Refused, "last_signer", "%s is the only signer, so no certificate could be renewed and no node could join", identity).
			Advise("First restart another node with a copy of the authority's folder and --authority.")
	}
	return nil
}

// ShutOut tells the fleet of the nodes that this node's cell has removed.
func (w *Manager) ShutOut(ctx context.Context) {
	if removals := w.removals(); !removals.Empty() {
		w.learn(removals)
		w.announce(ctx, removals)
	}
}

// announce tells every node, through one of each cell, and names those that it could not.
func (w *Manager) announce(ctx context.Context, news access.Keyring) []string {
	return w.tellFleet(ctx, message{news: news})
}

// exchange is announce, and also learns all that the nodes which answer know.
func (w *Manager) exchange(ctx context.Context, news access.Keyring) []string {
	return w.tellFleet(ctx, message{news: news, asks: true})
}

// A message is news for many nodes. If it asks, each answers with what it knows.
type message struct {
	news access.Keyring
	asks bool
}

func (w *Manager) tellFleet(ctx context.Context, m message) []string {
	ctx = context.WithoutCancel(ctx) // The caller's own token may be the news.
	circle := w.fleet.Circle()
	cells := map[string][]string{}
	if maps.Copy(cells, circle.Cells); len(circle.Directory) > 0 {
		cells[fleet.DirectoryCell] = circle.Directory
	}
	var telling sync.WaitGroup
	unreached := make([][]string, 1+len(cells))
	for i, name := range slices.Sorted(maps.Keys(cells)) {
		telling.Go(func() { unreached[1+i] = w.tellAbroad(ctx, name, cells[name], m) })
	}
	unreached[0] = w.tellCell(ctx, m)
	telling.Wait()
	return append([]string{}, slices.Concat(unreached...)...)
}

func (w *Manager) deliver(ctx context.Context, addr string, m message, relay bool) (hearing, error) {
	t := telling{News: m.news, Relay: relay}
	if m.asks {
		t.Digest = w.ring.get().Sum
	}
	h, err := w.tell(ctx, gossip.Patience, addr, t)
	if h.Keyring != nil {
		w.learn(*h.Keyring)
	}
	return h, err
}

func (w *Manager) tellAll(ctx context.Context, addrs []string, m message) (reached, missed []string) {
	ctx, cancel := context.WithTimeout(ctx, gossip.Patience)
	defer cancel()
	return gossip.Each(addrs, func(addr string) error {
		_, err := w.deliver(ctx, addr, m, false)
		return err
	})
}

func (w *Manager) tellCell(ctx context.Context, m message) (unreached []string) {
	circle := w.fleet.Circle()
	_, missed := w.tellAll(ctx, circle.Cell, m)
	for _, addr := range missed {
		unreached = append(unreached, circle.NameOf(addr))
	}
	if circle.UnmappedCell != "" {
		unreached = append(unreached, circle.UnmappedCell)
	}
	return unreached
}

// tellAbroad first finds a node that answers, so that it waits for the dead only once.
func (w *Manager) tellAbroad(ctx context.Context, name string, addrs []string, m message) (unreached []string) {
	if reached, _ := w.tellAll(ctx, addrs, m); len(reached) > 0 {
		if h, err := w.deliver(ctx, reached[0], m, true); err == nil {
			return h.Unreached
		}
	}
	return []string{name}
}
