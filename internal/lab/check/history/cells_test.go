package history

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A saga is a hand-made record of two lists, whose home is east and whose standby
// is west. A call is sent each second, and a version is its second in microseconds.
type saga struct {
	Record
	now   time.Duration
	home  string
	epoch uint64
	held  map[string][]Item // The entries that the home has.
}

const listA, listB = "{r" + listMark + "a}", "{r" + listMark + "b}"

// newSaga begins with one entry in each list, which the standby has shown.
func newSaga() *saga {
	s := &saga{home: "east", epoch: 1, held: map[string][]Item{}}
	s.Version, s.SoleOperator = formatVersion, true
	s.append(listA)
	s.append(listB)
	s.remote(listA, 1, time.Second)
	return s
}

func (s *saga) call(items []Item, ops ...Op) *Call {
	s.now += time.Second
	s.Calls = append(s.Calls, Call{
		Request: len(s.Calls) + 1, Caller: "c", Table: "t", Ops: ops, Sent: s.now, Returned: s.now + time.Millisecond,
		Answer: Answer{Outcome: OK, Items: items, Cell: s.home, Epoch: s.epoch},
	})
	return &s.Calls[len(s.Calls)-1]
}

func (s *saga) length(list string, n int) Item {
	if n == 0 {
		return Item{}
	}
	return Item{Found: true, Value: strconv.Itoa(n), Version: s.held[list][n-1].Version}
}

func (s *saga) append(list string) *Call {
	return s.appendAs(list, fmt.Sprint(list, "entry-", len(s.Calls)))
}

func (s *saga) appendAs(list, key string) *Call {
	version := (s.now + time.Second).Microseconds()
	s.held[list] = append(s.held[list], found(key, "v", version))
	items := []Item{s.length(list, len(s.held[list])), {Found: true, Version: version}}
	return s.call(items, Op{Kind: Add, Key: list + lengthKey, By: 1}, Op{Kind: Put, Key: key, Value: "v"})
}

func (s *saga) read(list string, n int) *Call {
	return s.call([]Item{s.length(list, n)}, Op{Kind: Get, Key: list + lengthKey})
}

func (s *saga) remote(list string, n int, lag time.Duration) *Call {
	call := s.read(list, n)
	call.Remote, call.Standby, call.Cell, call.Lag = true, true, "west", lag
	return call
}

func stream(lag, loss, cutOff time.Duration) []adminapi.StreamStatus {
	return []adminapi.StreamStatus{{Home: "east", Standby: "west", Lag: new(adminapi.MillisOf(lag)), Loss: new(adminapi.MillisOf(loss)), CutOff: time.Unix(0, 0).UTC().Add(cutOff)}}
}

func (s *saga) status(lag, cutOff time.Duration) *Poll {
	s.now += time.Second
	span := adminapi.SpanStatus{Table: "t", First: "0", Last: "ffffffffffffffff", Epoch: s.epoch, Home: s.home, Standby: "west"}
	s.Polls = append(s.Polls, Poll{Sent: s.now, Returned: s.now + 1, Spans: []adminapi.SpanStatus{span}, Streams: stream(lag, lag, cutOff)})
	return &s.Polls[len(s.Polls)-1]
}

// statusAfterReplacement shows that north has replaced west as the standby of list A. The stream to west, which has
// the given cut-off, now carries only list B.
func (s *saga) statusAfterReplacement(cutOff time.Duration) *Poll {
	poll := s.status(time.Minute, cutOff)
	poll.Spans = []adminapi.SpanStatus{spanOf(listA, s.home, s.epoch, "serving"), spanOf(listB, s.home, s.epoch, "serving")}
	poll.Spans[0].Standby, poll.Spans[1].Standby = "north", "west"
	poll.Streams[0].Spans = 1
	return poll
}

