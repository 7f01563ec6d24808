package checkout

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Counts say what became of the requests in some stretch of a run.
type Counts struct {
	Writes     int64 `json:"writes"`      // Applied for the first time: takes, releases and orders.
	Reads      int64 `json:"reads"`       // Answered.
	Orders     int64 `json:"orders"`      // Of the writes.
	Releases   int64 `json:"releases"`    // Of the writes.
	SlowWrites int64 `json:"slow_writes"` // Of the writes: later than the p99 limit.
	SlowReads  int64 `json:"slow_reads"`  // Of the reads: the same.
	SoldOut    int64 `json:"sold_out"`    // Takes that found too little stock.
	Duplicates int64 `json:"duplicates"`  // Writes sent again, and answered again.
	Refused    int64 `json:"refused"`     // Writes that never take effect.
	Unknown    int64 `json:"unknown"`     // Attempts at a write that had to be retried.
	LostReads  int64 `json:"lost_reads"`  // Reads that got no answer.
	Dropped    int64 `json:"dropped"`     // Carts never begun, because the backlog was full or the brake was on.

	CallerErrors int64 `json:"caller_errors"`   // Requests whose first attempt ended in an error, whatever came later.
	Retries      int64 `json:"retries"`         // Refused writes and failed reads that a blocking caller sent again.
	Paced        int64 `json:"paced,omitempty"` // Retries that were sent under the brake of Config.BrakeAfter.

	RemoteReads     int64 `json:"remote_reads"`      // Answered by a standby, and not among Reads.
	LostRemoteReads int64 `json:"lost_remote_reads"` // They sample the lag, so they do not count against a rate.
}

func (c *Counts) add(o Counts) {
	*c = Counts{
		c.Writes + o.Writes, c.Reads + o.Reads, c.Orders + o.Orders, c.Releases + o.Releases,
		c.SlowWrites + o.SlowWrites, c.SlowReads + o.SlowReads, c.SoldOut + o.SoldOut, c.Duplicates + o.Duplicates,
		c.Refused + o.Refused, c.Unknown + o.Unknown, c.LostReads + o.LostReads, c.Dropped + o.Dropped,
		c.CallerErrors + o.CallerErrors, c.Retries + o.Retries, c.Paced + o.Paced,
		c.RemoteReads + o.RemoteReads, c.LostRemoteReads + o.LostRemoteReads,
	}
}

func (c *Counts) takes() int64 { return c.Writes - c.Orders - c.Releases + c.SoldOut }

// failed counts what keeps a rate from being held, even if a retry made up for it.
func (c *Counts) failed() int64 { return c.finalFailures() + c.Unknown + c.Retries }

// finalFailures counts the requests that were given up, and the carts that were never begun.
func (c *Counts) finalFailures() int64 { return c.Refused + c.LostReads + c.Dropped }

// An errorKind is a class of errors that callers saw.
type errorKind struct {
	outcome Outcome
	code    string
	by      string
}

// String returns a name such as "refused/overloaded".
func (k errorKind) String() string {
	if k.code == "" {
		return k.outcome.String()
	}
	return k.outcome.String() + "/" + k.code
}

// A Histogram holds latencies of up to an hour, to within 1%.
type Histogram struct{ micros *hdrhistogram.Histogram }

func newHistogram() Histogram { return Histogram{hdrhistogram.New(1, time.Hour.Microseconds(), 2)} }

func (h Histogram) record(d time.Duration) {
	_ = h.micros.RecordValue(min(max(d, 0), time.Hour).Microseconds()) // It fails only out of range.
}

// Ms returns a percentile, from 0 to 100, in milliseconds. It errs upward.
func (h Histogram) Ms(percentile float64) float64 {
	return float64(h.micros.ValueAtPercentile(percentile)) / 1000
}

// MarshalText returns HdrHistogram's compressed encoding, of microseconds.
func (h Histogram) MarshalText() ([]byte, error) { return h.micros.EncodeV2() }

// UnmarshalText reads what MarshalText wrote.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.micros, err = hdrhistogram.Decode(text)
	return err
}

// Latencies are all timed from when the request was due.
type Latencies struct {
	Write    Histogram `json:"write"`
	Read     Histogram `json:"read"`
	Checkout Histogram `json:"checkout"`       // From a cart's arrival to its order's acknowledgment.
	Late     Histogram `json:"late"`           // From a cart's arrival until it was sent: the generator's own share.
	Error    Histogram `json:"error,omitzero"` // Until a request's first error.

	// Waited has the orders that waited for the standby, which Write has not. The
	// other two hold the lags that acknowledgments and remote reads stated.
	Waited    Histogram `json:"waited,omitzero"`
	Lag       Histogram `json:"lag,omitzero"`
	RemoteLag Histogram `json:"remote_lag,omitzero"`
}

func (l *Latencies) each() [8]Histogram {
	return [8]Histogram{l.Write, l.Read, l.Checkout, l.Late, l.Error, l.Waited, l.Lag, l.RemoteLag}
}

