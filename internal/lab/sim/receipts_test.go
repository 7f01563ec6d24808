package sim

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

// receipts record acknowledged writes, and judge a fleet in which any number of cells may lose data. A write is excused
// only if a change of disks took its last copy. Any other must be at its home in the end, or have been listed by a salvage.
type receipts struct {
	*orderLog
	all    []*receipt
	held   map[*site]holdings // As of each cell's last census.
	listed map[listing]bool
	jobs   []fleet.DroppedJob // That salvages have listed.

	wentBack  map[*site]bool // The cells whose disks have been changed.
	checkouts []func()       // Of baskets. Each works once.
	visitors  int

	lastGivenUp time.Duration              // When an operator last forgot a cell.
	forgotten   map[fleet.Copy]bool        // The old homes that were deleted then.
	givenUpAt   map[*receipt]time.Duration // For a write that an earlier such command gave up.
}

// A receipt is for a key that is written once, unless it has shows.
type receipt struct {
	table, key string
	position   keyspace.Position
	op         kv.Op                   // Of the same transaction. A copy that has key must have had it.
	shows      func(value []byte) bool // For a key that is written again: whether a value has had this write.
	mustList   func()                  // If a salvage does not list the write by its key.
	span       fleet.Span              // As it was then.
	home       fleet.Copy
	epoch      uint64
	acked      time.Duration
	waited     bool
	excused    bool
	undone     bool // The key that op deleted has since been found.
}

func (r *receipt) String() string {
	return fmt.Sprintf("%q (at %04x), which %v acknowledged at %v in epoch %d", r.key, r.position>>48, r.home, r.acked, r.epoch)
}

func (r *receipt) isIn(value []byte) bool { return r.shows == nil || r.shows(value) }

// holdings say which of a cell's copies have each write.
type holdings map[*receipt][]fleet.Copy

// A listing is one line of a salvage.
type listing struct {
	key     string
	deleted bool
}

func newReceipts(g *globe) *receipts {
	return &receipts{
		orderLog: newOrderLog(g, nil), held: map[*site]holdings{}, listed: map[listing]bool{}, wentBack: map[*site]bool{},
		forgotten: map[fleet.Copy]bool{}, givenUpAt: map[*receipt]time.Duration{},
	}
}

// spanFor returns the present record of a receipt's span, or the one that it began with if its table has been dropped.
func (rs *receipts) spanFor(r *receipt) fleet.Span {
	if rs.isDropped(r) {
		return r.span
	}
	s, found := rs.chronicle.Map.SpanAt(r.table, r.position)
	if !found {
		rs.failf("table %s is gone, and was not dropped", r.table)
	}
	if r.span.ID == 0 {
		r.span = s
	}
	return s
}

func (rs *receipts) isDropped(r *receipt) bool {
	return r.span.ID != 0 && rs.chronicle.Map.HasDropped(r.table, r.span.Incarnation)
}

// sendFor sends a command to a receipt's home, which must refuse it if the table has been dropped.
func (rs *receipts) sendFor(r *receipt, cmd kv.Command, then func(kv.Result)) {
	dropped := rs.isDropped(r)
	rs.send(rs.spanFor(r).Home, cmd, func(result kv.Result) {
		if dropped && result.Code.Outcome() == kv.Answered {
			rs.failf("a dropped table answers: %s", describeSpan(r.span))
		}
		then(result)
	})
}

// write sends one transaction, of the receipt's operation and its key.
func (rs *receipts) write(r *receipt, acknowledged func()) {
	if rs.quiet {
		return
	}
	r.position = keyspace.PositionOf([]byte(r.key))
	r.home, r.waited = rs.spanFor(r).Home, rs.chance(0.3)
	cmd := kv.Command{Ops: []kv.Op{r.op, {Kind: kv.Put, Key: []byte(r.key), Value: []byte(r.key)}}, WaitRemote: r.waited}
	rs.sendFor(r, cmd, func(result kv.Result) {
		if result.Code == kv.OK {
			r.acked, r.epoch = rs.now, result.Epoch
			rs.all = append(rs.all, r)
			acknowledged()
		}
	})
}

// lookAtHome calls missing if the present home answers that it lacks a write.
func (rs *receipts) lookAtHome(r *receipt, missing func(epoch uint64)) {
	rs.sendFor(r, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: []byte(r.key)}}}, func(result kv.Result) {
		if result.Code == kv.OK && !result.Items[0].Found {
			missing(result.Epoch)
		}
	})
}

// readInOwnEpoch fails if a home goes on in its epoch, or an earlier one, without a write that had waited for its standby.
func (rs *receipts) readInOwnEpoch(r *receipt) {
	rs.lookAtHome(r, func(epoch uint64) {
		if r.waited && !r.excused && epoch <= r.epoch {
			rs.failf("an old answer: in epoch %d, a home lacks %v", epoch, r)
		}
	})
}

// census reads which writes a cell's stores have. For a cell that is down, it returns what it last found.
func (rs *receipts) census(s *site) holdings {
	running := s.those((*machine).up)
	if len(running) == 0 {
		return rs.held[s]
	}
	rs.held[s] = rs.holdingsOf(running...)
	return rs.held[s]
}

func (rs *receipts) holdingsOf(machines ...*machine) holdings {
	held := rs.loggedBy(machines)
	for _, r := range rs.all {
		for _, c := range rs.spanFor(r).Copies() {
			if slices.ContainsFunc(machines, func(m *machine) bool { return m.site.name == c.Cell && rs.stores(m, c, r) }) {
				held[r] = append(held[r], c)
			}
		}
	}
	return held
}

