package stream

import (
	"cmp"
	"container/heap"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A model is a real receiver between two modeled cells, which are 80 ms apart. Each call for another range goes to
// a node of its own. Time is made up, but can include what each node really takes to run.
type model struct {
	now    time.Duration
	agenda agenda
	dice   *rand.Rand

	home    []modelHomeRange
	standby []eval.Applied
	rows    actortest.Rows

	standbyWrites []int // How many of its home's writes each range has, in their order.

	receiver *modelNode
	others   map[modelPlace]*modelNode
	deposed  []*modelNode
	timed    bool
	crowded  bool                  // The home says that it is overloaded.
	refuses  func(kv.Command) bool // Optional.
	queueing time.Duration         // What each command inside the standby waits, apart from calls.

	thresholds Thresholds           // For the nodes that have yet to start.
	delays     func() time.Duration // Optional. It adds to the time that a call takes to arrive.
	machines   *modelMachines       // Optional.
	unsplit    int                  // So many of the standby's last ranges are not listed yet.
	slowness   time.Duration        // Added to each command for the home's first range.

	connecting time.Duration // From a node's first command for the other cell until any leaves.

	valueSize        int // Zero for 100 bytes.
	written, applied int
	linkBytes        int
}

const (
	modelStart     kv.Timestamp = 1_800_000_000_000_000
	modelFarDelay               = 40 * time.Millisecond
	modelNearDelay              = 2 * time.Millisecond // Twice this is a round of Raft.
)

type modelHomeRange struct {
	backlog      [][]byte
	clocks       []kv.Timestamp // Of all its writes.
	last, closed kv.Timestamp
	onward       kv.Timestamp

	stopped   bool // It answers pulls, but has lost its lease.
	countedIn fleet.Revision
}

type modelPlace struct {
	cell     string
	position keyspace.Position
}

type event struct {
	at    time.Duration
	order int
	run   func()
}

type agenda struct {
	events []event
	added  int
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(event)) }

func (a *agenda) Less(i, j int) bool {
	x, y := a.events[i], a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}

func (m *model) at(when time.Duration, run func()) {
	m.agenda.added++
	heap.Push(&m.agenda, event{when, m.agenda.added, run})
}

func (m *model) pass(d time.Duration) {
	end := m.now + d
	for m.agenda.Len() > 0 && m.agenda.events[0].at <= end {
		next := heap.Pop(&m.agenda).(event)
		m.now = next.at
		next.run()
	}
	m.now = end
}

type modelNode struct {
	*model
	cell      string
	scheduler *actor.Scheduler
	set       *ReceiverSet
	methods   actor.Methods
	alarm     time.Duration
	busyUntil time.Duration
	busy      time.Duration
	commands  int
	outbox    []func()
	connected time.Duration // Zero until it has begun to connect.
	machine   int           // See modelMachines.
	deposed   bool
}

func newModel(ranges int) *model {
	release.Advance(release.Stage{Active: release.Newest})
	m := &model{dice: rand.New(rand.NewPCG(1, 2)), home: make([]modelHomeRange, ranges), standby: make([]eval.Applied, ranges)}
	m.standbyWrites = make([]int, ranges)
	m.receiver = m.newNode("standby", true)
	m.others = map[modelPlace]*modelNode{}
	m.receiver.set.Follow(1, &fleet.Map{Spans: []fleet.Span{{
		ID: 1, Table: "t", Last: math.MaxUint64, Epoch: 1, Phase: fleet.Serving,
		Home: fleet.Copy{Cell: "home", Table: 100}, Standby: &fleet.Follower{Copy: fleet.Copy{Cell: "standby", Table: 101}, Stream: 1},
	}}})
	m.receiver.set.Review()
	m.receiver.runBy(0)
	return m
}

func (m *model) close() {
	m.receiver.scheduler.Close()
	for _, n := range slices.AppendSeq(m.deposed, maps.Values(m.others)) {
		n.scheduler.Close()
	}
}