// A tally is everything measured in some stretch of a run.
type tally struct {
	Counts
	Latencies
	errorKinds map[errorKind]int64 // They add up to CallerErrors.
}

func newTally() *tally {
	h := newHistogram
	return &tally{Latencies: Latencies{h(), h(), h(), h(), h(), h(), h(), h()}, errorKinds: map[errorKind]int64{}}
}

func (t *tally) add(other *tally) {
	t.Counts.add(other.Counts)
	for kind, count := range other.errorKinds {
		t.errorKinds[kind] += count
	}
	for i, h := range t.each() {
		if more := other.each()[i].micros; more.TotalCount() > 0 {
			h.micros.Merge(more)
		}
	}
}

func (t *tally) reset() {
	t.Counts = Counts{}
	clear(t.errorKinds)
	for _, h := range t.each() {
		h.micros.Reset()
	}
}

func (t *tally) errorsByKind() map[string]int64 {
	byName := make(map[string]int64, len(t.errorKinds))
	for kind, count := range t.errorKinds {
		byName[kind.String()] += count
	}
	return byName
}

func (t *tally) refusedBy() map[string]int64 {
	counts := map[string]int64{}
	for kind, count := range t.errorKinds {
		if kind.by != "" {
			counts[kind.by] += count
		}
	}
	return counts
}

// A Sample sums up the answers that came in a short stretch of time.
type Sample struct {
	End        time.Time `json:"end"`
	WritesPerS float64   `json:"writes_per_s"`
	ReadsPerS  float64   `json:"reads_per_s"`
	P50Ms      float64   `json:"p50_ms"` // Of writes, like the next two.
	P99Ms      float64   `json:"p99_ms"`
	MaxMs      float64   `json:"max_ms"`
	ReadP99Ms  float64   `json:"read_p99_ms"`
	LagMaxMs   float64   `json:"lag_max_ms,omitempty"` // The most that an acknowledgment stated.
	Failed     int64     `json:"failed"`               // Attempts that ended in an error, and dropped carts.
	Backlog    int       `json:"backlog"`              // Requests unanswered at the end.

	TakesPerS     float64 `json:"takes_per_s"` // Decrements, whether applied or sold out.
	CallerErrors  int64   `json:"caller_errors"`
	FinalFailures int64   `json:"final_failures"`
}

func (t *tally) sample(start, end time.Time, backlog int) Sample {
	seconds := max(end.Sub(start), time.Millisecond).Seconds()
	return Sample{
		End:        end,
		WritesPerS: float64(t.Writes) / seconds,
		ReadsPerS:  float64(t.Reads) / seconds,
		P50Ms:      t.Write.Ms(50),
		P99Ms:      t.Write.Ms(99),
		MaxMs:      t.Write.Ms(100),
		ReadP99Ms:  t.Read.Ms(99),
		LagMaxMs:   t.Lag.Ms(100),
		Failed:     t.failed(),
		Backlog:    backlog,

		TakesPerS:     float64(t.takes()) / seconds,
		CallerErrors:  t.CallerErrors,
		FinalFailures: t.finalFailures(),
	}
}

// A meter is one lane's tally since it was last collected.
type meter struct {
	mu      sync.Mutex
	tally   *tally
	backlog int
}

func (m *meter) note(change func(*tally)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(m.tally)
}

func (m *meter) setBacklog(n int) { m.note(func(*tally) { m.backlog = n }) }

// swap trades the meter's tally for an empty one.
func (m *meter) swap(empty *tally) (full *tally, backlog int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	full, m.tally = m.tally, empty
	return full, m.backlog
}

// A recorder gathers the lanes' meters into a timeline, seconds and a total.
type recorder struct {
	meters   []*meter
	timeline []Sample
	total    *tally

	tick, second, spare    *tally
	tickStart, secondStart time.Time
}

func newRecorder(start time.Time) *recorder {
	return &recorder{
		total: newTally(), tick: newTally(), second: newTally(), spare: newTally(),
		tickStart: start, secondStart: start,
	}
}

func (r *recorder) newMeter() *meter {
	m := &meter{tally: newTally()}
	r.meters = append(r.meters, m)
	return m
}

// collect adds a sample to the timeline.
func (r *recorder) collect(now time.Time) {
	backlog := 0
	for _, m := range r.meters {
		full, waiting := m.swap(r.spare)
		r.tick.add(full)
		full.reset()
		r.spare, backlog = full, backlog+waiting
	}
	r.timeline = append(r.timeline, r.tick.sample(r.tickStart, now, backlog))
	r.total.add(r.tick)
	r.second.add(r.tick)
	r.tick.reset()
	r.tickStart = now
}

func (r *recorder) backlog() int { return r.timeline[len(r.timeline)-1].Backlog }

// endSecond sums up what was collected since it was last called.
func (r *recorder) endSecond() Sample {
	sample := r.second.sample(r.secondStart, r.tickStart, r.backlog())
	r.second.reset()
	r.secondStart = r.tickStart
	return sample
}
