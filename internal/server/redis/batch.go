package redis

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// A batch is units of one lane, one token and one way. A unit with watches is alone in its batch.
type batch []*unit

// A way is how a batch gets to the store.
type way uint8

const (
	direct  way = iota // As one transaction, with an operation for each step.
	drafted            // As a read, and then a write on the condition that nothing has changed.
	taken              // As a request for each unit, since each has an ID of its own.
)

func (u *unit) way() way {
	for _, s := range u.all {
		switch s.kind {
		case edit:
			return drafted
		case take:
			return taken
		}
	}
	return direct
}

// run ends every unit, and then calls done. Trouble is an error that the next batch
// would likely meet too. It does not block.
func (b batch) run(done func(trouble error)) {
	b, due := b.dropLate()
	if len(b) == 0 {
		done(nil)
		return
	}
	ctx := due.ctx
	switch b[0].way() {
	case direct:
		b.runDirect(ctx, done)
	case drafted:
		b.runDrafted(ctx, done)
	case taken:
		b.runTakes(ctx, done)
	}
}

func (b batch) table() *client.Table { return b[0].call.login.table }

// now returns the cell time.
func (b batch) now() time.Time { return b[0].call.conn.listener.cfg.Now() }

func (b batch) end(err error) {
	for _, u := range b {
		u.end(err)
	}
}

// refuse ends units that were never sent, because of the trouble that those before them met.
func (b batch) refuse(trouble error) {
	if len(b) > 0 {
		b.end(as(client.ErrRefused, trouble))
	}
}

// isAboutToken reports whether an error is of one token alone: a node rejected it, or its client was closed.
func isAboutToken(err error) bool {
	const clientClosed = "client_closed"
	code := reasonOf(err).Code
	return code == wire.RejectToken || code == wire.RejectForbidden || code == clientClosed
}

// refusesOnlyWrites reports whether a range turned a request away for a reason that spares its reads.
func refusesOnlyWrites(err error) bool {
	if !errors.Is(err, client.ErrRefused) {
		return false
	}
	code := reasonOf(err).Code
	return code == kv.DiskFull.String() || code == kv.Lagging.String()
}

func lacksRoomForAnswer(err error) bool {
	return refusesOnlyWrites(err) && strings.HasSuffix(reasonOf(err).Message, kv.NoRoomForAnswer)
}

// troubleIn returns err if the commands that wait behind it must be refused too. They need not be if the range has
// answered, and will not apply the request, or if the request was never sent for lack of memory.
func troubleIn(err error) error {
	if err == nil || err == errNoRoom || refusesOnlyWrites(err) || reasonOf(err).Code == kv.TooOld.String() {
		return nil
	}
	if errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrUnknown) {
		return err
	}
	return nil
}

func (b batch) checks() []client.Op {
	ops := make([]client.Op, 0, len(b))
	for _, m := range b[0].call.watches {
		ops = append(ops, m.check())
	}
	return ops
}

func (b batch) runDirect(ctx context.Context, done func(error)) {
	ops := b.checks()
	for i, u := range b {
		first := len(ops)
		for _, s := range u.all {
			ops = append(ops, s.op())
		}
		if i > 0 {
			ops[first] = ops[first].Separate()
		}
	}
	b.table().Start(ctx, ops, nil, func(res client.Result, err error) {
		if err == nil {
			b.show(res.Items[len(b[0].call.watches):])
		} else if len(b) == 1 && b[0].call.multi && isBadSum(err) {
			b.runDrafted(ctx, done)
			return
		} else if len(b) > 1 && isBadSum(err) {
			go b.finishBadSums(ctx, err, done)
			return
		}
		b.finish(err, done)
	})
}

func isBadSum(err error) bool {
	code := reasonOf(err).Code
	return code == kv.NotANumber.String() || code == kv.Overflow.String()
}