func (m *model) newNode(cell string, leads bool) *modelNode {
	n := &modelNode{model: m, cell: cell, alarm: actor.Forever}
	n.scheduler = actor.NewScheduler(n)
	n.set = NewReceiverSet(n.scheduler.Go(func(t *actor.Task) { t.Sleep(actor.Forever) }), Config{
		Cell: cell, Interval: 50 * time.Millisecond, Memory: 512 << 20, Rand: m.dice, Logger: slog.New(slog.DiscardHandler),
		Origin: fleet.Reading{Clock: 1}, Thresholds: m.thresholds,
		Nodes: func() int { return 1500 },
		Leads: func(table keyspace.TableID, _ keyspace.Position) bool {
			return !n.deposed && (leads || table != fleet.StreamTable)
		},
	})
	n.methods = n.set.Methods()
	return n
}

// runBy has the node run once in each millisecond at most.
func (n *modelNode) runBy(when time.Duration) {
	when = (max(when, n.busyUntil) + time.Millisecond - 1).Truncate(time.Millisecond)
	if when >= n.alarm {
		return
	}
	n.alarm = when
	n.at(when, func() {
		if n.alarm != when {
			return
		}
		began := time.Now()
		wake := n.scheduler.Run(n.now, modelStart.Add(n.now))
		n.alarm, n.busyUntil = actor.Forever, n.now
		if took := time.Since(began); n.timed {
			n.busy, n.busyUntil = n.busy+took, n.now+took
		}
		for _, send := range n.outbox {
			send()
		}
		n.outbox = nil
		n.runBy(wake)
	})
}

func (m *model) width() uint64 { return math.MaxUint64/uint64(len(m.home)) + 1 }

func (m *model) bounds(table keyspace.TableID, i int) keyspace.Bounds {
	bounds := keyspace.Whole(table)
	if bounds.First = keyspace.Position(uint64(i) * m.width()); i < len(m.home)-1 {
		bounds.Last = bounds.First + keyspace.Position(m.width()-1)
	}
	return bounds
}

func (n *modelNode) Ranges(cell string, table keyspace.TableID, done func([]keyspace.Bounds)) {
	var all []keyspace.Bounds
	for i := range n.home {
		all = append(all, n.bounds(table, i))
	}
	if cell == "standby" {
		all = all[:len(all)-n.unsplit]
	}
	done(all)
}

func (n *modelNode) Exec(cell string, cmd kv.Command, _ time.Duration, done func(kv.Result)) {
	n.commands++
	delay, far := modelNearDelay, 0
	if cell != n.cell {
		delay, far = modelFarDelay+modelNearDelay, 1
	}
	reply := func(result kv.Result) {
		n.linkBytes += far * (len(cmd.Ops[0].Value) + len(append(result.Items, kv.Item{})[0].Value))
		n.at(n.now+delay, func() {
			done(result)
			n.machines.receive(n, far*len(append(result.Items, kv.Item{})[0].Value))
			n.runBy(n.now)
		})
	}
	outward := delay
	if cell == "standby" && cmd.Ops[0].Kind != kv.Call {
		outward += n.queueing
	}
	if n.delays != nil && cmd.Ops[0].Kind == kv.Call {
		outward += n.delays()
	}
	if far == 1 && uint64(cmd.Position()) < n.width() {
		outward += n.slowness
	}
	if far == 1 && n.connected == 0 {
		n.connected = n.now + n.connecting
		outward += n.connecting
	} else if far == 1 && n.now < n.connected {
		outward += n.connected - n.now + 2*modelFarDelay // TCP starts slowly, so the first answer comes alone.
	}
	n.outbox = append(n.outbox, func() {
		n.at(n.busyUntil+outward, func() { n.machines.carry(n, cell, cmd, func() { n.serve(cell, cmd, reply) }) })
	})
}

