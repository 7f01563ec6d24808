package fleetcheck

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	east = fleet.Copy{Cell: "east", Table: 1}
	west = fleet.Copy{Cell: "west", Table: 2}
)

// A tale is a made-up history of one span, with one event each second. Write n
// has version and clock 10n+10.
type tale struct {
	*Chronicle
	span  fleet.Span
	a, b  *List
	now   time.Duration
	first error
}

func newTale() *tale {
	t := &tale{Chronicle: New()}
	t.a, t.b = t.NewList("t"), t.NewList("t")
	t.span = fleet.Span{ID: 1, Table: "t", Last: keyspace.Whole(0).Last, Epoch: 1, Home: east, Standby: &fleet.Follower{Copy: west, Stream: 1}}
	t.revise(fleet.Serving)
	return t
}

func (t *tale) revise(phase fleet.Phase) {
	t.span.Revision, t.span.Phase = t.span.Revision+1, phase
	t.Learn(&fleet.Map{Spans: []fleet.Span{t.span}})
}

func (t *tale) note(err error) {
	if t.first == nil {
		t.first = err
	}
}

func (t *tale) answer(at Attempt, result kv.Result) {
	t.now += time.Second
	if at.Arrived, result.Epoch = t.now, 1; at.Copy == west && !at.Remote {
		result.Epoch = 2
	}
	t.Arrive(at)
	t.note(t.Answer(at, t.now, &result))
}

func versionOf(w *Write) kv.Version { return kv.Version(10*w.number + 10) }

func (t *tale) write(l *List, in fleet.Copy, count int) *Write {
	w := t.NewWrite(l, 1, false)
	t.answer(Attempt{List: l, Write: w, Copy: in}, kv.Result{Items: []kv.Item{{Value: fmt.Append(nil, count)}, {Version: versionOf(w)}}, Clock: versionOf(w)})
	w.heard = w.runs[0]
	return w
}

func rowsOf(writes []*Write) []kv.Item {
	rows := map[string]kv.Item{}
	for _, w := range writes {
		for _, op := range w.Ops(0) {
			if op.Kind == kv.Add {
				op.Value = []byte(strconv.Itoa(len(writes)))
			}
			rows[string(op.Key)] = kv.Item{Found: true, Key: op.Key, Value: op.Value, Version: versionOf(w)}
			if op.TTL != 0 {
				delete(rows, string(op.Key)) // The first few writes have ttls that pass before the next event.
			}
		}
	}
	var items []kv.Item
	for _, row := range rows {
		items = append(items, row)
	}
	return items
}

func (t *tale) read(l *List, in fleet.Copy, writes ...*Write) {
	t.answer(Attempt{List: l, Copy: in}, kv.Result{Items: rowsOf(writes)})
}

func (t *tale) readRemote(l *List, lag time.Duration, writes ...*Write) {
	t.answer(Attempt{List: l, Copy: west, Remote: true}, kv.Result{Items: rowsOf(writes), Lag: lag})
}

func (t *tale) failOver(cut, cutOff kv.Timestamp, loss adminapi.Millis, salvaged ...*Write) {
	t.Requested(adminapi.FailoverRequest{Cell: east.Cell, MaxLoss: time.Hour})
	t.revise(fleet.Fenced)
	streams := []adminapi.StreamStatus{{Standby: west.Cell, Loss: &loss, CutOff: time.UnixMicro(int64(cutOff))}}
	t.Stated(adminapi.Failover{Records: []adminapi.FailoverRecord{{ID: "0000000000000001", Streams: streams}}})
	t.span.RetiredCopies = []fleet.RetiredCopy{
		{Copy: east, Epoch: 1, NewHome: *t.span.Standby, Failover: 1, Cut: cut, CutKnown: true},
	}
	t.span.Epoch, t.span.Home, t.span.Standby = 2, west, nil
	t.revise(fleet.Serving)
	for _, w := range salvaged {
		t.Salvaged(east.Cell, fleet.SalvagePage{Writes: []fleet.DroppedWrite{{Value: w.Ops(0)[1].Value, Version: versionOf(w)}}})
	}
}

// end reads both lists back from the new home.
func (t *tale) end(kept ...*Write) {
	for _, l := range t.Lists {
		t.read(l, west, slices.DeleteFunc(slices.Clone(kept), func(w *Write) bool { return w.List != l })...)
	}
}