// finishBadSums follows a batch in which a counter was no number, or overflowed. If a read shows that none of its units
// would change anything, that answers them all. Halving would take two round trips for each unit that fails, and so
// one client that goes on counting on a key with text would use up the time of all the others on its tag.
func (b batch) finishBadSums(ctx context.Context, badSum error, done func(error)) {
	hasWatch := slices.ContainsFunc(b, func(u *unit) bool { return u.call.marks != nil }) // A draft leaves no marks.
	if !hasWatch {
		d, err := b.read(ctx)
		if err == nil {
			err = d.work(b)
			d.release(b)
		}
		if err == nil && !d.changed() {
			b.finish(nil, done)
			return
		}
	}
	b.finish(badSum, done)
}

func (b batch) show(items []client.Item) {
	now, largest := b.now(), -1
	for _, u := range b {
		for place, s := range u.all {
			if u.call.replies[place] = s.reply(entryOf(items[0], now)); s.kind == watch {
				u.call.marks[place] = mark{s.key, items[0].Found, items[0].Version}
			}
			if s.kind == read {
				largest = max(largest, len(items[0].Value))
			}
			items = items[1:]
		}
	}
	if largest >= 0 {
		b[0].lane.reads.note(largest)
	}
}

// runDrafted has a goroutine, which its units' connections outlive.
func (b batch) runDrafted(ctx context.Context, done func(error)) {
	go func() { b.finish(b.redraft(ctx), done) }()
}

// finish ends the batch, unless it was invalid or entangled. Nothing has changed then, and halving it finds the unit that is to
// blame. If the units are only too large together, or the disks lack room for what they read, it finds batches that fit.
func (b batch) finish(err error, done func(error)) {
	switch {
	case len(b) > 1 && (errors.Is(err, client.ErrInvalid) || lacksRoomForAnswer(err)), err == errEntangled:
		b.runInHalves(done)
	case len(b) > 1 && refusesOnlyWrites(err):
		b.runWithoutWrites(err, done)
	default:
		b.end(err)
		done(troubleIn(err))
	}
}

// runWithoutWrites follows a batch whose writes were refused. It gives that answer to the units that would get it if
// they were alone, and runs the others again: the reads, and on full disks the deletes too.
func (b batch) runWithoutWrites(refusal error, done func(error)) {
	diskFull := reasonOf(refusal).Code == kv.DiskFull.String()
	var spared batch
	for _, u := range b {
		refused := false
		for _, s := range u.all {
			// Whether an edit stores anything depends on what it reads.
			refused = refused || s.kind >= put && s.kind != edit && (s.kind != remove || !diskFull)
		}
		if refused {
			u.end(refusal)
		} else {
			spared = append(spared, u)
		}
	}
	if len(spared) == len(b) {
		b.runInHalves(done)
	} else {
		spared.run(done)
	}
}

func (b batch) runInHalves(done func(error)) {
	front, back := b[:len(b)/2], b[len(b)/2:]
	front.run(func(trouble error) {
		if trouble == nil {
			back.run(done)
			return
		}
		back.refuse(trouble)
		done(trouble)
	})
}

func (b batch) runTakes(ctx context.Context, done func(error)) {
	var mu sync.Mutex
	var outcomes []error
	for _, u := range b {
		u.take(ctx, func(err error) {
			if errors.Is(err, client.ErrRefused) && reasonOf(err).Code == kv.ClockSkew.String() {
				err = nil // The date of one caller's ID says nothing of the range.
			}
			mu.Lock()
			outcomes = append(outcomes, troubleIn(err))
			all := len(outcomes) == len(b)
			mu.Unlock()
			if all {
				done(cmp.Or(outcomes...))
			}
		})
	}
}

func (u *unit) take(ctx context.Context, done func(error)) {
	k := u.call
	k.login.table.Start(ctx, []client.Op{k.steps[0].op()}, []client.Option{client.RequestID(k.requestID)}, func(res client.Result, err error) {
		if err == nil || errors.Is(err, client.ErrConditionFailed) {
			left, _ := res.Int() // The store has just read it as a number.
			k.replies[0], err = resp.Array(resp.Bool(err == nil), resp.Int(left)), nil
		}
		u.end(err)
		done(err)
	})
}