// move makes west the home, with so many entries of each list, and returns the rest.
func (s *saga) move(a, b int) (dropped []Item) {
	dropped = slices.Concat(s.held[listA][a:], s.held[listB][b:])
	s.held[listA], s.held[listB] = slices.Clip(s.held[listA][:a]), slices.Clip(s.held[listB][:b])
	s.home, s.epoch = "west", s.epoch+1
	s.read(listA, a)
	s.read(listB, b)
	return dropped
}

// failOver states that the first two entries are safe, and allows a minute's loss.
func (s *saga) failOver(a, b int) (f *Failover, dropped []Item) {
	s.now += time.Second
	s.Failovers = append(s.Failovers, Failover{
		Request: adminapi.FailoverRequest{Cell: "east", MaxLoss: time.Minute}, Sent: s.now, Returned: s.now + 1, Outcome: OK,
		Reply: adminapi.Failover{Streams: stream(time.Minute, time.Minute, 2*time.Second)},
	})
	return &s.Failovers[len(s.Failovers)-1], s.move(a, b)
}

// dropTwo drops two appends in a failover that the record's own operator asks for.
func (s *saga) dropTwo() *Failover {
	s.SoleOperator = true
	s.append(listA)
	s.append(listA)
	f, _ := s.failOver(1, 1)
	return f
}

// onlyReplyIsARepeat drops two appends in a failover whose reply says that an earlier request had done the work.
func (s *saga) onlyReplyIsARepeat(cutOff, loss time.Duration) {
	streams := stream(time.Minute, loss, cutOff)
	records := []adminapi.FailoverRecord{{ID: "1", Streams: streams}}
	s.dropTwo().Reply = adminapi.Failover{Repeat: true, Streams: streams, Records: records}
}

// retryFailover drops two appends in a failover that gets no reply, and then repeats the request.
func (s *saga) retryFailover(cutOff, loss time.Duration) {
	f := s.dropTwo()
	f.Outcome = Unknown
	f.Reply = adminapi.Failover{}
	s.repeatFailover(cutOff, loss)
}

// retryFailoverEarly is retryFailover with a repeat that is answered before the new home's first answer.
func (s *saga) retryFailoverEarly(cutOff, loss time.Duration) {
	s.retryFailover(cutOff, loss)
	retry := &s.Failovers[1]
	retry.Request = s.Failovers[0].Request
	retry.Sent = s.Failovers[0].Returned + time.Millisecond
	retry.Returned = retry.Sent + 1
}

// addRecordToRetry makes the retry's reply report a second promotion between the same cells.
func (s *saga) addRecordToRetry(cutOff, loss time.Duration) {
	reply := &s.Failovers[1].Reply
	streams := stream(time.Minute, loss, cutOff)
	reply.Streams = slices.Concat(reply.Streams, streams)
	reply.Records = append(reply.Records, adminapi.FailoverRecord{ID: "2", Streams: streams})
}

func (s *saga) repeatFailover(cutOff, loss time.Duration) {
	s.now += time.Second
	streams := stream(time.Minute, loss, cutOff)
	s.Failovers = append(s.Failovers, Failover{
		Request: adminapi.FailoverRequest{Cell: "east"}, Sent: s.now, Returned: s.now + 1, Outcome: OK,
		Reply: adminapi.Failover{
			Repeat: true, Streams: streams, Records: []adminapi.FailoverRecord{{ID: "1", Streams: streams}},
		},
	})
}

func (s *saga) salvage(entries ...Item) {
	s.now += time.Second
	s.Salvages = append(s.Salvages, Salvage{Cell: "east", Sent: s.now, Writes: len(entries), Entries: entries})
}

func (s *saga) readBack() {
	s.readBackList(listA)
	s.readBackList(listB)
}

func (s *saga) readBackList(list string) {
	length, keys := s.length(list, len(s.held[list])), map[string]Item{}
	length.Key = list + lengthKey
	for _, item := range s.held[list] {
		keys[item.Key] = item
	}
	s.call(append(inOrder(keys), length), Op{Kind: Scan, Key: list}).Final = true
}

