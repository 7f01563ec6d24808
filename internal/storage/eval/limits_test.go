package eval_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestRetryRecordsTakeBoundedSpace(t *testing.T) {
	t.Run("dated", func(t *testing.T) {
		expectBoundedRecords(t, time.Minute, 16, func(r *rig) kv.RequestID { return kv.RequestID{Born: r.now.Wall, Session: 1} })
	})
	t.Run("own", func(t *testing.T) {
		expectBoundedRecords(t, time.Hour, 22, func(r *rig) kv.RequestID { return kv.ParseRequestID(fmt.Sprint("request ", r.now.Wall)) })
	})
}

// expectBoundedRecords makes one request in each interval.
func expectBoundedRecords(t *testing.T, interval time.Duration, most int, newID func(*rig) kv.RequestID) {
	r := newRig(t)
	defer r.close()
	var sizes []int
	for i := range 120 {
		cmd := command(put("k", "v"))
		cmd.ID = newID(r)
		r.run(cmd)
		r.catchUp()
		if r.wait(interval); i%7 == 0 {
			r.run(command(put("k", "v")))
			r.catchUp()
			r.elect()
		}
		sizes = append(sizes, r.storedBytes())
	}
	perRecord := sizes[1] - sizes[0]
	for i, size := range sizes {
		if size > sizes[0]+most*perRecord {
			t.Fatalf("after %d requests the range holds about %d records", i, size/perRecord)
		}
	}
}

// The leader's shortcut for new IDs starts again when it has seen too many sessions.
func TestRetriesAreFoundAmongManySessions(t *testing.T) {
	r := newRig(t)
	defer r.close()
	commands := make([]kv.Command, 17_000)
	for i := range commands {
		commands[i] = kv.Command{ID: kv.RequestID{Born: start, Session: uint64(i), Seq: 1}, Ops: []kv.Op{{Kind: kv.Add, Key: []byte("n"), By: 1}}}
	}
	r.run(commands...)
	if results, effects := r.run(commands...); effects != nil || !results[0].Duplicate {
		t.Fatal("a retry ran again")
	}
}

func TestLargeValuesEndAPageAndFailATransaction(t *testing.T) {
	r := newRig(t)
	defer r.close()
	large := strings.Repeat("x", kv.MaxCommandSize*2/5)
	r.run(command(put("{t}a", large)), command(put("{t}b", large)), command(put("{t}c", large)))
	results, effects := r.run(
		command(kv.Op{Kind: kv.Scan, Key: []byte("{t}"), Limit: 10}),
		command(put("{t}d", "v"), get("{t}a"), get("{t}b"), get("{t}c")),
	)
	if page := results[0]; len(page.Items) != 2 || !page.More {
		t.Errorf("the page has %d keys, and More is %v", len(page.Items), page.More)
	}
	if results[1].Code != kv.BadRequest || effects != nil {
		t.Errorf("reading too much gave %v, and %s", results[1].Code, describeEffects(effects))
	}
}

// A key that is written behind the sweep must not be missed by the next one.
func TestSweepGoesAPageAtATime(t *testing.T) {
	r := newRig(t)
	defer r.close()
	expiring := func(key string) kv.Command {
		op := put(key, "v")
		op.TTL = time.Second
		return command(op)
	}
	for i := range 1000 {
		r.run(expiring(fmt.Sprint("{t}k", i)))
	}
	r.catchUp()
	r.wait(2 * time.Second)
	_, first := r.sweep()
	if len(first.Changes) == 0 || len(first.Changes) > 500 {
		t.Fatalf("the first page deleted %d of 1000 keys", len(first.Changes))
	}
	r.run(expiring("{t}a"))
	for _, want := range []string{"[{t}a]", "[]"} {
		for due := true; due; due, _ = r.sweep() {
			r.catchUp()
		}
		if left := fmt.Sprint(r.expiring()); left != want {
			t.Fatalf("the sweep left %s, not %s", left, want)
		}
		r.wait(time.Minute)
	}
}

// Each write takes a microsecond of the range's clock. Those must not add up.
func TestWritesDoNotSpeedUpTheClock(t *testing.T) {
	r := newRig(t)
	defer r.close()
	lease := put("lease", "v")
	lease.TTL = 110 * time.Millisecond
	r.run(command(lease))
	for range 100 { // 200,000 writes a second.
		r.wait(time.Millisecond)
		r.run(slices.Repeat([]kv.Command{command(put("hot", "v"))}, 200)...)
	}
	r.wait(time.Millisecond)
	results, _ := r.run(command(get("lease")), command(put("hot", "v")))
	if !results[0].Items[0].Found {
		t.Errorf("a ttl of %v ended within %v", lease.TTL, r.now.Mono)
	}
	if version := results[1].Items[0].Version; version != r.now.Wall+1 {
		t.Errorf("a write at %v has the version %v", r.now.Mono, since(version))
	}
}

func TestScanStepsOverOnlySoManyExpiredKeys(t *testing.T) {
	r := newRig(t)
	defer r.close()
	var commands []kv.Command
	for i := range 5000 {
		op := put(fmt.Sprintf("{t}a%04d", i), "v")
		op.TTL = time.Second
		commands = append(commands, command(op))
	}
	r.run(append(commands, command(put("{t}z", "v")))...)
	r.catchUp()
	r.wait(time.Minute)
	var ends []string
	for scan, more := (kv.Op{Kind: kv.Scan, Key: []byte("{t}"), Limit: 10}), true; more; {
		results, _ := r.run(command(scan))
		last := results[0].Items[0]
		scan.After, more, ends = last.Key, results[0].More, append(ends, fmt.Sprintf("%s %v", last.Key, last.Found))
	}
	if want := []string{"{t}a2047 false", "{t}a4095 false", "{t}z true"}; !slices.Equal(ends, want) {
		t.Errorf("the pages end at %q, want %q", ends, want)
	}
}
