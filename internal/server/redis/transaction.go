package redis

import (
	"slices"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// A transaction is what a connection has watched and queued. It becomes one unit.
type transaction struct {
	tag   string // Of all its keys; empty until it has one.
	steps int    // Watches count too.

	watches []mark
	blind   bool // A watch has failed, so nothing may run that counts on it.

	open   bool
	doomed bool // A command could not be queued.
	queued []plan
	held   int // Bytes of the account.
}

// admit counts steps in, if they are on the transaction's tag and there is room.
func (t *transaction) admit(steps []step) bool {
	tag := t.tag
	for _, s := range steps {
		other := string(keyspace.Tag([]byte(s.key)))
		if tag != "" && other != tag {
			return false
		}
		tag = other
	}
	if t.steps+len(steps) > client.MaxOps {
		return false
	}
	t.tag, t.steps = tag, t.steps+len(steps)
	return true
}

func (t *transaction) watching(key string) bool {
	return slices.ContainsFunc(t.watches, func(m mark) bool { return m.key == key })
}

// plan joins the queued plans into one.
func (t *transaction) plan() plan {
	queued := t.queued
	whole := plan{multi: true, watches: t.watches, join: func(replies []resp.Reply) resp.Reply {
		answers := make([]resp.Reply, len(queued))
		for i, p := range queued {
			answers[i], replies = p.answer(replies[:len(p.steps)]), replies[len(p.steps):]
		}
		return resp.Array(answers...)
	}}
	for _, p := range queued {
		whole.steps = append(whole.steps, p.steps...)
	}
	return whole
}

func (c *conn) watch(keys []string) {
	if c.txn.open {
		// Redis refuses only this command, and the transaction can still run.
		c.reply(resp.Errorf("ERR WATCH inside MULTI is not allowed"))
		return
	}
	keys = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(keys))), c.txn.watching)
	reply := c.mark(each(watch, nil, nil)("", keys))
	c.txn.blind = c.txn.blind || reply.IsError()
	c.reply(reply)
}

func (c *conn) mark(watches plan) resp.Reply {
	before := c.txn
	switch {
	case len(watches.steps) == 0:
		return resp.OK
	case !watches.keysFit():
		return errBadKey
	case !c.txn.admit(watches.steps):
		return errNotOneTag
	}
	k := c.run(watches, c.commandDeadline(&watches))
	if k.err() == nil {
		c.txn.watches = append(c.txn.watches, k.marks...)
	} else {
		c.txn = before // Libraries send no UNWATCH after a failure, so the connection would stay bound to this tag.
	}
	return k.reply()
}

func (c *conn) unwatch([]string) {
	if !c.txn.open {
		c.txn = transaction{}
	}
	c.follow(always(resp.OK))
}

func (c *conn) multi([]string) {
	if c.txn.open {
		c.reply(resp.Errorf("ERR MULTI calls can not be nested"))
		return
	}
	c.txn.open = true
	c.reply(resp.OK)
}

func (c *conn) queue(p plan) {
	if !c.txn.admit(p.steps) {
		c.reject(errNotOneTag)
		return
	}
	c.txn.queued = append(c.txn.queued, p)
	c.txn.held, c.held = c.txn.held+c.held, 0
	c.reply(resp.Status("QUEUED"))
}

func (c *conn) exec([]string) {
	if !c.txn.open {
		c.reply(resp.Errorf("ERR EXEC without MULTI"))
		return
	}
	switch t := c.endTransaction(); {
	case t.doomed:
		c.reply(resp.Errorf("EXECABORT Transaction discarded because of previous errors."))
	case t.blind:
		c.reply(resp.Errorf("EXECABORT Transaction discarded because its keys could not be watched."))
	default:
		c.start(t.plan())
	}
}

func (c *conn) discard([]string) {
	if !c.txn.open {
		c.reply(resp.Errorf("ERR DISCARD without MULTI"))
		return
	}
	c.endTransaction()
	c.reply(resp.OK)
}

// endTransaction charges the present command with all that was queued.
func (c *conn) endTransaction() (t transaction) {
	t, c.txn = c.txn, transaction{}
	c.held += t.held
	return t
}
