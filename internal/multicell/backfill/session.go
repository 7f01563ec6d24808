package backfill

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	minPage = 4 << 10
	maxPage = eval.BatchSize

	// maxWriting pages may be on their way into a range's log, so that its replicas do not wait for each other between two.
	maxWriting = 4

	readTimeout = time.Minute // The link may be narrow.

	// probeEvery is how often a page that waits for the stream asks its home, if no other answer comes.
	probeEvery = 25 * time.Millisecond

	// minPeriod is added to two round trips, so that a window can grow although nodes pause now and then. See window.
	minPeriod = 100 * time.Millisecond
)

// A session backfills one range, for as long as that has the same leader and bounds. One task asks for pages, and
// another writes them, in order.
type session struct {
	worker *Worker
	task   *actor.Task
	copy   Copy
	bounds keyspace.Bounds
	id     uint64
	failed bool

	terms      Terms
	renewedAt  time.Duration
	unreported int

	written  eval.Cursor // The range's.
	mark     uint64      // From its last answer.
	pageMark uint64      // Of the last page received.
	pages    []page      // Received, and not yet written.
	held     int         // Their bytes.

	reader    *reader
	budget    pacer
	received  stats.RecentBytes
	inFlight  int           // The bytes that have been asked for.
	roundTrip time.Duration // The shortest.
	events    int           // Counts what may allow another request.
}

// A reader is a series of requests to one leader of the home. See eval.PageRequest.
type reader struct {
	id     uint64
	next   eval.Cursor // Where the next page to arrive must begin.
	asking int         // The requests that are on their way.
	latest *actor.Task // That of the last request.

	// The leader's last answer.
	answered   bool
	bounds     keyspace.Bounds
	leadership time.Duration
	copied     kv.Timestamp
}

type page struct {
	extent  eval.PageExtent
	effects []byte
	cost    int
	mark    uint64
	source  *reader
	last    kv.Timestamp // The home's last entry as the page was read.
}

func (s *session) run(t *actor.Task) {
	s.id = s.worker.rand.Uint64() | 1
	begun, err := s.worker.send(t, s.bounds, s.request(), nil)
	if err != nil || begun.Bounds != s.bounds || !begun.InSession {
		return
	}
	s.written = begun.Cursor
	s.startReader(begun.Cursor)
	t.Go(s.keepAsking)
	t.Go(s.keepWriting)
	for !s.failed && !s.written.Done && t.Now()-s.renewedAt < sessionLease {
		t.Until(reportEvery, func() bool { return s.failed || s.written.Done })
	}
}

func (s *session) request() eval.Backfill {
	return eval.Backfill{Epoch: s.copy.Epoch, Stream: s.copy.Stream, Session: s.id}
}

// startReader also gives up the answers that the last reader awaits.
func (s *session) startReader(from eval.Cursor) {
	s.reader = &reader{id: s.worker.rand.Uint64(), next: from}
}

// period is how far back the window looks. It is shorter than the stream's, so that the stream gets a narrow link first.
func (s *session) period() time.Duration { return min(s.terms.Period, 2*s.roundTrip+minPeriod) }

// window returns how many bytes may be on the link. As with a stream, that is what has lately arrived, and a little more.
// So it grows quickly while there is room, and the link's queue stays shorter than the period.
func (s *session) window(now time.Duration) int { return minPage + s.received.Within(now, s.period()) }

// buffer returns how many bytes the session may have asked for, and not yet written.
func (s *session) buffer(now time.Duration) int {
	const seconds = 2 // A page waits for a round trip, and then for the stream's lag.
	w := s.worker
	pace := max(w.throttle.paceAt(now)/len(w.sessions), s.terms.Least)
	return min(w.memory/len(w.sessions), seconds*pace)
}

func (s *session) keepAsking(t *actor.Task) {
	for !s.reader.next.Done {
		window, buffer := s.window(t.Now()), s.buffer(t.Now())
		pace := min(s.terms.Budget, max(s.worker.throttle.paceAt(t.Now()), s.terms.Least))
		size := max(minPage, min(pageSize(pace), window/2, buffer/2))
		hasRoom := s.inFlight+size <= window && s.held+s.inFlight+size <= max(buffer, size)
		awaitsFirst := !s.reader.answered && s.reader.asking > 0 // Many ranges have only one page.
		if events := s.events; !hasRoom || awaitsFirst {
			t.Until(reportEvery, func() bool { return s.events != events })
		} else if wait := s.budget.wait(t.Now(), s.terms.Budget); wait > 0 {
			t.Sleep(min(wait, reportEvery))
		} else {
			s.ask(t, size)
		}
	}
}

func (s *session) ask(t *actor.Task, size int) {
	r, askedAt, mark := s.reader, t.Now(), s.mark
	r.asking++
	s.inFlight += size
	s.budget.spend(size)
	earlier := r.latest
	r.latest = s.task.Go(func(t *actor.Task) {
		answer, deflated, ok := s.pull(t, r, r.next, size)
		s.roundTrip = min(t.Now()-askedAt, cmp.Or(s.roundTrip, actor.Forever))
		s.unreported += len(deflated)
		if earlier != nil { // Answers that arrive together may be handed over in any order.
			t.Until(actor.Forever, earlier.Ended)
		}
		r.asking--
		cost := 0
		if r == s.reader {
			cost = s.receive(t, answer, deflated, ok, mark, size)
		}
		s.received.AddAnswer(askedAt, t.Now(), s.period(), cost)
		s.budget.spend(cost - size)
		s.inFlight -= size
		s.events++
	})
}

