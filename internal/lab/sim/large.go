package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file has a client that sends requests at every size limit, and takes backups between them. It runs beside the
// usual load, on a tag of its own, in a cell or in a fleet.
//
// It checks three things itself: a request that must fit is not refused, a refused request has changed nothing, and a
// backup has the rows as they were at its snapshot time. The rest is checked by the simulation as a whole. The network
// fails the run on any frame or message that a real one would not carry, and at the end every range must serve, every
// replica must be equal, and every standby must equal its home.

// A sizeMode says whether a run has that client, and with what values.
type sizeMode int

const (
	noBackups sizeMode = iota
	smallBackups
	largeRequests
)

// sizeModeOf goes by the seed's number, so that every short series of seeds has each mode. A seed with large requests
// takes several times as long as another, so only one in twelve has them.
func sizeModeOf(seed uint64) sizeMode {
	switch {
	case seed%12 == 5:
		return largeRequests
	case seed%3 == 0:
		return smallBackups
	}
	return noBackups
}

// makeRoomForLargeRequests raises the size at which the cell controller splits a range. One tag cannot be split, so
// with the usual 512 KiB the controller would keep cutting empty ranges off it.
func (s *settings) makeRoomForLargeRequests() { s.policy.SplitSize = 1 << 30 }

// makeRoomForLargeRequests also raises the backlog limits. Below the size of one entry they would drop every large
// entry, and none would be streamed.
func (s *fleetSettings) makeRoomForLargeRequests() {
	s.cell.makeRoomForLargeRequests()
	s.backlog = plainFleet().backlog
	s.cell.limits.backlog = 0
}

// What that client must get round to, in a cell and in a fleet.
var (
	largeWriteAccepted = inCellAndFleet("request of megabytes accepted")
	largeWriteRefused  = inCellAndFleet("request refused for its size")
	backupCompared     = inCellAndFleet("backup compared with the rows of its time")
	backupRestored     = inCellAndFleet("backup restored")
)

func inCellAndFleet(name string) Happening {
	inFleet(name)
	return happening(name)
}

const (
	sizeTag = "{sizes}"

	// sizeKeys of the largest size are more than a frame holds.
	sizeKeys = 9

	// largeRounds bounds the data of a run, all of which stays in memory.
	largeRounds = 2
)

// A sizeClient sends one request at a time. It is written as a coroutine, and is the actor.World of that coroutine.
type sizeClient struct {
	*world
	scheduler *actor.Scheduler
	stopped   bool

	// home returns the copy of the tag's span that serves it now. In a cell that stands alone it never changes.
	home func() fleet.Copy

	large     bool
	requests  uint64
	hasMarked bool // A range may have a backup's snapshot time from this client, and may then be keeping rows.
}

// startSizeClient starts the client, if the mode has one. The caller must call stop before the run ends.
func (w *world) startSizeClient(mode sizeMode, home func() fleet.Copy) (stop func()) {
	if mode == noBackups {
		return func() {}
	}
	c := &sizeClient{world: w, home: home, large: mode == largeRequests}
	c.scheduler = actor.NewScheduler(c)
	c.scheduler.Go(c.run)
	w.every(50*ms, func() bool {
		c.resume()
		return !c.stopped
	})
	return func() {
		c.stopped = true
		c.scheduler.Close()
	}
}

// defaultTable returns the first table of a cell that stands alone.
func (s *site) defaultTable() fleet.Copy {
	return fleet.Copy{Cell: s.name, Table: s.latest.Tables[0].ID}
}

// homeOfSizeTag returns the newest home of the size client's tag.
func (g *globe) homeOfSizeTag() fleet.Copy {
	position := keyspace.PositionOf([]byte(sizeTag))
	for _, s := range g.chronicle.Map.Spans {
		if s.Table == plainTable.Name && s.First <= position && position <= s.Last {
			return s.Home
		}
	}
	panic("the default table has a gap")
}

