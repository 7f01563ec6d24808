package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

type transcript []string

func (c *transcript) Answer(_ uint64, result *kv.Result) {
	line := result.Code.String()
	for _, item := range result.Items {
		line += " " + string(item.Value)
	}
	*c = append(*c, line)
}

func TestTheFenceIsCheckedAsAWriteRuns(t *testing.T) {
	r, answers, code := newRig(t), new(transcript), kv.OK
	leader := r.start(2, 1)
	add := func(id string, fence func() kv.Code) {
		cmd := kv.Command{Table: 2, ID: kv.ParseRequestID(id), Ops: []kv.Op{{Kind: kv.Add, Key: []byte("n"), By: 1}}}
		leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers, Fence: fence})
	}
	fence := func() kv.Code { return code }
	add("first", fence)
	r.settle()

	add("queued", fence) // While it still had a permit.
	code = kv.Superseded
	add("first", fence) // It took effect, and must not be told otherwise.
	add("", fence)
	add("queued", nil) // A refusal leaves no record.
	r.settle()
	if want := []string{"ok 1", "lease_superseded", "ok 1", "lease_superseded", "ok 2"}; !slices.Equal(*answers, want) {
		t.Errorf("got %q, want %q", *answers, want)
	}
}

// A task's write waits for a round trip before it is queued, and a Redis pipeline counts on the order within a tag.
func TestATasksReadDoesNotOvertakeItsWrite(t *testing.T) {
	r, answers := newRig(t), new(transcript)
	leader := r.start(2, 1)
	submit := func(op kv.Op, fence func() kv.Code) {
		cmd := kv.Command{Table: 2, Ops: []kv.Op{op}}
		leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers, Fence: fence})
	}
	submit(kv.Op{Kind: kv.Add, Key: []byte("n"), By: 7}, func() kv.Code { return kv.OK })
	submit(kv.Op{Kind: kv.Get, Key: []byte("n")}, nil)
	r.settle()
	if want := []string{"ok 7", "ok 7"}; !slices.Equal(*answers, want) {
		t.Errorf("got %q, want %q", *answers, want)
	}
}

func TestAWriteWithATTLWaitsForTheCellTimeAndHoldsUpOnlyItsTag(t *testing.T) {
	r, answers := newRig(t), new(transcript)
	leader := r.start(2, 1)
	submit := func(op kv.Op) {
		cmd := kv.Command{Table: 2, Ops: []kv.Op{op}}
		leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers})
	}
	r.timeIsBehind = true
	submit(kv.Op{Kind: kv.Add, Key: []byte("{cart}a"), By: 7, TTL: 5 * time.Second})
	submit(kv.Op{Kind: kv.Add, Key: []byte("{cart}a"), By: 1})
	submit(kv.Op{Kind: kv.Add, Key: []byte("{other}"), By: 100})
	r.settle()
	if want := []string{"ok 100"}; !slices.Equal(*answers, want) {
		t.Fatalf("while the time is behind, got %q, want %q", *answers, want)
	}

	r.timeIsBehind = false
	r.wall = r.wall.Add(time.Minute)
	r.settle()
	submit(kv.Op{Kind: kv.Get, Key: []byte("{cart}a")})
	r.settle()
	if want := []string{"ok 100", "ok 7", "ok 8", "ok 8"}; !slices.Equal(*answers, want) {
		t.Errorf("got %q, want %q", *answers, want)
	}
}

// The wait for the cell time comes before the queue, so it needs bounds of its own.
func TestWritesThatWaitForTheCellTimeAreBoundedInMemoryAndTime(t *testing.T) {
	const requests = 100
	r, answers := newRig(t), new(transcript)
	leader := r.start(2, 1)
	submit := func(op kv.Op, timeout time.Duration) {
		cmd := kv.Command{Table: 2, Timeout: timeout, Ops: []kv.Op{op}}
		leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers})
	}
	wantAll := func(when string, code kv.Code) {
		t.Helper()
		if len(*answers) == 0 || slices.ContainsFunc(*answers, func(line string) bool { return line != code.String() }) {
			t.Fatalf("%s, got %q, want only %v", when, *answers, code)
		}
		*answers = nil
	}
	add := kv.Op{Kind: kv.Add, Key: []byte("n"), By: 1, TTL: time.Hour}

	r.timeIsBehind = true
	r.env.Requests.Limit = 8 << 10
	for range requests {
		submit(add, 0)
	}
	r.settle()
	wantAll("beyond the limit on memory", kv.Overloaded)
	r.now += 2 * time.Second
	r.settle()
	wantAll("after 2 s", kv.NoQuorum)

	submit(add, 100*time.Millisecond)
	r.settle()
	r.now += 200 * time.Millisecond
	r.timeIsBehind = false
	r.settle()
	wantAll("after its timeout", kv.Overloaded)

	submit(add, 0)
	r.settle()
	if want := []string{"ok 1"}; !slices.Equal(*answers, want) || r.env.Requests.Used() != 0 {
		t.Errorf("got %q with %d bytes still held, want %q with none", *answers, r.env.Requests.Used(), want)
	}
}