func honestFailover(s *saga) {
	s.append(listA).WaitRemote = true
	s.append(listB).Lag = time.Second
	lost := s.append(listA).Ops[1].Key
	s.remote(listA, 2, time.Second).Watermark = 4e6
	s.status(4*time.Second, 4*time.Second)
	_, dropped := s.failOver(2, 1)
	s.appendAs(listA, lost) // Its client may send it again.
	s.salvage(dropped...)
}

func twoClients(s *saga) {
	s.append(listA)
	s.append(listB).Caller = "other"
	s.remote(listB, 2, time.Minute)
	s.remote(listA, 1, time.Minute)
}

// listC begins late, and has a span of its own.
const listC = "{r" + listMark + "c}"

func spanOf(list, home string, epoch uint64, phase string) adminapi.SpanStatus {
	position := fmt.Sprintf("%x", uint64(keyspace.PositionOf([]byte(list))))
	return adminapi.SpanStatus{Table: "t", First: position, Last: position, Epoch: epoch, Home: home, Phase: phase}
}

func isOnListC(call Call) bool { return "{"+call.tag()+"}" == listC }

func withRetiredCopy(span adminapi.SpanStatus) adminapi.SpanStatus {
	span.RetiredCopies = []string{"east"}
	return span
}

func (s *saga) show(spans ...adminapi.SpanStatus) {
	poll := s.status(0, 0)
	poll.Spans, poll.Streams = spans, nil
}

// A straggle is a failover with no reply that drops a write from A. East is
// still C's home after that, and west takes C over only later.
type straggle struct {
	before      uint64 // C's epoch when the failover was asked for. At east it is 2.
	phase       string // C's, once A has been promoted.
	kept        int    // Of C's two entries.
	retiredCopy bool   // Whether C's move left one.
}

func (g straggle) tell(s *saga) {
	s.show(spanOf(listC, "", g.before, "serving"))
	s.append(listA)
	s.Failovers = append(s.Failovers, Failover{Request: adminapi.FailoverRequest{Cell: "east", MaxLoss: time.Minute}, Sent: s.now, Outcome: Unknown})
	s.move(1, 1)
	s.home = "east"
	s.append(listC)
	s.append(listC)
	s.show(spanOf(listA, "west", 2, "serving"), spanOf(listC, "east", 2, g.phase))
	s.held[listC] = s.held[listC][:g.kept]
	moved := spanOf(listC, "west", 3, "serving")
	if g.retiredCopy {
		moved.RetiredCopies = []string{"east"}
	}
	s.show(moved)
	s.home, s.epoch = "west", 3
	s.readBackList(listC)
	s.epoch = 2
}