func TestVerdicts(t *testing.T) {
	// Each tale begins with the writes x to a, y to b and z to a.
	for want, tell := range map[string]func(t *tale, x, y, z *Write){
		"": func(t *tale, x, y, z *Write) {
			t.readRemote(t.a, 2*time.Second, x)
			t.failOver(10, 10, 1000, y, z)
			t.end(x)
		},
		"two orders":          func(t *tale, x, y, z *Write) { t.write(t.a, east, 2); t.read(t.a, east, x, z); t.read(t.b, east, y) },
		"a stale answer":      func(t *tale, x, y, z *Write) { t.read(t.a, east, x); t.read(t.a, east, x, z); t.read(t.b, east, y) },
		"said 1ms, and lacks": func(t *tale, x, y, z *Write) { t.readRemote(t.a, time.Millisecond, x) },
		"reported 1s":         func(t *tale, x, y, z *Write) { t.note(t.Reported(west.Cell, report(time.Second, 0), t.now)) },
		"went backward": func(t *tale, x, y, z *Write) {
			t.readRemote(t.a, time.Hour, x)
			t.readRemote(t.a, time.Hour)
			t.lose(x, y, z)
		},
		"lacked the earlier": func(t *tale, x, y, z *Write) {
			t.readRemote(t.b, time.Hour, y)
			t.readRemote(t.a, time.Hour)
			t.lose(x, y, z)
		},
		"two homes":              func(t *tale, x, y, z *Write) { t.lose(x, y, z); t.write(t.b, east, 2) },
		"came back":              func(t *tale, x, y, z *Write) { t.failOver(10, 10, 1000); t.end(x); t.end(x, y, z) },
		"does not list it":       func(t *tale, x, y, z *Write) { t.failOver(10, 10, 1000, y); t.end(x) },
		"listed as dropped":      func(t *tale, x, y, z *Write) { t.failOver(30, 30, 0, z); t.end(x, y, z) },
		"within the cut":         func(t *tale, x, y, z *Write) { t.failOver(20, 10, 1000, y, z); t.end(x) },
		"within the stated":      func(t *tale, x, y, z *Write) { t.failOver(10, 20, 1000, y, z); t.end(x) },
		"loss understated":       func(t *tale, x, y, z *Write) { t.failOver(10, 10, 999, y, z); t.end(x) },
		"and kept the later":     func(t *tale, x, y, z *Write) { t.failOver(10, 10, 1000, y); t.end(x, z) },
		"waited for":             func(t *tale, x, y, z *Write) { z.WaitRemote = true; t.lose(x, y, z) },
		"the new home had shown": func(t *tale, x, y, z *Write) { t.readRemote(t.b, time.Hour, y); t.lose(x, y, z) },
		"reported a watermark":   func(t *tale, x, y, z *Write) { t.Reported(west.Cell, report(time.Hour, 20), t.now); t.lose(x, y, z) },
		"no failover ended the": func(t *tale, x, y, z *Write) {
			t.span.Epoch, t.span.Home = 2, west
			t.revise(fleet.Serving)
			t.end(x, y)
		},
	} {
		tale := newTale()
		tell(tale, tale.write(tale.a, east, 1), tale.write(tale.b, east, 1), tale.write(tale.a, east, 2))
		_, err := tale.Check()
		if tale.note(err); (tale.first == nil) != (want == "") || !strings.Contains(fmt.Sprint(tale.first), want) {
			t.Errorf("got %v, want %q", tale.first, want)
		}
	}
}

// The run of lost writes begins at 2 s. The last write is answered at 10 s, and its retry may have been at 3 s.
func TestALateAnswerLengthensALossUnlessItWasFrozenAndARetryWasAnswered(t *testing.T) {
	for name, c := range map[string]struct {
		frozen, retried bool
		stated          adminapi.Millis
		passes          bool
	}{
		"frozen and retried":          {frozen: true, retried: true, stated: 1000, passes: true},
		"the retry was too late, too": {frozen: true, retried: true, stated: 999},
		"not frozen":                  {retried: true, stated: 7999},
		"not retried":                 {frozen: true, stated: 7999},
	} {
		tale := newTale()
		x, y := tale.write(tale.a, east, 1), tale.write(tale.b, east, 1)
		z := tale.NewWrite(tale.a, 1, false)
		attempt := Attempt{List: tale.a, Write: z, Copy: east, Arrived: tale.now, Frozen: c.frozen}
		result := kv.Result{Items: []kv.Item{{Value: []byte("2")}, {Version: versionOf(z)}}, Clock: versionOf(z), Epoch: 1}
		tale.Arrive(attempt)
		if c.retried {
			repeated := result
			repeated.Duplicate = true
			tale.answer(Attempt{List: tale.a, Write: z, Copy: east}, repeated)
		}
		tale.now = 10 * time.Second
		tale.note(tale.Answer(attempt, tale.now, &result))
		tale.failOver(10, 10, c.stated, y, z)
		tale.end(x)
		_, err := tale.Check()
		tale.note(err)
		if got := tale.first; (got == nil) != c.passes || got != nil && !strings.Contains(got.Error(), "loss understated") {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// lose ends a tale with a proper failover that keeps only x.
func (t *tale) lose(x, y, z *Write) {
	t.failOver(10, 10, 1000, y, z)
	t.end(x)
}

func report(lag time.Duration, watermark kv.Timestamp) fleet.StreamReport {
	return fleet.StreamReport{Lag: lag, Watermark: watermark, Members: []fleet.MemberReport{{Span: 1, Epoch: 1, Copy: west.Table, Ready: true}}}
}
