package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// rows are a table, by tag and by key. Answers to request IDs are rows too.
type rows map[string]map[string]kv.Item

type write struct {
	tag, key string
	item     kv.Item
}

func (r rows) apply(w write) {
	if r[w.tag] == nil {
		r[w.tag] = map[string]kv.Item{}
	}
	r[w.tag][w.key] = w.item
}

func (r rows) run(cmd kv.Command, now time.Duration, log *[]write) kv.Result {
	if err := cmd.Validate(); err != nil {
		panic(err)
	}
	op := cmd.Ops[0]
	tag, id := string(keyspace.Tag(op.Key)), fmt.Sprint(cmd.ID)
	first := r[tag][string(op.Key)]
	switch {
	case op.Kind == kv.Scan:
		return r.scan(tag, op)
	case !cmd.ID.IsZero() && r["answers"][id].Found:
		return kv.Result{Items: []kv.Item{r["answers"][id]}, Duplicate: true}
	case op.If.Test == kv.IfValue && string(op.If.Value) != string(first.Value),
		(op.If.Test == kv.IfVersion || op.If.Test == kv.IfAbsent) && op.If.Version != first.Version:
		return kv.Result{Code: kv.ConditionFailed}
	}
	var writes []write
	for _, op := range cmd.Ops {
		if item := (kv.Item{Found: op.Kind == kv.Put, Key: op.Key, Value: op.Value, Version: first.Version + kv.Version(now)}); op.Writes() {
			writes = append(writes, write{tag, string(op.Key), item})
		}
	}
	if !cmd.ID.IsZero() {
		writes = append(writes, write{"answers", id, writes[0].item})
	}
	for _, w := range writes {
		if r.apply(w); log != nil {
			*log = append(*log, w)
		}
	}
	return kv.Result{Items: []kv.Item{r[tag][string(op.Key)]}}
}

func (r rows) scan(tag string, op kv.Op) (page kv.Result) {
	if op.After == nil { // Every scan meets a place to go on from, which here is just before its prefix.
		return kv.Result{Items: []kv.Item{{Key: op.Key[:len(op.Key)-1]}}, More: true}
	}
	for key, item := range r[tag] {
		if strings.HasPrefix(key, string(op.Key)) && key > string(op.After) {
			page.Items = append(page.Items, item)
		}
	}
	slices.SortFunc(page.Items, func(a, b kv.Item) int { return cmp.Compare(string(a.Key), string(b.Key)) })
	deleted := func(item kv.Item) bool { return !item.Found }
	if len(page.Items) > 0 && deleted(page.Items[0]) { // A node does this only after thousands of deleted keys.
		return kv.Result{Items: []kv.Item{{Key: page.Items[0].Key}}, More: true}
	}
	page.Items = slices.DeleteFunc(page.Items, deleted)
	const limit = 3 // So that there are pages.
	page.Items, page.More = page.Items[:min(len(page.Items), limit)], len(page.Items) > limit
	return page
}

// A span has a home, and a standby that has the first of its writes.
type span struct {
	fleet.Span
	rows   rows
	log    []write
	copied int

	reopenings uint32 // Of the home's range.

	lag    time.Duration            // Takes the place of streamLag if it is longer.
	copies map[kv.RequestID]copying // For each request's first attempt.
}

// A copying says when the standby will have a length of the log.
type copying struct {
	length int
	at     time.Duration
}

func newSpan(record fleet.Span, standby string) *span {
	record.Phase, record.Standby = fleet.Serving, &fleet.Follower{Copy: fleet.Copy{Cell: standby}}
	return &span{Span: record, rows: rows{}, reopenings: 1, copies: map[kv.RequestID]copying{}}
}

const streamLag = 50 * time.Millisecond

func (sp *span) serve(s *site, cmd kv.Command, reply func(kv.Result)) {
	if sp.Home.Cell != s.name || sp.Phase != fleet.Serving {
		reply(kv.Result{Code: kv.NotHome})
		return
	}
	result := sp.rows.run(cmd, s.now, &sp.log)
	result.Epoch, result.Reopenings = uint64(sp.Epoch), sp.reopenings
	needed, epoch := copying{length: len(sp.log), at: s.now + max(streamLag, sp.lag)}, sp.Epoch
	if !result.Duplicate {
		sp.copies[cmd.ID] = needed
	} else if sp.lag > streamLag { // A retry waits only for the first attempt's entry.
		needed = sp.copies[cmd.ID]
	}
	s.after(needed.at-s.now, func() {
		if sp.Epoch == epoch && !s.cut && !s.siteNamed(sp.Standby.Cell).cut {
			if sp.copied = max(sp.copied, needed.length); cmd.WaitRemote {
				reply(result)
			}
		}
	})
	if !cmd.WaitRemote {
		reply(result)
	}
}

// reopen is a cold start of the ranges that a cell is home to, which its scheduler may outlive.
func (s *site) reopen() {
	for _, sp := range s.spans {
		if sp.Home.Cell == s.name {
			sp.reopenings++
		}
	}
}

// rehome gives a cell's spans to their standbys. A failover drops what they lack.
func (w *world) rehome(from *site, phase fleet.Phase) {
	for _, sp := range w.spans {
		if sp.Home.Cell != from.name || sp.Phase != fleet.Serving {
			continue
		}
		epoch, lease, gap := sp.Epoch, time.Duration(0), 200*time.Millisecond
		if phase == fleet.Fenced {
			lease, gap = fleet.LeaseTerm, fleet.LeaseWait-fleet.LeaseTerm
		}
		w.after(lease, func() {
			if sp.Epoch == epoch && sp.Phase == fleet.Serving {
				sp.Phase = phase
				w.after(gap, func() { sp.promote(w, phase == fleet.Fenced) })
			}
		})
	}
}

func (sp *span) promote(w *world, lossy bool) {
	if lossy {
		sp.log, sp.rows = sp.log[:sp.copied], rows{}
		for _, write := range sp.log {
			sp.rows.apply(write)
		}
	}
	sp.Handover = map[bool]fleet.Revision{false: 1}[lossy]
	old := w.siteNamed(sp.Home.Cell)
	sp.Home.Cell, sp.Epoch, sp.Phase, sp.copied = sp.Standby.Cell, sp.Epoch+1, fleet.Serving, len(sp.log)
	next := w.cells[slices.IndexFunc(w.cells, func(s *site) bool { return s.name != sp.Home.Cell && s != old })]
	sp.Standby = &fleet.Follower{Copy: fleet.Copy{Cell: next.name}}
	w.publish()
}