// pull sends one of a reader's requests. It fails if the answer is from another leader than the earlier ones.
func (s *session) pull(t *actor.Task, r *reader, start eval.Cursor, size int) (answer eval.Pulled, deflated []byte, ok bool) {
	p := &eval.Pull{
		Bounds: keyspace.Bounds{Table: s.copy.HomeTable, First: start.From, Last: s.bounds.Last},
		Epoch:  s.copy.Epoch, Follower: s.bounds.Table, Limit: size, Now: t.Wall(),
		Page: &eval.PageRequest{Reader: r.id, Start: start, Streamed: s.terms.Streamed},
	}
	deflated, err := eval.ParseAnswer(t.Exec(s.copy.HomeCell, eval.Control{Pull: p}.Command(p.Bounds, nil), readTimeout), &answer)
	if err != nil || !answer.Ready || r.answered && (answer.Leadership != r.leadership || answer.Bounds != r.bounds) {
		return answer, deflated, false
	}
	r.answered, r.bounds, r.leadership, r.copied = true, answer.Bounds, answer.Leadership, max(r.copied, answer.Copied)
	return answer, deflated, true
}

// receive takes an answer of the present reader, and returns what it counts for against the budget.
func (s *session) receive(t *actor.Task, answer eval.Pulled, deflated []byte, ok bool, mark uint64, asked int) (cost int) {
	r := s.reader
	if ok && answer.Page == nil {
		s.budget.pause(t.Now(), probeEvery) // The home's store is about to catch up with its log.
		return 0
	}
	effects, err := eval.Inflate(deflated)
	if !ok || err != nil || answer.Page.From != r.next {
		s.startReader(r.next)
		s.budget.pause(t.Now(), retryAfter)
		return 0
	}
	if answer.Crowded {
		s.worker.throttle.slowDown(t.Now())
	}
	cost = len(effects)
	if r.next = answer.Page.Next; r.next.Place == "" {
		s.startReader(r.next) // The rest is in another of the home's ranges.
	} else {
		cost = max(cost, asked/4) // The home has read the rows that it left out, too.
	}
	s.pageMark = max(s.pageMark, mark) // Its request may have been overtaken, but it was read after the last page.
	s.pages = append(s.pages, page{extent: *answer.Page, effects: effects, cost: cost, mark: s.pageMark, source: r, last: answer.Last})
	s.held += cost
	return cost
}

func (s *session) keepWriting(t *actor.Task) {
	for !s.failed && !s.written.Done {
		t.Until(actor.Forever, func() bool { return len(s.pages) > 0 })
		if s.failed = !s.awaitStream(t, s.pages[0]); s.failed {
			return
		}
		taken := s.write(t, s.nextPages(t.Now()))
		for _, p := range s.pages[:taken] {
			s.held -= p.cost
		}
		clear(s.pages[:taken])
		s.pages = s.pages[taken:]
		if s.events++; taken == 0 {
			t.Sleep(retryAfter)
		}
	}
}

// nextPages returns the first page, and those that may be written with it.
func (s *session) nextPages(now time.Duration) []page {
	room, count := s.worker.throttle.paceAt(now)/int(time.Second/pageTime)-s.pages[0].cost, 1
	for ; count < min(len(s.pages), maxWriting) && s.pages[count].passed() && s.pages[count].cost <= room; count++ {
		room -= s.pages[count].cost
	}
	return s.pages[:count]
}

func (p page) passed() bool { return p.source.copied >= p.last }

// awaitStream waits until the leader that read a page says that the stream has applied all that came before it.
func (s *session) awaitStream(t *actor.Task, p page) (ok bool) {
	for !t.Until(probeEvery, p.passed) {
		if p.source.asking > 0 {
			continue // The answers that are on their way will tell.
		}
		if _, _, ok := s.pull(t, p.source, eval.Cursor{From: p.extent.From.From}, 0); !ok {
			return false
		}
	}
	return true
}

// write sends some pages together, and returns how many the range has taken. It takes each only after the one before.
func (s *session) write(t *actor.Task, pages []page) (taken int) {
	w, left := s.worker, len(pages)
	for i, p := range pages {
		w.throttle.await(t, p.cost, s.terms.Least*len(w.sessions))
		t.Go(func(t *actor.Task) {
			b, began := s.request(), t.Now()
			b.Extent, b.Mark = &p.extent, p.mark
			answer, err := w.send(t, s.bounds, b, p.effects)
			left--
			if err != nil || !answer.InSession {
				s.failed = s.failed || err != nil || i == 0 // A later page may only have come too soon.
				return
			}
			w.throttle.note(t.Now(), p.cost, t.Now()-began, answer.Crowded)
			if s.mark = max(s.mark, answer.Mark); answer.Taken && i >= taken {
				s.written, taken = answer.Cursor, i+1
			}
		})
	}
	t.Until(actor.Forever, func() bool { return left == 0 })
	return taken
}
