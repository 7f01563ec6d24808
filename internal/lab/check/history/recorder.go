package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// DefaultRate is enough to put a few requests inside any fault of a range.
	DefaultRate = 2000

	callTimeout = time.Second
	tick        = time.Millisecond
	maxBurst    = 50 // Requests drawn at once, after the recorder was held up.

	// One write in hasteOdds hangs up within hastyTimeout, which loses its reply.
	hasteOdds    = 20
	hastyTimeout = 2 * time.Millisecond

	// One answered write in repeatOdds is sent again, within longestPause. That
	// is long enough for other writes and a new leader to come in between.
	repeatOdds   = 10
	longestPause = 2 * time.Second
)

// A Config describes a recording.
type Config struct {
	Callers []Caller // The search for an order slows down beyond ten or so.
	Aimed   []Caller // These reach one node each, so they make first attempts only.
	Table   string
	Group   string // That of Table, if it is shared. Its spans are recorded as Table's.
	Seed    uint64
	Rate    float64 // Requests a second, over all callers.
	Ranges  int     // About how many the table has.

	// Tallies sends a plain add along with each request. A power cut can lose only
	// the last few writes, and the usual mix may have none just then.
	Tallies bool

	// Extra adds load with callers, keys and random numbers of its own, so it changes nothing about the main load.
	Extra Extra

	// For a fleet of many cells: half of the requests then go to lists.
	Lists        int
	LagLimit     time.Duration
	SoleOperator bool
	Skew         time.Duration
}

// A Recorder sends requests of every kind, and keeps their record. Call Run,
// end all faults, and call Finish.
type Recorder struct {
	cfg      Config
	everyone []Caller
	life     context.Context // Of every call.
	end      context.CancelFunc
	flying   sync.WaitGroup
	backups  sync.WaitGroup // A backup may outlast the read-back, so it is not among flying.

	wallOffset func() time.Duration // Tests replace it, since they cannot step the machine's clock.

	mu       sync.Mutex
	record   Record
	workload *workload
	requests int
	busy     map[seat]bool

	wallClockRead time.Duration // When noteWallClock last began.
}

// A seat holds one request at a time. That bounds how many overlap in a tag,
// yet a caller that is stuck keeps no other from it, and still reads it.
type seat struct {
	topic
	caller int
	writes bool
	manner Manner
}

// NewRecorder starts a record's clock.
func NewRecorder(cfg Config) *Recorder {
	header := Header{Version: formatVersion, Run: fmt.Sprintf("%08x", rand.Uint32()), Seed: cfg.Seed, Start: time.Now(), Timeout: callTimeout}
	header.LagLimit, header.SoleOperator, header.Skew = cfg.LagLimit, cfg.SoleOperator, cfg.Skew
	r := &Recorder{
		cfg: cfg, everyone: slices.Concat(cfg.Callers, cfg.Aimed), record: Record{Header: header}, busy: map[seat]bool{},
		workload: newWorkload(header.Run, 2*max(cfg.Ranges, hottest), cfg.Seed),
	}
	r.wallOffset = func() time.Duration { return wallOffsetSince(header.Start) }
	r.life, r.end = context.WithCancel(context.Background())
	return r
}

func (r *Recorder) now() time.Duration { return time.Since(r.record.Start) }

// Run sends new requests until ctx ends. Writes that have no answer yet go on
// being retried until Finish returns.
func (r *Recorder) Run(ctx context.Context) {
	r.startExtraLoad(ctx)
	r.atRate(ctx, r.cfg.Rate, r.draw)
}

// atRate calls draw so many times a second, until ctx ends.
func (r *Recorder) atRate(ctx context.Context, rate float64, draw func()) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for last, owed := r.now(), 0.0; ctx.Err() == nil; <-ticker.C {
		now := r.now()
		owed, last = min(owed+(now-last).Seconds()*rate, maxBurst), now
		for ; owed >= 1; owed-- {
			draw()
		}
	}
}