// checkMessageSize fails the run on a command or a result that could take a real connection's frame past its limit.
func (w *world) checkMessageSize(size int) {
	if size > wire.MaxMessageSize {
		w.failf("a message of %d bytes cannot be sent; the limit is %d", size, wire.MaxMessageSize)
	}
}

func (c *sizeClient) resume() {
	if !c.stopped {
		c.scheduler.Run(c.now, kv.TimestampOf(epoch.Add(c.now)))
	}
}

// Ranges implements actor.World. This client never asks.
func (c *sizeClient) Ranges(string, keyspace.TableID, func([]keyspace.Bounds)) {}

// Exec implements actor.World. It makes one attempt, at the range's last known leader.
func (c *sizeClient) Exec(cell string, cmd kv.Command, timeout time.Duration, done func(kv.Result)) {
	c.checkMessageSize(len(kv.AppendCommand(nil, &cmd)))
	answered := false
	answer := func(result kv.Result) {
		if !answered {
			answered = true
			done(result)
			c.resume()
		}
	}
	s := c.site(cell)
	h := s.rangeAt(cmd.Table, cmd.Position())
	if h == nil || h.leader == 0 || !s.machine(h.leader).up() {
		c.after(ms, func() { answer(kv.Result{Code: kv.NoQuorum}) })
		return
	}
	c.after(timeout, func() { answer(kv.Result{Code: kv.Interrupted}) })
	s.machine(h.leader).process.submit(cmd, cmd.Position(), func() caller {
		return func(given *kv.Result) {
			result := cellcheck.Copy(given)
			c.checkMessageSize(len(kv.AppendResult(nil, &result)))
			c.after(ms, func() { answer(result) })
		}
	})
}

// send repeats a command at one copy for a few seconds, until it is answered or found invalid.
func (c *sizeClient) send(t *actor.Task, to fleet.Copy, cmd kv.Command) (result kv.Result) {
	cmd.Table = to.Table
	for deadline := t.Now() + 2*time.Second; ; t.Sleep(100 * ms) {
		result = t.Exec(to.Cell, cmd, time.Second)
		if result.Code.Outcome() == kv.Answered || result.Code.Outcome() == kv.Invalid || t.Now() > deadline {
			return result
		}
	}
}

func (c *sizeClient) run(t *actor.Task) {
	for round := 0; !c.large || round < largeRounds; round++ {
		c.fill(t)
		write := func() {
			for range 3 {
				c.write(t, c.randomOps())
			}
		}
		if c.large && c.chance(0.4) {
			write()
		} else {
			c.backUpAround(t, write)
		}
		t.Sleep(c.around(100*ms, 4*time.Second))
	}
	// The random requests may all fit, so the last one is certain to be too large.
	c.fill(t)
	c.write(t, c.onKeys(kv.Expire, sizeKeys))
}

func (c *sizeClient) key(i int) []byte {
	key := fmt.Sprintf("%s%d/", sizeTag, i)
	if c.large {
		key += strings.Repeat("k", kv.MaxKeySize-len(key))
	}
	return []byte(key)
}

// put returns an operation whose value is as large as can be, less some bytes. The value compresses well, which
// halves the memory of a run. Entries, frames between peers and commands to a standby are not compressed.
func (c *sizeClient) put(i, less int) kv.Op {
	value := make([]byte, 32)
	if c.large {
		value = make([]byte, kv.MaxValueSize-less)
	}
	copy(value, fmt.Sprint("request ", c.requests))
	return kv.Op{Kind: kv.Put, Key: c.key(i), Value: value}
}

// onKeys returns an operation of one kind for each of the first n keys.
func (c *sizeClient) onKeys(kind kv.OpKind, n int) (ops []kv.Op) {
	for i := range n {
		op := kv.Op{Kind: kind, Key: c.key(i)}
		if kind == kv.Expire {
			// Each request has its own time, later than any clock will be set to.
			op.Until = kv.TimestampOf(epoch.AddDate(100, 0, 0)) + kv.Timestamp(c.requests)
		}
		ops = append(ops, op)
	}
	return ops
}

