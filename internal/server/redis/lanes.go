package redis

import (
	"slices"
	"sync"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// Lanes keep each tag's units in order. The Go client may reorder what it is given,
// so a lane has one batch at the store, and what arrives meanwhile makes up the next.
//
// All connections share them. Every tag then follows one and the same order, so the
// listener's clients get the answers that a server with a single thread would give.
// The connections' windows bound what waits here.
type lanes struct {
	mu   sync.Mutex
	busy map[laneKey]*lane // A lane is here for as long as it has a batch out.
}

type lane struct {
	waiting []*unit
	reads   readHistory // The batch that is out owns it.
}

type laneKey struct {
	table    string
	position keyspace.Position
	task     *client.Client // A task may be kept waiting for its permit, and must hold up nobody else.
}

func (u *unit) laneKey() laneKey {
	login := u.call.login
	key := laneKey{table: login.table.Name(), position: u.position}
	if login.task {
		key.task = login.client
	}
	return key
}

func newLanes() *lanes {
	return &lanes{busy: map[laneKey]*lane{}}
}

// enter puts all the units of one call in their lanes at once.
func (l *lanes) enter(units []unit) {
	first := make([]*unit, 0, 8)
	l.mu.Lock()
	for i := range units {
		u, key := &units[i], units[i].laneKey()
		if u.lane = l.busy[key]; u.lane != nil {
			u.lane.waiting = append(u.lane.waiting, u)
		} else {
			u.lane = new(lane)
			l.busy[key], first = u.lane, append(first, u)
		}
		u.call.conn.entered++
		u.serial = u.call.conn.entered
	}
	l.mu.Unlock()
	for _, u := range first {
		l.send(batch{u})
	}
}

func (l *lanes) send(b batch) {
	key, sender := b[0].laneKey(), b[0].call.login.client
	b.run(func(trouble error) { l.advance(key, sender, trouble) })
}

// advance follows a batch. If that met trouble, what waited behind it is refused: it would wait as long again, and
// might overtake a write whose outcome is unknown. Trouble with the sender's token spares the other tokens.
func (l *lanes) advance(key laneKey, sender *client.Client, trouble error) {
	l.mu.Lock()
	lane := l.busy[key]
	waiting := lane.waiting
	var refused batch
	if trouble != nil {
		sparesOthers := isAboutToken(trouble)
		waiting = slices.DeleteFunc(waiting, func(u *unit) bool {
			isRefused := !sparesOthers || u.call.login.client == sender
			if isRefused {
				refused = append(refused, u)
			}
			return isRefused
		})
	}
	if len(waiting) == 0 {
		delete(l.busy, key)
		l.mu.Unlock()
		refused.refuse(trouble)
		return
	}
	next, rest := nextBatch(waiting, lane.reads)
	var late batch
	if next[0].call.inBulk {
		rest, late = withoutLate(rest)
	}
	lane.waiting = rest
	l.mu.Unlock()
	refused.refuse(trouble)
	late.end(errWaitedTooLong)
	l.send(next)
}

// maxPassed bounds the units that one batch leaves behind it.
const maxPassed = 1024

// nextBatch takes the first unit, and the later ones that can go with it. It passes over those that can wait, or a lane
// that is used in several ways would carry only one or two units in each round trip.
func nextBatch(waiting []*unit, reads readHistory) (next batch, rest []*unit) {
	var passed []*unit
	steps, bytes := 0, 0
	var uses use
	mayMix := len(waiting) > backedUp && reads.allSmall()
	for _, u := range waiting {
		use := u.use()
		mixes := use != 0 && uses&^use != 0
		if len(next) > 0 && !u.mayJoin(next[len(next)-1]) || mixes && (u.mayRunLater() || !mayMix) {
			if !u.mayRunLater() || len(passed) == maxPassed {
				break
			}
			passed = append(passed, u)
			continue
		}
		for _, s := range u.all {
			steps, bytes = steps+1, bytes+len(s.key)+len(s.value)
		}
		fits := u.way() == taken || steps <= client.MaxOps && bytes <= client.MaxRequestSize
		if len(next) > 0 && !fits {
			break
		}
		next, uses = append(next, u), uses|use
	}
	rest = waiting[len(next):]
	copy(rest, passed)
	clear(waiting[:len(next)])
	return next, rest
}

// mayRunLater reports whether nobody could tell if the unit ran after those that came behind it. Only the rest of its
// command could, or a later command of its client.
func (u *unit) mayRunLater() bool { return len(u.call.units) == 1 && u.serial == u.call.conn.entered }

func (u *unit) mayJoin(before *unit) bool {
	switch {
	case u.way() != before.way() || u.call.login.client != before.call.login.client:
		return false
	case u.way() == taken: // They may run in any order.
		return before.mayRunLater()
	}
	return len(u.call.watches)+len(before.call.watches) == 0
}