func (rs *receipts) stores(m *machine, c fleet.Copy, r *receipt) bool {
	row, found, err := m.process.store.Row(c.Table, r.position, []byte(r.key))
	rs.must(err == nil, "%v cannot read its store: %v", m, err)
	return found && r.isIn(row.Value)
}

// changeDisks notes that a cell is about to go back, and have only some writes left.
func (rs *receipts) changeDisks(changed *site, left holdings) {
	rs.wentBack[changed] = true
	rs.excuseAllBut(changed, left)
}

// excuseAllBut excuses the writes that no copy in the map has, once a cell has only some left.
func (rs *receipts) excuseAllBut(changed *site, left holdings) {
	for _, s := range rs.cellsBesides(changed) {
		rs.census(s)
	}
	rs.held[changed] = left
	for _, r := range rs.all {
		r.excused = r.excused || !slices.ContainsFunc(copiesAndLogs(rs.spanFor(r)), func(c fleet.Copy) bool {
			return slices.Contains(rs.held[rs.site(c.Cell)][r], c)
		})
	}
}

func (rs *receipts) noteSalvage(page fleet.SalvagePage) {
	for _, w := range page.Writes {
		rs.listed[listing{string(w.Key), w.Deleted}] = true
	}
	rs.jobs = append(rs.jobs, page.Jobs...)
	for _, w := range page.MaybeDeleted {
		rs.listed[listing{string(w.Key), true}] = true
	}
}

// mustBeServedOrListed is the last check. The fleet must have settled, and every cell must have been salvaged.
func (rs *receipts) mustBeServedOrListed() {
	homes := map[fleet.SpanID]map[string][]byte{}
	for _, s := range rs.chronicle.Map.Spans {
		homes[s.ID] = rs.servedRows(s)
	}
	rs.wait(time.Second) // For the homes' answers.
	for _, r := range rs.all {
		if r.excused || rs.isDropped(r) {
			continue
		}
		rows := homes[rs.spanFor(r).ID]
		value, served := rows[r.key]
		served = served && r.isIn(value)
		if !served && r.mustList != nil {
			r.mustList()
		} else if !served {
			rs.must(rs.listed[listing{r.key, false}], "a lost write: no home has, and no salvage listed, %v", r)
			rs.tally[lostWriteListed]++
		}
		if _, present := rows[string(r.op.Key)]; r.op.Key != nil {
			rs.mustListLostOp(r, !served, present)
		}
	}
}

// servedRows returns the values that a span's home gives to clients. An expired row stays stored until the next sweep, so
// the home is asked for each that is past its expiry.
func (rs *receipts) servedRows(s fleet.Span) map[string][]byte {
	rows := map[string][]byte{}
	for _, c := range rs.dump(s, s.Home) {
		rows[string(c.Key)] = c.Row.Value
		if c.Row.Expires != 0 && c.Row.Expires <= kv.Timestamp(epoch.Add(rs.now).UnixMicro()) {
			rs.lookAtHome(&receipt{table: s.Table, key: string(c.Key), position: c.Position}, func(uint64) { delete(rows, string(c.Key)) })
		}
	}
	return rows
}

// mustListLostOp checks what a transaction did to its other key. While no cell has gone back, all that was dropped is
// owed. Otherwise a salvage can only compare two copies, and owes a delete only if its key is still back.
func (rs *receipts) mustListLostOp(r *receipt, dropped, present bool) {
	key, exact := string(r.op.Key), len(rs.wentBack) == 0 && !rs.leftNoRow(r)
	switch {
	case r.op.Kind == kv.Delete && (present && !r.undone || present && dropped || exact && dropped):
		rs.must(rs.listed[listing{key, true}], "a lost delete: no salvage listed that of %s (present: %v, used again: %v) by %v", key, present, r.undone, r)
		rs.tally[lostDeleteListed]++
	case r.op.Kind == kv.Put && exact && dropped:
		rs.must(rs.listed[listing{key, false}] || rs.listed[listing{key, true}], "a lost put: no salvage listed that of %s (ttl: %v) by %v", key, r.op.TTL, r)
		if r.op.TTL != 0 && !present {
			rs.tally[lostExpiredListed]++
		}
	}
}

// leftNoRow reports whether a write's key had expired, or was a basket that had become a listed order, when its span or its
// old home was given up. No backlog then has the write, so a salvage can list only its rows. A basket that was used again has one.
func (rs *receipts) leftNoRow(r *receipt) bool {
	tag, isBasket := strings.CutSuffix(string(r.op.Key), "basket")
	ordered := isBasket && r.key != tag+"return" && rs.listed[listing{tag + "order", false}]
	expired := r.op.TTL != 0 && r.acked+r.op.TTL <= cmp.Or(rs.givenUpAt[r], rs.lastGivenUp)
	return rs.isGivenUp(r) && (ordered || expired)
}

func (rs *receipts) isGivenUp(r *receipt) bool {
	return uint64(rs.spanFor(r).Emptied) > r.epoch || rs.forgotten[r.home]
}

// noteGivenUp is called before a cell is forgotten, so that this excuses no key of a span that was given up earlier.
func (rs *receipts) noteGivenUp() {
	for _, r := range rs.all {
		if rs.isGivenUp(r) && rs.givenUpAt[r] == 0 {
			rs.givenUpAt[r] = rs.lastGivenUp
		}
	}
}