// fill writes every key that is missing.
func (c *sizeClient) fill(t *actor.Task) {
	found := c.send(t, c.home(), kv.Command{Ops: c.onKeys(kv.Check, sizeKeys)})
	for i, item := range found.Items {
		if !item.Found {
			c.write(t, []kv.Op{c.put(i, 0)})
		}
	}
}

// markerSize is the length of the key that write adds to each request.
const markerSize = len(sizeTag + "done/00000")

// randomOps returns operations that reach one of the limits, or pass the limit on what a request stores.
func (c *sizeClient) randomOps() []kv.Op {
	// With their keys and the marker, these two come to exactly the largest request.
	largestPuts := func() []kv.Op { return []kv.Op{c.put(0, 0), c.put(1, 2*kv.MaxKeySize+markerSize)} }
	switch c.IntN(8) {
	case 0:
		return largestPuts()
	case 1: // The dedup record holds the most that can be read.
		return append(c.onKeys(kv.Get, 2), c.put(2, 0))
	case 2:
		ops := c.onKeys(kv.Expire, 2)
		for i := sizeKeys; len(ops) < kv.MaxOps-1; i++ {
			ops = append(ops, kv.Op{Kind: kv.Put, Key: c.key(i), Value: []byte("v")})
		}
		return ops
	case 3, 4:
		return c.onKeys(kv.Delete, pick(c.dice, 4, 5, sizeKeys))
	}
	return c.onKeys(kv.Expire, pick(c.dice, 2, 4, 4, 7, 7, sizeKeys))
}

// largeValuesIn returns the most values of the largest size that a request could store. Four fit, and five do not.
func (c *sizeClient) largeValuesIn(ops []kv.Op) (n int) {
	if c.large && len(ops) > sizeKeys {
		n++ // So many long keys take more than the limit leaves beside four values.
	}
	for _, op := range ops {
		if !c.large || op.Kind == kv.Put && len(op.Value) <= 1 {
			continue
		}
		if op.Kind != kv.Delete {
			n++ // It is written, or is in the answer.
		}
		if op.Writes() && c.hasMarked {
			n++ // The old one is kept.
		}
	}
	return n
}

// write sends operations together with a marker of the request's own, which shows whether it took effect.
func (c *sizeClient) write(t *actor.Task, ops []kv.Op) {
	c.requests++
	marker := fmt.Appendf(nil, "%sdone/%05d", sizeTag, c.requests)
	cmd := kv.Command{
		ID:  kv.RequestID{Born: t.Wall(), Session: 1 << 62, Seq: c.requests},
		Ops: append([]kv.Op{{Kind: kv.Put, Key: marker}}, ops...),
	}
	if err := cmd.Validate(); err != nil {
		c.failf("the size client's request is wrong: %v", err)
	}
	result := c.send(t, c.home(), cmd)
	switch {
	case result.Code == kv.OK && c.large:
		c.note(largeWriteAccepted, nil)
	case result.Code.Outcome() != kv.Invalid:
	case c.largeValuesIn(ops) <= 4:
		c.failf("a request that fits was refused: %v %s", result.Code, result.Detail)
	default:
		c.note(largeWriteRefused, nil)
		after := c.send(t, c.home(), kv.Command{Ops: []kv.Op{{Kind: kv.Check, Key: marker}}})
		if after.Code == kv.OK && after.Items[0].Found {
			c.failf("request %d was refused for its size, and took effect", c.requests)
		}
	}
	c.send(t, c.home(), kv.Command{Ops: []kv.Op{{Kind: kv.Scan, Key: []byte(sizeTag), Limit: kv.MaxScanLimit}}})
}

