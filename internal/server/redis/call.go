package redis

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// A call is a plan under way.
type call struct {
	plan
	conn  *conn
	login *login
	units []unit

	deadline *deadline
	inBulk   bool // It is part of a typed bulk load, so its time in a lane does not count.

	left atomic.Int32 // Units.
	done func()

	// Each unit sets those of its own steps.
	replies []resp.Reply
	marks   []mark // Only if the steps are watches.

	held int // Once it is done: the bytes that the replies were charged.
}

// A unit is those of a call's steps that take effect as one.
type unit struct {
	call     *call
	position keyspace.Position
	places   []int // In the plan. If nil, it has them all.
	serial   int   // Among its connection's.
	lane     *lane

	held int
	err  error
}

func positionOf(key string) keyspace.Position { return keyspace.PositionOf([]byte(key)) }

func newCall(c *conn, p plan, due *deadline) *call {
	k := &call{plan: p, conn: c, login: c.login, deadline: due, replies: make([]resp.Reply, len(p.steps))}
	k.inBulk = c.pipeline.isTypedLoad
	if p.has(func(kind stepKind) bool { return kind == watch }) {
		k.marks = make([]mark, len(p.steps))
	}
	switch {
	case len(p.watches) > 0: // The transaction has seen to it that all is on one tag.
		k.units = []unit{{call: k, position: positionOf(p.watches[0].key)}}
	case len(p.steps) == 1:
		k.units = []unit{{call: k, position: positionOf(p.steps[0].key)}}
	default:
		k.divide()
	}
	return k
}

// divide makes a unit for each tag, and more where one would be too long.
func (k *call) divide() {
	open := map[keyspace.Position]int{}
	for place := range k.steps {
		position := positionOf(k.steps[place].key)
		i, ok := open[position]
		if !ok || len(k.units[i].places) == client.MaxOps {
			i, k.units = len(k.units), append(k.units, unit{call: k, position: position})
			open[position] = i
		}
		k.units[i].places = append(k.units[i].places, place)
	}
}

func (k *call) isOnOneTag() bool {
	return !slices.ContainsFunc(k.units, func(u unit) bool { return u.position != k.units[0].position })
}

// start calls done once every unit has ended. It must not block.
func (k *call) start(done func()) {
	if calls := k.conn.listener.cfg.Calls; calls != nil {
		calls.BeginCall()
	}
	k.done = done
	k.left.Store(int32(len(k.units)))
	k.conn.listener.lanes.enter(k.units)
}

// err returns the call's outcome. If only some units failed, a write has done part of its work.
func (k *call) err() error {
	i := slices.IndexFunc(k.units, func(u unit) bool { return u.err != nil })
	if i < 0 {
		return nil
	}
	if slices.ContainsFunc(k.units, func(u unit) bool { return u.err == nil || errors.Is(u.err, client.ErrUnknown) }) && k.writes() {
		return as(client.ErrUnknown, k.units[i].err)
	}
	return k.units[i].err
}

func (k *call) reply() resp.Reply {
	switch err := k.err(); {
	case err == nil:
		return k.answer(k.replies)
	case errors.Is(err, client.ErrConditionFailed): // Of a watch.
		return resp.NullArray
	default:
		return failure(err, k.writes())
	}
}

// all yields the unit's steps, with their places.
func (u *unit) all(yield func(int, *step) bool) {
	for i := range u.len() {
		if u.places != nil {
			i = u.places[i]
		}
		if !yield(i, &u.call.steps[i]) {
			return
		}
	}
}

func (u *unit) len() int {
	if u.places == nil {
		return len(u.call.steps)
	}
	return len(u.places)
}

// end is called once. With no error, the replies of the unit's steps have been set.
func (u *unit) end(err error) {
	k := u.call
	size := 0
	for place := range u.all {
		size += k.replies[place].Size()
	}
	// A small reply fits in what its command was charged.
	if large := size > u.len()*overhead; err == nil && large && !k.conn.account.take(size) {
		err = errNoReply
	} else if err == nil && large {
		u.held = size
	}
	if u.err = err; err != nil {
		for place := range u.all {
			k.replies[place] = resp.Null
		}
	}
	if k.left.Add(-1) == 0 {
		for i := range k.units {
			k.held += k.units[i].held
		}
		if err := k.err(); err != nil {
			k.conn.listener.noteFailure(k.writes(), err)
		}
		if calls := k.conn.listener.cfg.Calls; calls != nil {
			calls.EndCall()
		}
		k.done()
	}
}
