package redis

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// A draft is a copy of a batch's keys, on which its steps are worked out.
type draft struct {
	pages []page
	held  int // What it has been charged, to the account of the batch's first connection.

	// keepsEach says that the table has a change feed, which must have each unit's writes and not only the last.
	keepsEach bool
}

// A page is one key of a draft.
type page struct {
	entry
	key     string
	stored  client.Item
	changed bool

	changedByUnit bool    // By the one that is being worked out.
	changes       int     // How many units have changed it.
	each          []entry // What each of those left, if the draft keepsEach.

	// dependsOnTime says that this node's time decided what becomes of the key. Otherwise the key's range judges every
	// expiry, by its own time.
	dependsOnTime bool
}

// redraft runs the batch on copies, until their originals have stayed as they were read.
// It tries again only after a write that is known to have done nothing.
func (b batch) redraft(ctx context.Context) error {
	for again, keepsEach := false, false; ; {
		spoiled, err := b.draftOnce(ctx, again, keepsEach)
		switch {
		case err == errHasFeed:
			keepsEach = true
		case !spoiled:
			return err
		case again && !b.hasSameKeys():
			return errEntangled
		default:
			again = true
		}
	}
}

// errHasFeed says that a draft must be made again, because it has left out writes that a change feed would show.
var errHasFeed = errors.New("redis: the table has a change feed")

// errEntangled says that a batch must be divided, because a key of one unit may be spoiling the writes of the others.
var errEntangled = errors.New("redis: a key that not every unit has keeps changing")

func (b batch) hasSameKeys() bool {
	keysOf := func(u *unit) (keys []string) {
		for _, s := range u.all {
			keys = append(keys, s.key)
		}
		return keys
	}
	first := keysOf(b[0])
	return !slices.ContainsFunc(b[1:], func(u *unit) bool { return !slices.Equal(keysOf(u), first) })
}

// draftOnce is one try of redraft. It reports whether another client's write spoiled it.
func (b batch) draftOnce(ctx context.Context, again, keepsEach bool) (spoiled bool, err error) {
	hasCellTime := b[0].call.conn.listener.cfg.HasCellTime() // Asked before read takes the time.
	d, err := b.read(ctx)
	if again && errors.Is(err, context.DeadlineExceeded) {
		return false, errContended
	}
	if err != nil {
		return false, err
	}
	defer d.release(b)
	d.keepsEach = keepsEach
	err = d.work(b)
	if err == nil && !hasCellTime && slices.ContainsFunc(d.pages, func(p page) bool { return p.dependsOnTime }) {
		return false, errNoCellTime
	}
	if err != nil || !d.changed() {
		return false, err
	}
	ops := b.checks()
	joins := !keepsEach && slices.ContainsFunc(d.pages, func(p page) bool { return p.changes > 1 })
	if joins { // There is room for this operation, since two steps share a page.
		ops = slices.Insert(ops, 0, client.Check(d.pages[0].key, client.IfNoFeed()))
	}
	res, err := b.table().Txn(ctx, d.appendWrites(ops))
	if joins && errors.Is(err, client.ErrConditionFailed) && res.FailedOp == 0 {
		return false, errHasFeed
	}
	return errors.Is(err, client.ErrConditionFailed), err
}

func (b batch) read(ctx context.Context) (*draft, error) {
	d, ops := new(draft), b.checks()
	checks := len(ops)
	for _, u := range b {
		for _, s := range u.all {
			if d.page(s.key) == nil {
				d.pages, ops = append(d.pages, page{key: s.key}), append(ops, client.Get(s.key))
			}
		}
	}
	res, err := b.table().Txn(ctx, ops)
	if err != nil {
		return nil, err
	}
	now := b.now()
	for i, item := range res.Items[checks:] {
		d.pages[i].stored, d.pages[i].entry = item, entryOf(item, now)
	}
	return d, nil
}

func (d *draft) changed() bool {
	return slices.ContainsFunc(d.pages, func(p page) bool { return p.changed })
}

func (d *draft) page(key string) *page {
	for i := range d.pages {
		if d.pages[i].key == key {
			return &d.pages[i]
		}
	}
	return nil
}

