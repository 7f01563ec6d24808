package jobhistory

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
)

// heartbeatEvery is how finely an overlap can be seen.
const heartbeatEvery = 50 * time.Millisecond

// A Director tells probes what to do. Its methods are called concurrently.
type Director interface {
	// Greet is called for each process, once the record has it.
	Greet(canary.Hello) canary.Orders

	// Cue is called before each heartbeat, for each process that is no child.
	Cue(canary.Identity) canary.Cue
}

// An Observer keeps a record, and listens for probes. It is safe for concurrent use.
type Observer struct {
	director Director
	listener net.Listener
	start    time.Time
	close    context.CancelFunc
	serving  sync.WaitGroup

	mu     sync.Mutex
	record Record
}

// Listen starts a record's clock.
func Listen(director Director) (*Observer, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	o := &Observer{director: director, listener: listener, start: time.Now(), close: cancel}
	o.serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			o.serving.Go(func() { o.attend(ctx, conn) })
		}
	})
	return o, nil
}

// Addr is what a probe must be told.
func (o *Observer) Addr() string { return o.listener.Addr().String() }

// Now reads the record's clock.
func (o *Observer) Now() time.Duration { return time.Since(o.start) }

// Close ends every probe that is left, and returns the record, in which they still run.
func (o *Observer) Close() *Record {
	o.close()
	o.listener.Close()
	o.serving.Wait()
	return &o.record
}

// With lends the record to a function, which must keep no pointer into it
// for use outside another call of With.
func (o *Observer) With(use func(*Record)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	use(&o.record)
}

// Begin notes a period, which lasts until end is first called, or for good.
func (o *Observer) Begin(p Period) (end func()) {
	p.Start, p.End, p.Nodes = o.Now(), forever, slices.Clone(p.Nodes)
	o.With(func(r *Record) { r.Periods = append(r.Periods, &p) })
	return func() { o.With(func(*Record) { p.End = min(p.End, o.Now()) }) }
}

// Note adds a period that ends now.
func (o *Observer) Note(p Period) {
	p.End = o.Now()
	o.With(func(r *Record) { r.Periods = append(r.Periods, &p) })
}

const forever = 1000 * time.Hour

// Processes returns copies of those that pass a test.
func (o *Observer) Processes(test func(Process) bool) (found []Process) {
	o.With(func(r *Record) {
		for _, p := range r.Processes {
			if test(*p) {
				found = append(found, *p)
			}
		}
	})
	return found
}

// attend records one process until its connection ends, which the kernel sees to
// however the process dies.
func (o *Observer) attend(ctx context.Context, conn net.Conn) {
	var beating sync.WaitGroup
	defer beating.Wait()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var hello canary.Hello
	ticks := json.NewDecoder(conn)
	if ticks.Decode(&hello) != nil {
		return
	}
	p := &Process{Identity: hello.Identity}
	o.With(func(r *Record) { p.Began, r.Processes = o.Now(), append(r.Processes, p) })
	beating.Go(func() { o.heartbeat(json.NewEncoder(conn), hello, p) })
	for tick := (canary.Tick{}); ticks.Decode(&tick) == nil; tick = (canary.Tick{}) {
		o.With(func(r *Record) { r.hear(p, tick, o.Now()) })
	}
	if ctx.Err() == nil {
		o.With(func(*Record) { p.Gone = o.Now() })
	}
}

func (r *Record) hear(p *Process, tick canary.Tick, now time.Duration) {
	p.Alive = max(p.Alive, tick.Heard)
	p.Noticed = p.Noticed || tick.Noticed
	if tick.Done && !p.done() {
		p.Finished = now
	}
	if tick.Write != nil {
		tick.Write.SentAfter = max(tick.Write.SentAfter, p.Began) // Its first writes can come before any heartbeat, but not before its orders.
		r.Writes = append(r.Writes, Write{Job: p.Job, Task: p.Task, Epoch: p.Epoch, By: "the task", Write: *tick.Write})
	}
}

func (o *Observer) heartbeat(heartbeats *json.Encoder, hello canary.Hello, p *Process) {
	ticker := time.NewTicker(heartbeatEvery)
	defer ticker.Stop()
	for err := heartbeats.Encode(o.director.Greet(hello)); err == nil; <-ticker.C {
		err = heartbeats.Encode(canary.Heartbeat{Cue: o.cue(p), Now: o.Now()})
	}
}

func (o *Observer) cue(p *Process) (cue canary.Cue) {
	if p.Child {
		return ""
	}
	cue = o.director.Cue(p.Identity)
	o.With(func(*Record) {
		p.MadeToFail = p.MadeToFail || cue == canary.Fail
		if p.done() {
			cue = canary.Leave
		}
	})
	return cue
}