func (m *model) serve(cell string, cmd kv.Command, reply func(kv.Result)) {
	if m.refuses != nil && m.refuses(cmd) {
		reply(kv.Result{Code: kv.NoQuorum})
		return
	}
	switch cmd.Ops[0].Kind {
	case kv.Call:
		place := modelPlace{cell, cmd.Position()}
		if m.others[place] == nil {
			m.others[place] = m.newNode(cell, false)
			m.others[place].machine = m.machines.of(m, cmd)
		}
		other := m.others[place]
		other.scheduler.Go(func(t *actor.Task) { reply(other.methods.Serve(t, &cmd)) })
		other.runBy(m.now)
	case kv.Control:
		var control eval.Control
		body, _ := eval.ParseAnswer(kv.Result{Items: []kv.Item{{Value: cmd.Ops[0].Value}}}, &control)
		if i := int(uint64(cmd.Position()) / m.width()); control.Pull != nil {
			result := eval.Answer(m.pull(i, control.Pull))
			result.Serving = !m.home[i].stopped
			reply(result)
		} else {
			reply(eval.Answer(m.apply(i, control.Apply.After, body), nil))
		}
	default:
		reply(m.rows.Exec(cmd, modelStart.Add(m.now)))
	}
}

func (m *model) pull(i int, p *eval.Pull) (answer eval.Pulled, entries []byte) {
	r, now := &m.home[i], modelStart.Add(m.now)
	if p.Close {
		r.closed = max(r.closed, now, p.AtLeast)
	}
	for len(r.backlog) > 0 && eval.ClockOf(r.backlog[0]) <= p.Copied {
		r.backlog = r.backlog[1:]
	}
	answer = eval.Pulled{Bounds: m.bounds(100, i), Ready: true, Leadership: 1, From: p.After, To: r.closed, Last: r.last, Time: now}
	answer.Crowded, answer.CountedIn = m.crowded, r.countedIn
	if p.Onward {
		answer.From = max(p.After, r.onward)
	}
	sent := sort.Search(len(r.backlog), func(i int) bool { return eval.ClockOf(r.backlog[i]) > answer.From })
	for _, entry := range r.backlog[sent:] {
		clock := eval.ClockOf(entry)
		if size := len(entries) + len(entry); size > p.Room || size > p.Limit && len(entries) > 0 {
			answer.To, answer.NextSize = clock-1, len(entry)
			break
		}
		entries = codec.AppendBytes(entries, entry)
	}
	r.onward = answer.To
	return answer, eval.Deflate(entries)
}

func (m *model) apply(i int, after uint64, shipments []byte) eval.Applied {
	r := &m.standby[i]
	r.Bounds, r.Role, r.Done, r.Number = m.bounds(101, i), eval.Role{Epoch: 1, Mode: eval.Following, Source: 1}, true, max(r.Number, eval.Joined)
	r.Done = r.Number >= after
	var entry eval.Effects
	for in := codec.NewReader(shipments); r.Done && in.More(); {
		if number, _, effects := in.Uint(), in.Int(), in.Bytes(); number > r.Number {
			if clocks := m.home[i].clocks[m.standbyWrites[i]:]; len(clocks) > 0 && clocks[0] == eval.ClockOf(effects) {
				m.standbyWrites[i]++
			}
			r.Number = number
			if entry.Parse(effects) == nil && r.Bounds.Contains(101, entry.Changes[0].Position) {
				m.applied++
			}
		}
	}
	return *r
}

// write stores a row that does not compress, and a retry record, in an entry of its own. That is the worst case.
func (m *model) write() {
	position := keyspace.Position(m.dice.Uint64())
	r := &m.home[uint64(position)/m.width()]
	r.last = max(r.closed+1, modelStart.Add(m.now))
	r.closed, r.clocks = r.last, append(r.clocks, r.last)
	var noise []byte
	size := 50 + cmp.Or(m.valueSize, 100)
	for len(noise) < size {
		noise = codec.AppendWord(noise, m.dice.Uint64())
	}
	r.backlog = append(r.backlog, eval.AppendEffects(nil, &eval.Effects{
		Meta:    eval.Meta{Clock: r.last, Time: r.last},
		Changes: []eval.Change{{Position: position, Key: noise[:20], Row: eval.Row{Version: r.last, Value: noise[50:size]}}},
		Retries: []eval.Retry{{Position: position, ID: kv.RequestID{Born: r.last, Session: 1}, Record: noise[20:50]}},
	}))
	m.written++
}