// work sets the replies of the batch. The caller must release the draft, whatever the outcome.
func (d *draft) work(b batch) error {
	size := 0
	for _, u := range b {
		for place, s := range u.all {
			u.call.replies[place] = d.step(s)
			if size += u.call.replies[place].Size(); size > client.MaxRequestSize {
				return errTooMuch
			}
			if err := d.charge(b); err != nil {
				return err
			}
		}
		d.endUnit(u)
	}
	return nil
}

func (d *draft) endUnit(u *unit) {
	for _, s := range u.all {
		p := d.page(s.key)
		if !p.changedByUnit {
			continue
		}
		p.changedByUnit = false
		if p.changes++; d.keepsEach {
			p.each = append(p.each, p.entry)
		}
	}
}

// charge takes memory for the draft's values. It follows every step, because a command of a few bytes can read a large
// value or make one, and each tag has a draft of its own.
func (d *draft) charge(b batch) error {
	const smallDraft = 4 * overhead // For each unit. The commands were charged about as much.
	read, written := 0, 0
	for i := range d.pages {
		p := &d.pages[i]
		read += len(p.stored.Value)
		if p.changedByUnit || p.changed && !d.keepsEach {
			written += len(p.value)
		}
		for _, e := range p.each {
			written += len(e.value)
		}
	}
	size := 2 * (read + written) // Each value is held as bytes and as a string.
	switch {
	case written > maxCommandSize:
		return errTooLarge
	case size <= max(d.held, len(b)*smallDraft):
		return nil
	case !b[0].call.conn.account.take(size - d.held):
		return errNoRoom
	}
	d.held = size
	return nil
}

// release must come before the batch ends, since its connections may then close.
func (d *draft) release(b batch) {
	if d.held > 0 {
		b[0].call.conn.account.charge(-d.held)
	}
}

// step does what the store would do with the step's operation.
func (d *draft) step(s *step) resp.Reply {
	p := d.page(s.key)
	found := p.entry
	switch s.kind {
	case edit:
		return s.edit(d)
	case add:
		return p.add(s.by)
	case put:
		p.set(s.value, s.expiry)
	case remove:
		p.remove()
	case expire:
		p.expire(s.expiry)
	}
	return s.reply(found)
}

func (p *page) set(value string, e expiry) {
	p.entry, p.changed = entry{found: true, value: value, expiry: e, readAt: p.readAt}, true
	p.changedByUnit = true
	stored := entryOf(client.Item{Expires: p.stored.Expires}, p.readAt)
	if e != stored.expiry && e.until != 0 && !e.date(p.readAt).After(p.readAt) {
		p.dependsOnTime = true
		p.remove()
	}
}

func (p *page) remove() {
	if p.found {
		p.changed, p.changedByUnit = true, true
	}
	p.entry = entry{readAt: p.readAt}
}

func (p *page) expire(e expiry) {
	if p.found && p.expiry != e {
		p.set(p.value, e)
	}
}

func (p *page) add(by int64) resp.Reply {
	before, ok := parseInt(p.value)
	switch after := before + by; {
	case p.found && !ok:
		return errNotInteger
	case (after > before) != (by > 0):
		return errOverflow
	default:
		p.set(strconv.FormatInt(after, 10), p.expiry)
		return resp.Int(after)
	}
}

// appendWrites appends the operations for each page, which hold only if its key is as it was read.
func (d *draft) appendWrites(ops []client.Op) []client.Op {
	for _, p := range d.pages {
		asRead := client.IfAbsent()
		if p.stored.Found {
			asRead = client.IfVersion(p.stored.Version)
		}
		if !p.changed {
			ops = append(ops, client.Check(p.key, asRead))
			continue
		}
		if !d.keepsEach {
			p.each = []entry{p.entry}
		}
		ops = append(ops, writeOf(p.key, p.stored.Found, p.each[0], asRead))
		for i, e := range p.each[1:] {
			ops = append(ops, writeOf(p.key, p.each[i].found, e, client.Option{}).Separate())
		}
	}
	return ops
}

// writeOf returns the operation that leaves an entry in a key.
func writeOf(key string, wasFound bool, e entry, condition client.Option) client.Op {
	switch {
	case e.found:
		return client.Put(key, []byte(e.value), condition, e.option(), client.AllowEmpty())
	case wasFound:
		return client.Delete(key, condition)
	}
	// It came and went, and whoever watches it must be able to tell.
	return client.Put(key, nil, condition, client.Until(time.Unix(1, 0)), client.AllowEmpty())
}