var sagas = map[string]struct {
	tell  func(*saga)
	fails []Check
}{
	"a failover that keeps its word": {tell: honestFailover},
	"an early retry that reports the loss": {tell: func(s *saga) {
		s.retryFailoverEarly(2*time.Second, time.Minute)
	}},
	"an early retry that reports no loss": {func(s *saga) {
		s.retryFailoverEarly(2*time.Second, 0)
	}, []Check{LossUnderstated}},
	"an early retry that reports too late a cut-off": {func(s *saga) {
		s.retryFailoverEarly(time.Hour, time.Minute)
	}, []Check{CutOffBroken}},
	"an early retry that reports more loss than any request allowed": {func(s *saga) {
		s.retryFailoverEarly(2*time.Second, time.Hour)
	}, []Check{LossUnderstated}},
	"an early retry that reports an unknown loss": {func(s *saga) {
		s.retryFailoverEarly(2*time.Second, time.Minute)
		s.Failovers[1].Reply.Streams[0].Loss = nil // The reply's record shares the stream.
	}, []Check{LossUnderstated}},
	"an early retry that reports an unknown loss, which the first request accepted": {tell: func(s *saga) {
		s.retryFailoverEarly(2*time.Second, time.Minute)
		s.Failovers[0].Request.AcceptUnknown = true
		s.Failovers[1].Reply.Streams[0].Loss = nil
	}},
	"an early retry that reports no loss, and has no record": {func(s *saga) {
		s.retryFailoverEarly(2*time.Second, 0)
		s.Failovers[1].Reply.Records = nil
	}, []Check{LossUnderstated}},
	"an early retry with two records, neither of which reports the loss": {func(s *saga) {
		s.retryFailoverEarly(2*time.Second, 0)
		s.addRecordToRetry(2*time.Second, 0)
	}, []Check{LossUnderstated}},
	"an early retry with two records, both with too late a cut-off": {func(s *saga) {
		s.retryFailoverEarly(time.Hour, time.Minute)
		s.addRecordToRetry(time.Hour, time.Minute)
	}, []Check{CutOffBroken}},
	"an early retry with two records, one of which reports the loss": {tell: func(s *saga) {
		s.retryFailoverEarly(time.Hour, 0)
		s.addRecordToRetry(2*time.Second, time.Minute)
	}},

	"a retry that reports the loss": {tell: func(s *saga) { s.retryFailover(2*time.Second, time.Minute) }},
	"a retry that allows more loss than the request which made the promotion": {func(s *saga) {
		s.retryFailover(2*time.Second, time.Hour)
		s.Failovers[1].Request.MaxLoss = time.Hour
	}, []Check{LossUnderstated}},
	"a retry that accepts an unknown loss, which the request that made the promotion did not": {func(s *saga) {
		s.retryFailover(2*time.Second, time.Minute)
		s.Failovers[1].Request.AcceptUnknown = true
		s.Failovers[1].Reply.Streams[0].Loss = nil
	}, []Check{LossUnderstated}},
	"a retry that reports too short a loss": {func(s *saga) {
		s.retryFailover(2*time.Second, 0)
	}, []Check{LossUnderstated}},
	"a retry that reports too late a cut-off": {func(s *saga) {
		s.retryFailover(time.Hour, time.Minute)
	}, []Check{CutOffBroken}},
	"repeats that give different figures": {func(s *saga) {
		s.retryFailover(2*time.Second, time.Minute)
		s.repeatFailover(2*time.Second, time.Hour)
	}, []Check{ReportsDiffer}},
	"a reply whose total differs from its record": {func(s *saga) {
		f := s.dropTwo()
		f.Reply.Records = []adminapi.FailoverRecord{{ID: "1", Streams: f.Reply.Streams}}
		f.Reply.Streams = stream(time.Minute, 0, 2*time.Second)
	}, []Check{ReportsDiffer}},
	"an only reply that is a repeat": {tell: func(s *saga) { s.onlyReplyIsARepeat(2*time.Second, time.Minute) }},
	"an only reply that is a repeat, with too short a loss": {
		func(s *saga) { s.onlyReplyIsARepeat(2*time.Second, 0) }, []Check{LossUnderstated},
	},
	"an only reply that is a repeat, with more loss than was allowed": {
		func(s *saga) { s.onlyReplyIsARepeat(2*time.Second, time.Hour) }, []Check{LossUnderstated},
	},
	"an only reply that is a repeat, with too late a cut-off": {
		func(s *saga) { s.onlyReplyIsARepeat(time.Hour, time.Minute) }, []Check{CutOffBroken},
	},
	"a planned move": {tell: func(s *saga) { s.append(listA); s.move(2, 1) }},
	"an unknown lag": {tell: func(s *saga) { s.append(listA); s.remote(listA, 1, -1) }},
	"two failovers of one cell, the first with no reply": {tell: func(s *saga) {
		s.append(listA)
		s.Failovers = append(s.Failovers, Failover{Request: adminapi.FailoverRequest{Cell: "east", MaxLoss: time.Second}, Sent: s.now, Outcome: Unknown})
		s.held[listA] = s.held[listA][:1]
		promoted := s.read(listA, 1)
		promoted.Cell, promoted.Epoch = "west", 2
		s.append(listB)
		s.append(listB)
		s.failOver(1, 2)
	}},
	"somebody else's failover": {tell: func(s *saga) {
		s.SoleOperator = false
		s.append(listA)
		s.move(1, 1)
		s.status(0, 0).Spans[0].RetiredCopies = []string{"east"}
	}},
	"a spared span that is failed back to the same new home": {tell: straggle{before: 1, phase: "serving", kept: 2}.tell},
	"a spared span that somebody else fails over afterward": {tell: func(s *saga) {
		s.SoleOperator = false
		straggle{before: 1, phase: "serving", kept: 1, retiredCopy: true}.tell(s)
	}},

	"a newcomer that one request promotes later": {straggle{before: 1, phase: "serving", kept: 2, retiredCopy: true}.tell, []Check{NotAPrefix}},
	"a newcomer that loses a write in that way":  {straggle{before: 1, phase: "serving", kept: 1, retiredCopy: true}.tell, []Check{NotAPrefix}},
	"a span that no status shows to be a newcomer": {func(s *saga) {
		straggle{before: 2, phase: "serving", kept: 2}.tell(s)
		s.Polls = s.Polls[1:]
	}, []Check{NotAPrefix}},

	"a span that may be a late arrival loses a write as it is failed back": {func(s *saga) {
		straggle{before: 1, phase: "serving", kept: 1}.tell(s)
		s.Polls = s.Polls[1:]
		s.Calls[slices.IndexFunc(s.Calls, isOnListC)].Caller = "other" // So that the cut is whole.
	}, []Check{WriteLost}},
	"a late arrival that is promoted late, and whose retired copy is first shown two epochs on": {func(s *saga) {
		straggle{before: 1, phase: "serving", kept: 2}.tell(s)
		s.show(withRetiredCopy(spanOf(listC, "north", 4, "serving")))
	}, []Check{NotAPrefix}},
	"a late arrival that is promoted late, after an older retired copy was forgotten": {func(s *saga) {
		s.show(withRetiredCopy(spanOf(listC, "east", 2, "serving")))
		s.Polls[0].Returned = time.Hour // It does not show that the epoch is older than the failover.
		straggle{before: 1, phase: "serving", kept: 2, retiredCopy: true}.tell(s)
	}, []Check{NotAPrefix}},
	"a spared span that is failed back, returns, and is then failed over": {tell: func(s *saga) {
		straggle{before: 1, phase: "serving", kept: 2}.tell(s)
		s.show(spanOf(listC, "east", 4, "serving"))
		s.Failovers = append(s.Failovers, Failover{Request: s.Failovers[0].Request, Sent: s.now, Outcome: Unknown})
		s.show(withRetiredCopy(spanOf(listC, "north", 5, "serving")))
	}},

	"a spared span that loses a write as it is failed back":       {straggle{before: 1, phase: "serving", kept: 1}.tell, []Check{WriteLost}},
	"a fenced span that is promoted after the rest of its stream": {straggle{before: 1, phase: "fenced", kept: 2, retiredCopy: true}.tell, []Check{NotAPrefix}},
	"an old span with a young list that the fence misses":         {straggle{before: 2, phase: "serving", kept: 2, retiredCopy: true}.tell, []Check{NotAPrefix}},

	"a planned move that loses a write": {func(s *saga) { s.append(listA); s.move(1, 1) }, []Check{WriteLost}},
	"a loss in a span that the failover left behind": {func(s *saga) {
		s.append(listA)
		f, _ := s.failOver(1, 1)
		f.Reply.LeftBehind = []adminapi.SpanStatus{{Table: "t", First: "0", Last: "ffffffffffffffff", Epoch: 1}}
		later := s.status(time.Hour, 0)
		later.Spans, later.Streams = f.Reply.LeftBehind, nil
		later.Spans[0].Home = "east"
	}, []Check{WriteLost}},
	"a torn span that is falsely said to be left behind": {func(s *saga) {
		s.append(listA)
		s.append(listB)
		f, _ := s.failOver(1, 2)
		f.Reply.LeftBehind = []adminapi.SpanStatus{{Table: "t", First: "0", Last: "ffffffffffffffff", Epoch: 1}}
		s.status(time.Hour, 0).Spans[0].RetiredCopies = []string{"east"}
	}, []Check{NotAPrefix}},
	"a torn failover whose old home answers after its new home has opened": {func(s *saga) {
		s.append(listA)
		s.append(listB)
		s.failOver(1, 2)
		late := &s.Calls[len(s.Calls)-1]
		late.Cell, late.Epoch = "east", 1
	}, []Check{NotAPrefix}},
	"a failover that nobody asked for": {func(s *saga) {
		s.append(listA)
		s.move(1, 1)
		s.status(0, 0).Spans[0].RetiredCopies = []string{"east"}
	}, []Check{WriteLost}},
	"a refused failover that goes ahead": {func(s *saga) {
		s.append(listA)
		f, _ := s.failOver(1, 1)
		f.Outcome = Refused
	}, []Check{WriteLost}},
	"a stale home read": {func(s *saga) { s.append(listA); s.read(listA, 1) }, []Check{NotLinearizable}},
	"a read of a write that had not been sent": {func(s *saga) {
		s.append(listA)
		early := s.read(listA, 2)
		early.Sent, early.Returned = 3500*time.Millisecond, 3600*time.Millisecond
	}, []Check{NotLinearizable}},
	"two entries in one place": {func(s *saga) {
		s.append(listA)
		s.append(listA).Items[0].Value = "2"
	}, []Check{OrderForked}},
	"a retry that the new home applies again": {func(s *saga) {
		key := s.append(listA).Ops[1].Key
		s.failOver(2, 1)
		s.appendAs(listA, key)
	}, []Check{AppliedTwice, OrderForked, DroppedReturned}},
	"a refused append that is read back": {func(s *saga) { s.append(listA).Outcome = Refused }, []Check{RefusalApplied}},
	"an entry that nobody sent":          {func(s *saga) { s.append(listA).Ops[1].Value = "w" }, []Check{ValueInvented}},
	"an old home that goes on": {func(s *saga) {
		s.failOver(1, 1)
		old := s.read(listA, 1)
		old.Cell, old.Epoch = "east", 1
	}, []Check{NotFenced}},
	"two homes in one epoch":        {func(s *saga) { s.read(listA, 1).Cell = "west" }, []Check{NotFenced}},
	"a pinned call that wanders":    {func(s *saga) { s.read(listA, 1).InCell = "west" }, []Check{WrongCell}},
	"a home read from the standby":  {func(s *saga) { s.remote(listA, 1, 0).Remote = false }, []Check{WrongCell}},
	"a watermark beyond the answer": {func(s *saga) { s.append(listA); s.remote(listA, 1, time.Minute).Watermark = 9e6 }, []Check{NotAPrefix}},
	"a cut-off beyond a later read": {func(s *saga) {
		s.append(listA)
		s.status(time.Minute, 4*time.Second)
		s.remote(listA, 1, time.Minute)
	}, []Check{NotAPrefix}},
	"a replaced standby that is behind its former stream's cut-off": {tell: func(s *saga) {
		s.append(listA)
		s.statusAfterReplacement(4 * time.Second)
		s.remote(listA, 1, time.Minute)
	}},
	"a standby that is behind its stream's cut-off in the span that it still follows": {func(s *saga) {
		s.append(listB)
		s.statusAfterReplacement(4 * time.Second)
		s.remote(listB, 1, time.Minute)
	}, []Check{NotAPrefix}},
	"a status that hides a false cut-off by leaving out its spans": {func(s *saga) {
		s.append(listB)
		s.statusAfterReplacement(4 * time.Second).Spans = nil
		s.remote(listB, 1, time.Minute)
	}, []Check{Unverified}},
	"B without A": {func(s *saga) {
		s.append(listA)
		s.append(listB)
		s.remote(listB, 2, time.Minute)
		s.remote(listA, 1, time.Minute)
	}, []Check{NotAPrefix}},
	"B without A, behind another client's write": {func(s *saga) {
		s.append(listA)
		s.append(listB)
		s.append(listB).Caller = "other"
		s.remote(listB, 3, time.Minute)
		s.remote(listA, 1, time.Minute)
	}, []Check{NotAPrefix}},
	"another client's B without A, by unknown clocks": {tell: twoClients},
	"another client's B without A, by close clocks":   {func(s *saga) { s.Skew = time.Millisecond; twoClients(s) }, []Check{NotAPrefix}},
	"a new home with B and without A":                 {func(s *saga) { s.append(listA); s.append(listB); s.failOver(1, 2) }, []Check{NotAPrefix}},
	"a client whose second standby is behind": {func(s *saga) {
		s.remote(listA, 0, time.Minute).Cell = "north"
	}, []Check{WentBackward}},
	"a lag of zero on a dead link": {func(s *saga) { s.append(listA); s.remote(listA, 1, 0) }, []Check{LagUnderstated}},
	"a status that understates": {func(s *saga) {
		s.append(listA)
		s.status(0, 0)
		s.remote(listA, 1, time.Minute)
	}, []Check{LagUnderstated}},
	"an acknowledgment that understates": {func(s *saga) {
		s.append(listA)
		s.append(listA).Lag = 1
		s.remote(listA, 1, time.Minute)
	}, []Check{LagUnderstated}},
	"a loss outside the reported lag": {func(s *saga) { s.append(listA); s.status(0, 0); s.failOver(1, 1) }, []Check{LagUnderstated}},
	"more lag than the reader allows": {func(s *saga) { s.remote(listA, 1, time.Minute).MaxLag = time.Second }, []Check{LagLimitIgnored}},
	"more lag than the table allows": {func(s *saga) {
		s.LagLimit = time.Second / 2
		s.append(listA)
		s.append(listA)
		s.remote(listA, 1, time.Minute)
	}, []Check{LagLimitIgnored}},
	"a loss before the cut-off":    {func(s *saga) { s.failOver(1, 0) }, []Check{CutOffBroken}},
	"a loss of what was once read": {func(s *saga) { s.append(listA); s.remote(listA, 2, -1); s.failOver(1, 1) }, []Check{CutOffBroken}},
	"more loss than was stated": {func(s *saga) {
		s.append(listA)
		s.append(listA)
		f, _ := s.failOver(1, 1)
		f.Reply.Streams = stream(0, time.Second/2, 0)
	}, []Check{LossUnderstated}},
	"an unknown loss that was accepted": {func(s *saga) {
		s.append(listA)
		s.append(listA)
		f, _ := s.failOver(1, 1)
		f.Request.MaxLoss, f.Request.AcceptUnknown = time.Second/2, true
		f.Reply.Streams[0].Lag, f.Reply.Streams[0].Loss = nil, nil
	}, nil},
	"more loss than was allowed, at a standby that had started cold": {func(s *saga) {
		s.append(listA)
		s.append(listA)
		f, _ := s.failOver(1, 1)
		f.Request.MaxLoss, f.Request.AcceptUnknown, f.Reply.Streams[0].Loss = time.Second/2, true, nil
	}, []Check{LossUnderstated}},
	"an unknown loss that was not accepted": {func(s *saga) {
		f, _ := s.failOver(1, 1)
		f.Reply.Streams[0].Loss = nil
	}, []Check{LossUnderstated}},
	"more loss than was allowed, with no reply": {func(s *saga) {
		s.append(listA)
		s.append(listA)
		f, _ := s.failOver(1, 1)
		f.Request.MaxLoss, f.Outcome, f.Reply = time.Second/2, Unknown, adminapi.Failover{}
	}, []Check{LossUnderstated}},
	"a waiting write is dropped": {func(s *saga) { s.append(listA).WaitRemote = true; s.failOver(1, 1) }, []Check{WaitingWriteLost}},
	"the old home's tail comes back": {func(s *saga) {
		s.append(listA)
		_, dropped := s.failOver(1, 1)
		s.held[listA] = append(s.held[listA], dropped...)
	}, []Check{DroppedReturned}},
	"salvage leaves a write out": {func(s *saga) { s.append(listA); s.failOver(1, 1); s.salvage() }, []Check{SalvageWrong}},
	"salvage lists a kept write": {func(s *saga) { s.failOver(1, 1); s.salvage(s.held[listA]...) }, []Check{SalvageWrong}},
}