func (r *Recorder) draw() {
	r.mu.Lock()
	defer r.mu.Unlock()
	topic, ops := r.workload.next()
	dice := r.workload.fork()
	call := r.newCall(r.cfg.Table, ops...)
	if r.cfg.Lists > 0 && dice.IntN(2) == 0 {
		topic, call.Ops, call.Manner = r.workload.nextOnList(r.cfg.Lists)
	}
	r.launch(topic, dice.IntN(len(r.everyone)), call, dice)
	if r.cfg.Tallies {
		topic, ops := r.workload.tally()
		dice := r.workload.fork()
		r.launch(topic, dice.IntN(len(r.cfg.Callers)), r.newCall(r.cfg.Table, ops...), dice)
	}
}

// launch drops a request whose seat is taken.
func (r *Recorder) launch(t topic, caller int, call Call, dice *rand.Rand) {
	s := seat{t, caller, call.Writes(), call.Manner}
	if !r.busy[s] {
		r.busy[s] = true
		r.flying.Go(func() { r.attend(s, call, dice) })
	}
}

func (r *Recorder) newCall(table string, ops ...Op) Call {
	r.requests++
	return Call{Request: r.requests, Table: table, Ops: ops}
}

// attend sees one request through.
func (r *Recorder) attend(s seat, call Call, dice *rand.Rand) {
	if caller := r.everyone[s.caller]; s.writes {
		call = r.write(caller, call, dice)
	} else {
		call = r.send(caller, call, callTimeout)
	}
	r.mu.Lock()
	if delete(r.busy, s); s.family == hotFamily {
		r.workload.hear(&call)
	}
	r.mu.Unlock()
	if call.ID != "" && call.settled() && dice.IntN(repeatOdds) == 0 && r.pause(dice, longestPause) {
		r.send(pick(dice, r.cfg.Callers), call, callTimeout)
	}
}

// write retries after an unknown outcome, through any caller. It never retries
// after a refusal, so that what was refused can be looked for.
func (r *Recorder) write(caller Caller, call Call, dice *rand.Rand) Call {
	if dice.IntN(2) == 0 {
		call.ID = caller.Store.NewID() // Otherwise the client makes its own.
	}
	timeout := callTimeout
	if dice.IntN(hasteOdds) == 0 {
		timeout = time.Duration(dice.Int64N(int64(hastyTimeout)))
	}
	if call = r.send(caller, call, timeout); call.Outcome != Unknown {
		return call
	}
	for !call.settled() && call.Outcome != Invalid && call.Code != codeTooOld && r.pause(dice, callTimeout/2) {
		call = r.send(pick(dice, r.cfg.Callers), call, callTimeout)
	}
	return call
}

// send makes one call and records it.
func (r *Recorder) send(caller Caller, call Call, timeout time.Duration) Call {
	call.Caller, call.InCell = caller.Name, caller.Cell
	call.Hasty = timeout <= hastyTimeout
	full := call.withFullValues()
	ctx, cancel := context.WithTimeout(r.life, timeout)
	defer cancel()
	call.Sent = r.now()
	answer, id := caller.Store.Do(ctx, &full)
	call.Returned = r.now()
	answer.Items = slices.Clone(answer.Items) // A store may give the same items to each retry.
	for i := range answer.Items {
		answer.Items[i].Value = shortForm(answer.Items[i].Value)
	}
	answer.Via = caller.Via
	call.Answer = answer
	call.ID = cmp.Or(call.ID, id)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Calls = append(r.record.Calls, call)
	r.noteWallClock()
	return call
}

// pause waits for a random time up to limit, unless the recording ends first.
func (r *Recorder) pause(dice *rand.Rand, limit time.Duration) bool {
	select {
	case <-time.After(time.Duration(dice.Int64N(int64(limit)))):
		return true
	case <-r.life.Done():
		return false
	}
}

// Fault notes that a fault begins. Call end just before it is lifted. A fault
// that strands callers must already be in force.
func (r *Recorder) Fault(name string, stranded ...string) (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, now := len(r.record.Faults), r.now()
	r.record.Faults = append(r.record.Faults, Fault{Name: name, Start: now, End: now, Stranded: slices.Clone(stranded)})
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.record.Faults[i].End = r.now()
	}
}