// run writes for a time, and returns the lags that the receiver stated meanwhile, in order of size.
func (m *model) run(lasts time.Duration, writesPerSecond int) (lags []time.Duration) {
	for ms := range int(lasts / time.Millisecond) {
		for range (ms+1)*writesPerSecond/1000 - ms*writesPerSecond/1000 {
			m.write()
		}
		m.pass(time.Millisecond)
		lag := actor.Forever
		if r, running := m.receiver.set.posts[1].Agent(); running && r.fresh.known {
			lag = m.now - r.fresh.at
		}
		lags = append(lags, lag)
	}
	slices.Sort(lags)
	return lags
}

func (m *model) mustCatchUp(t testing.TB) {
	if m.run(3*time.Second, 0); m.applied != m.written {
		t.Errorf("the standby has %d of %d writes", m.applied, m.written)
	}
}

func TestQuietRangesCostTheLinkAndTheHeadNextToNothing(t *testing.T) {
	const ranges, seconds = 1000, 3
	m := newModel(ranges)
	defer m.close()
	m.run(5*time.Second, 20)
	m.linkBytes, m.rows.Written = 0, 0
	lags := m.run(seconds*time.Second, 20)
	// A range that is pulled 20 times a second takes 3,000 bytes of the link.
	if perRange := m.linkBytes / seconds / ranges; perRange > 150 {
		t.Errorf("each range takes %d bytes a second of the link", perRange)
	}
	// So would its landmarks take 700 bytes, if every head had them.
	if perRange := m.rows.Written / seconds / ranges; perRange > 200 {
		t.Errorf("the receiver stores %d bytes a second for each range", perRange)
	}
	if worst := lags[len(lags)-1]; worst > 500*time.Millisecond {
		t.Errorf("the lag reached %v", worst)
	}
	m.mustCatchUp(t)
}

// BenchmarkFullSizeStream needs -benchtime=1x. The receiver's share of a core leaves out the node's sockets.
func BenchmarkFullSizeStream(b *testing.B) {
	const seconds = 5
	for _, ranges := range []int{700, 17_500} {
		for _, rate := range []int{10, 7_400, 200_000} {
			b.Run(fmt.Sprintf("ranges=%d/writes=%d", ranges, rate), func(b *testing.B) {
				m := newModel(ranges)
				defer m.close()
				m.timed = true
				m.run(2*time.Second, 10)
				m.run(8*time.Second, rate)
				m.linkBytes, m.rows.Written, m.receiver.busy, m.receiver.commands = 0, 0, 0, 0
				for _, n := range m.others {
					n.busy = 0
				}
				lags, busiest := m.run(seconds*time.Second, rate), time.Duration(0)
				for _, n := range m.others {
					busiest = max(busiest, n.busy)
				}
				b.ReportMetric(busiest.Seconds()/seconds, "busiest-other-cores")
				b.ReportMetric(float64(lags[len(lags)*99/100].Milliseconds()), "lag-p99-ms")
				b.ReportMetric(m.receiver.busy.Seconds()/seconds, "receiver-cores")
				b.ReportMetric(float64(m.receiver.commands/seconds), "receiver-commands/s")
				b.ReportMetric(float64(m.linkBytes/seconds>>10), "link-KiB/s")
				b.ReportMetric(float64(m.rows.Written/seconds>>10), "stored-KiB/s")
				m.mustCatchUp(b)
			})
		}
	}
}