func TestEachCheckBetweenCellsCanFail(t *testing.T) {
	for name, c := range sagas {
		t.Run(name, func(t *testing.T) {
			s := newSaga()
			c.tell(s)
			s.readBack()
			found := s.Check().Findings
			found = slices.DeleteFunc(found, func(f Finding) bool { return f.Check == NoProgress })
			if len(found) != len(c.fails) || slices.ContainsFunc(c.fails, func(check Check) bool { return !found.Has(check) }) {
				t.Errorf("want %v, got\n%v", c.fails, found)
			}
		})
	}
}

// A failover with no reply may go on for ever, but it has set nothing back until an epoch ends.
func TestOtherKeysAreJudgedUnlessTheirEpochHasEnded(t *testing.T) {
	for epoch, judged := range map[uint64]bool{1: true, 2: false} {
		s := newSaga()
		s.Failovers = []Failover{{Request: adminapi.FailoverRequest{Cell: "east"}, Outcome: Unknown}}
		s.call([]Item{{Found: true, Version: 1}}, Op{Kind: Put, Key: "{k}", Value: "v"})
		s.call([]Item{{}}, Op{Kind: Get, Key: "{k}"}).Epoch = epoch
		s.readBack()
		if verdict := s.Check(); verdict.Findings.Has(NotLinearizable) != judged || (verdict.Counts.Writes == 1) != judged {
			t.Errorf("a write that is gone in epoch %d: %v\n%v", epoch, verdict.Counts, verdict.Findings)
		}
	}
}