// A sizeBackup is one backup of the client's tag, from one copy. The whole range keeps its rows for it.
type sizeBackup struct {
	client *sizeClient
	copy   fleet.Copy
	id     uint64
	at     kv.Timestamp
}

// step takes a step, and reports whether it was done. It waits a little for the range to pass the snapshot time.
func (b *sizeBackup) step(t *actor.Task, s eval.Step, rows []byte) (report eval.Report, data []byte, done bool) {
	position := keyspace.PositionOf([]byte(sizeTag))
	s.Bounds = keyspace.Bounds{Table: b.copy.Table, First: position, Last: position}
	s.Backup = b.id
	s.At = b.at
	for range 10 {
		var err error
		report = eval.Report{}
		data, err = eval.ParseAnswer(b.client.send(t, b.copy, s.Command(rows)), &report)
		if err != nil || report.Verdict != eval.Early && report.Verdict != eval.Fenced {
			break
		}
		s.Fence = report.Fence
		t.Sleep(100 * ms)
	}
	return report, data, report.Verdict == eval.Done
}

// backUpAround begins a backup, calls write, and then reads the backup and restores it. A fault may end it early.
func (c *sizeClient) backUpAround(t *actor.Task, write func()) {
	b := &sizeBackup{client: c, copy: c.home(), id: 1} // With one ID, each backup replaces one that was cut short.
	report, _, done := b.step(t, eval.Step{Verb: eval.Look}, nil)
	if !done {
		return
	}
	b.at = report.Clock.Add(200 * ms)
	c.hasMarked = true
	if _, _, done := b.step(t, eval.Step{Verb: eval.Mark}, nil); !done {
		return
	}
	if _, _, done := b.step(t, eval.Step{Verb: eval.Read}, nil); !done {
		return
	}
	// The range has passed the snapshot time, so any row that it has now with an earlier version is in the backup.
	before := c.send(t, b.copy, kv.Command{Ops: c.onKeys(kv.Check, sizeKeys)})
	write()
	pages, complete := b.read(t)
	if !complete || before.Code != kv.OK {
		return
	}
	b.compare(pages, before.Items)
	b.step(t, eval.Step{Verb: eval.Release}, nil)
	b.restore(t, pages)
}

func (b *sizeBackup) read(t *actor.Task) (pages [][]eval.Keyed, complete bool) {
	for next := (eval.Step{Verb: eval.Read}); ; {
		report, data, done := b.step(t, next, nil)
		if !done {
			return nil, false
		}
		rows, err := eval.ParseBackedUp(data)
		if err != nil || len(data) > eval.MaxBackupPageSize {
			b.client.failf("a backup's page of %d bytes cannot be stored: %v", len(data), err)
		}
		pages = append(pages, rows)
		if report.Next == nil {
			return pages, true
		}
		next.Key = report.Next.Key
	}
}

func (b *sizeBackup) compare(pages [][]eval.Keyed, before []kv.Item) {
	c := b.client
	versions := map[string]kv.Version{}
	for _, rows := range pages {
		for _, row := range rows {
			versions[string(row.Key)] = row.Version
		}
	}
	for i, item := range before {
		if got := versions[string(c.key(i))]; item.Found && item.Version <= b.at && got != item.Version {
			c.failf("a backup as of %d has version %d of key %d, which had %d then", b.at, got, i, item.Version)
		}
	}
	c.note(backupCompared, nil)
}

// restore brings back the keys that have been deleted since the backup.
func (b *sizeBackup) restore(t *actor.Task, pages [][]eval.Keyed) {
	for _, rows := range pages {
		for len(rows) > 0 {
			var encoded []byte
			for _, row := range rows {
				encoded = eval.AppendBackedUp(encoded, row)
			}
			report, _, done := b.step(t, eval.Step{Verb: eval.Load}, encoded)
			if !done {
				return
			}
			rows = rows[report.Rows:]
		}
	}
	b.client.note(backupRestored, nil)
}
