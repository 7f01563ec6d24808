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
}

// A page is one key of a draft.
type page struct {
	entry
	key     string
	stored  client.Item
	changed bool

	// dependsOnTime says that this node's time decided what becomes of the key. Otherwise the key's range judges every
	// expiry, by its own time.
	dependsOnTime bool
}

// redraft runs the batch on copies, until their originals have stayed as they were read.
// It tries again only after a write that is known to have done nothing.
func (b batch) redraft(ctx context.Context) error {
	for again := false; ; again = true {
		spoiled, err := b.draftOnce(ctx, again)
		if !spoiled {
			return err
		}
		if again && !b.hasSameKeys() {
			return errEntangled
		}
	}
}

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
func (b batch) draftOnce(ctx context.Context, again bool) (spoiled bool, err error) {
	hasCellTime := b[0].call.conn.listener.cfg.HasCellTime() // Asked before read takes the time.
	d, err := b.read(ctx)
	if again && errors.Is(err, context.DeadlineExceeded) {
		return false, errContended
	}
	if err != nil {
		return false, err
	}
	defer d.release(b)
	err = d.work(b)
	if err == nil && !hasCellTime && slices.ContainsFunc(d.pages, func(p page) bool { return p.dependsOnTime }) {
		return false, errNoCellTime
	}
	if err != nil || !d.changed() {
		return false, err
	}
	_, err = b.table().Txn(ctx, d.appendWrites(b.checks()))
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
	}
	return nil
}

// charge takes memory for the draft's values. It follows every step, because a command of a few bytes can read a large
// value or make one, and each tag has a draft of its own.
func (d *draft) charge(b batch) error {
	const smallDraft = 4 * overhead // For each unit. The commands were charged about as much.
	read, written := 0, 0
	for i := range d.pages {
		read += len(d.pages[i].stored.Value)
		if d.pages[i].changed {
			written += len(d.pages[i].value)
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
	stored := entryOf(client.Item{Expires: p.stored.Expires}, p.readAt)
	if e != stored.expiry && e.until != 0 && !e.date(p.readAt).After(p.readAt) {
		p.dependsOnTime = true
		p.remove()
	}
}

func (p *page) remove() { p.entry, p.changed = entry{readAt: p.readAt}, p.changed || p.found }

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

// appendWrites appends one operation for each page, which holds only if its key is as it was read.
func (d *draft) appendWrites(ops []client.Op) []client.Op {
	for _, p := range d.pages {
		asRead := client.IfAbsent()
		if p.stored.Found {
			asRead = client.IfVersion(p.stored.Version)
		}
		switch {
		case !p.changed:
			ops = append(ops, client.Check(p.key, asRead))
		case p.found:
			ops = append(ops, client.Put(p.key, []byte(p.value), asRead, p.option(), client.AllowEmpty()))
		case p.stored.Found:
			ops = append(ops, client.Delete(p.key, asRead))
		default: // It came and went, and whoever watches it must be able to tell.
			ops = append(ops, client.Put(p.key, nil, asRead, client.Until(time.Unix(1, 0)), client.AllowEmpty()))
		}
	}
	return ops
}