func TestAListMustBeReadBackToItsEnd(t *testing.T) {
	s := newSaga()
	s.readBack()
	s.Calls[len(s.Calls)-1].More = true
	examples := s.Check().Findings[0].Examples
	if !slices.Contains(examples, listB+" was not read back") {
		t.Error(examples)
	}
}

func TestAFailoverIsSummedUpAndSaved(t *testing.T) {
	s := newSaga()
	honestFailover(s)
	s.readBack()
	path := filepath.Join(t.TempDir(), "record")
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil || !reflect.DeepEqual(loaded.Check(), s.Check()) {
		t.Fatalf("the record is judged otherwise once it is loaded: %v", err)
	}
	verdict := loaded.Check()
	if want := (CellCounts{Appends: 5, Waited: 1, RemoteReads: 2, Polls: 1, Moves: 2, Dropped: 2, Salvaged: 2}); verdict.Counts.Cells != want {
		t.Errorf("%+v", verdict.Counts.Cells)
	}
	if want := []Loss{{"east", "west", 2, 999 * time.Millisecond, time.Minute}}; !slices.Equal(verdict.Losses, want) {
		t.Error(verdict.Losses)
	}
	if want := (LagSample{7 * time.Second, time.Second, 999 * time.Millisecond}); !slices.Contains(verdict.Lags, want) {
		t.Error(verdict.Lags)
	}
}
