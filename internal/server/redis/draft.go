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
type draft struct{ pages []page }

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
		hasCellTime := b[0].call.conn.door.cfg.HasCellTime() // Asked before read takes the time.
		d, err := b.read(ctx)
		if again && errors.Is(err, context.DeadlineExceeded) {
			return errContended
		}
		if err == nil {
			err = d.work(b)
		}
		if err == nil && !hasCellTime && slices.ContainsFunc(d.pages, func(p page) bool { return p.dependsOnTime }) {
			return errNoCellTime
		}
		if err != nil || !d.changed() {
			return err
		}
		if _, err = b.table().Txn(ctx, d.appendWrites(b.checks())); !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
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

// work sets the replies of the batch.
func (d *draft) work(b batch) error {
	size := 0
	for _, u := range b {
		for place, s := range u.all {
			u.call.replies[place] = d.step(s)
			if size += u.call.replies[place].Size(); size > client.MaxRequestSize {
				return errTooMuch
			}
		}
	}
	return nil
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
