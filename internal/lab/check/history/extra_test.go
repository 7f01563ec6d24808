package history

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// after moves the story's last call so many seconds on.
func after(seconds float64, c *Call) *Call {
	shift := time.Duration(seconds * float64(time.Second))
	c.Sent += shift
	c.Returned += shift
	return c
}

func (s *story) putFor(ttl time.Duration, key, value string, version int64) *Call {
	call := s.put(key, value, version)
	call.Ops[0].TTL = ttl
	return call
}

// expire finds the key with a version, and gives it a ttl, or with zero, none.
func (s *story) expire(ttl time.Duration, key string, version int64) *Call {
	return s.call(OK, []Item{{Found: true, Version: version}}, Op{Kind: Expire, Key: key, TTL: ttl})
}

// viaRedis takes from a call what the Redis listener would not show.
func viaRedis(c *Call) *Call {
	c.Via = Redis
	for i := range c.Items {
		c.Items[i].Version = noVersion
	}
	return c
}

// backUp adds a backup that runs from after the last call until before the next.
func (s *story) backUp(cut int64, rows ...BackupRow) *Backup {
	at := time.Duration(10*len(s.Calls) + 6)
	s.Backups = append(s.Backups, Backup{Sent: at, Returned: at + 3, Cut: cut, Rows: rows})
	return &s.Backups[len(s.Backups)-1]
}

func backedUp(key, value string, version int64) BackupRow {
	return BackupRow{Key: key, Value: value, Version: version}
}

const second = time.Second

// stepClock notes that at some second the wall clock stepped, to be so many seconds ahead of the monotonic clock.
func (s *story) stepClock(at, offset float64) {
	when := time.Duration(at * float64(second))
	shift := ClockShift{After: when, Before: when + time.Millisecond, Offset: time.Duration(offset * float64(second))}
	s.ClockShifts = append(s.ClockShifts, shift)
}

// driftClock makes the wall clock gain 1% for 100 s.
func (s *story) driftClock() {
	for at := 1.0; at <= 100; at++ {
		s.stepClock(at, at/100)
	}
}

// Each story lists every check that it must fail, apart from NoProgress.
var extraStories = map[string]struct {
	tell  func(*story)
	fails []Check
}{
	"a key expires on time": {tell: func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		after(2.9, s.get("k", "a", 1))
		after(3.1, s.get("k", "", 0))
	}},
	"a key expires early": {func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		after(2.4, s.get("k", "", 0))
	}, []Check{ExpiredEarly, NotLinearizable}},
	"the wall clock steps past a ttl": {tell: func(s *story) {
		s.putFor(20*second, "k", "a", 1)
		s.stepClock(1, 33)
		after(1.2, s.get("k", "a", 1)) // The nodes have yet to follow.
		after(1.5, s.get("k", "", 0))
	}},
	"a key expires early, before the wall clock steps": {func(s *story) {
		s.putFor(20*second, "k", "a", 1)
		after(0.9, s.get("k", "", 0))
		s.stepClock(1, 33)
	}, []Check{ExpiredEarly, NotLinearizable}},
	"a key expires earlier than a step explains": {func(s *story) {
		s.putFor(20*second, "k", "a", 1)
		s.stepClock(1, 10)
		after(9.4, s.get("k", "", 0))
	}, []Check{ExpiredEarly, NotLinearizable}},
	"a key that was set after a step expires early": {func(s *story) {
		s.stepClock(1, 33)
		after(7, s.putFor(3*second, "k", "a", 1))
		after(9.4, s.get("k", "", 0))
	}, []Check{ExpiredEarly, NotLinearizable}},
	"a key that was set before the nodes followed a step expires with it": {tell: func(s *story) {
		s.stepClock(1, 33)
		after(1.1, s.putFor(20*second, "k", "a", 1))
		after(1.5, s.get("k", "", 0))
	}},
	"a key outlives a ttl that the wall clock stepped past": {func(s *story) {
		s.putFor(20*second, "k", "a", 1)
		s.stepClock(1, 33)
		after(7, s.get("k", "a", 1))
	}, []Check{NotLinearizable, OutlivedTTL}},
	"the wall clock steps back, and a range's time keeps its pace or waits": {tell: func(s *story) {
		s.putFor(9*second, "k", "a", 1)
		s.putFor(9*second, "waits", "b", 2)
		s.stepClock(1, -10)
		after(9.1, s.get("k", "", 0))
		after(18.9, s.get("waits", "b", 2))
	}},
	"a key outlives its ttl by more than a step back explains": {func(s *story) {
		s.putFor(9*second, "k", "a", 1)
		s.stepClock(1, -10)
		after(19.6, s.get("k", "a", 1))
	}, []Check{NotLinearizable, OutlivedTTL}},
	"the wall clock gains, and a key expires by it": {tell: func(s *story) {
		s.putFor(100*second, "k", "a", 1)
		s.driftClock()
		after(99.1, s.get("k", "", 0))
	}},
	"the wall clock gains, and a key expires early by it": {func(s *story) {
		s.driftClock()
		after(90, s.putFor(3*second, "k", "a", 1))
		after(92.4, s.get("k", "", 0))
	}, []Check{ExpiredEarly, NotLinearizable}},
	"a slow read does not excuse an early expiry": {func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		s.get("k", "", 0).Returned = 4 * second
		after(1, s.get("k", "", 0))
	}, []Check{ExpiredEarly, NotLinearizable}},
	"a key outlives its ttl": {func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		after(3.6, s.get("k", "a", 1))
	}, []Check{NotLinearizable, OutlivedTTL}},
	"a key comes back after it has expired": {func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		after(2.9, s.get("k", "", 0))
		after(3.1, s.get("k", "a", 1))
	}, []Check{ExpiredKeyReturned, NotLinearizable}},
	"a put removes a ttl, and the key vanishes anyway": {func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		s.put("k", "b", 2)
		after(3.1, s.get("k", "", 0))
	}, []Check{NotLinearizable, WriteLost}},
	"an expire removes a ttl, and the key stays": {tell: func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		s.expire(0, "k", 1)
		after(9, s.get("k", "a", 2))
	}},
	"an expire removes a ttl, and the key vanishes anyway": {func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		s.expire(0, "k", 1)
		after(9, s.get("k", "", 0))
	}, []Check{NotLinearizable, WriteLost}},
	"a ttl is made longer, and the old one is used": {func(s *story) {
		s.putFor(3*second, "k", "a", 1)
		s.expire(time.Hour, "k", 1)
		after(9, s.get("k", "", 0))
	}, []Check{ExpiredEarly, NotLinearizable}},
	"an add drops the ttl that it must keep": {func(s *story) {
		s.add("n", 1, "1", 1).Ops[0].TTL = second
		s.add("n", 1, "2", 2)
		after(9, s.get("n", "2", 2))
	}, []Check{NotLinearizable, OutlivedTTL}},
	"an add starts again from an expired counter": {tell: func(s *story) {
		s.add("n", 1, "1", 1).Ops[0].TTL = second
		after(2, s.add("n", 1, "1", 2))
		after(9, s.get("n", "1", 2))
	}},
	"an unknown put with a ttl lands late": {tell: func(s *story) {
		s.unanswered(Unknown, "k", "a").Ops[0].TTL = second
		after(9, s.get("k", "a", 1))
	}},

	"a write through Redis is read with its version": {tell: func(s *story) {
		s.put("k", "a", 1)
		viaRedis(s.put("k", "b", 0))
		viaRedis(s.get("k", "b", 0))
		s.get("k", "b", 2)
	}},
	"a write through Redis keeps the old version": {func(s *story) {
		s.put("k", "a", 1)
		viaRedis(s.put("k", "b", 0))
		s.get("k", "b", 1)
	}, []Check{NotLinearizable, VersionFell}},
	"a stale read through Redis": {func(s *story) {
		s.put("k", "a", 1)
		s.put("k", "b", 2)
		viaRedis(s.get("k", "a", 0))
	}, []Check{NotLinearizable}},
	"a write through Redis is lost": {func(s *story) {
		viaRedis(s.put("k", "a", 0))
		s.get("k", "", 0)
	}, []Check{NotLinearizable, WriteLost}},
	"a write that Redis refused appears": {func(s *story) {
		viaRedis(s.unanswered(Refused, "k", "a"))
		s.get("k", "a", 1)
	}, []Check{NotLinearizable, RefusalApplied}},
	"an unknown increment through Redis is applied twice": {func(s *story) {
		viaRedis(s.call(Unknown, nil, Op{Kind: Add, Key: "n", By: 1}))
		s.get("n", "2", 1)
	}, []Check{NotLinearizable}},
	"PERSIST denies that there was a ttl": {func(s *story) {
		s.putFor(time.Hour, "k", "a", 1)
		viaRedis(s.expire(0, "k", 0)).Items[0].Found = false
	}, []Check{ExpiredEarly, NotLinearizable}},
	"a decrement is repeated through Redis": {tell: func(s *story) {
		s.add("n", 5, "5", 1)
		s.add("n", -1, "4", 2)
		viaRedis(s.add("n", -1, "4", 0)).Request = 20
	}},
	"a decrement that is repeated through Redis is applied again": {func(s *story) {
		s.add("n", 5, "5", 1)
		s.add("n", -1, "4", 2)
		viaRedis(s.add("n", -1, "3", 0)).Request = 20
	}, []Check{RetryDiffered}},

	"a request over a limit is rejected": {tell: func(s *story) {
		s.unanswered(Invalid, "k", "a").Size = OverLimit
		s.get("k", "", 0)
	}},
	"a request over a limit is served": {func(s *story) { s.put("k", "a", 1).Size = OverLimit }, []Check{LimitIgnored}},
	"a request at a limit is rejected": {func(s *story) {
		s.unanswered(Invalid, "k", "a").Size = AtLimit
	}, []Check{RequestRejected}},
	"a request over a limit is rejected, and applied": {func(s *story) {
		s.unanswered(Invalid, "k", "a").Size = OverLimit
		s.get("k", "a", 1)
	}, []Check{NotLinearizable, RefusalApplied}},
	"a request over a limit gets no answer, and is applied": {func(s *story) {
		s.unanswered(Unknown, "k", "a").Size = OverLimit
		s.get("k", "a", 1)
	}, []Check{NotLinearizable, RefusalApplied}},
	"a page of large values ends early": {tell: func(s *story) { s.scanOfTwoValues(client.MaxValueSize) }},
	"a page ends early for no reason":   {func(s *story) { s.scanOfTwoValues(1000) }, []Check{NotLinearizable}},

	"a backup is right": {tell: func(s *story) {
		s.put("{t}a", "x", 1)
		s.backUp(1, backedUp("{t}a", "x", 1)).Returned = 100
		s.put("{t}a", "y", 2)
	}},
	"a backup lacks an acknowledged write": {func(s *story) {
		s.put("{t}a", "x", 1)
		s.put("{t}a", "y", 2)
		s.backUp(1, backedUp("{t}a", "x", 1))
	}, []Check{BackupWrong}},
	"a backup has a deleted key": {func(s *story) {
		s.put("{t}a", "x", 1)
		s.call(OK, []Item{{Found: true}}, Op{Kind: Delete, Key: "{t}a"})
		s.backUp(5, backedUp("{t}a", "x", 1))
	}, []Check{BackupWrong}},
	"a backup has half of a transaction": {func(s *story) {
		s.call(Unknown, nil, Op{Kind: Put, Key: "{t}a", Value: "x"}, Op{Kind: Put, Key: "{t}b", Value: "x"})
		s.backUp(5, backedUp("{t}a", "x", 1))
	}, []Check{BackupWrong}},
	"a backup has a key that nobody wrote": {func(s *story) {
		s.backUp(5, backedUp("{t}a", "x", 1))
	}, []Check{BackupWrong}},
	"a backup has a write from after its cut": {func(s *story) {
		s.backUp(1, backedUp("{t}a", "x", 2)).Returned = 100
		s.put("{t}a", "x", 2)
	}, []Check{BackupWrong}},
	"a backup lacks a write from before its cut": {func(s *story) {
		s.backUp(5).Returned = 100
		s.put("{t}a", "x", 2)
	}, []Check{BackupWrong}},
	"a backup has B without A": {func(s *story) {
		s.backUp(5, backedUp("{b}", "x", 4)).Returned = 100
		s.put("{a}", "x", 6).Cell = "east"
		s.put("{b}", "x", 4).Cell = "east"
	}, []Check{BackupWrong}},
	"a backup forgets a ttl": {func(s *story) {
		s.putFor(time.Hour, "{t}a", "x", 1)
		s.backUp(5, backedUp("{t}a", "x", 1))
	}, []Check{BackupWrong}},
	"a backup lacks a key whose ttl has not passed": {func(s *story) {
		s.putFor(time.Hour, "{t}a", "x", 1)
		s.backUp(5)
	}, []Check{BackupWrong}},
	"a backup lacks a key that expires while it is read": {tell: func(s *story) {
		s.putFor(3*second, "{t}a", "x", 1)
		s.backUp(5).Returned = 4 * second
		after(2, s.get("{t}a", "x", 1))
	}},
	"a backup is damaged": {func(s *story) {
		s.backUp(0).Code = "backup_damaged"
	}, []Check{BackupFailed}},
	"a backup of one cell loses its cut":  {func(s *story) { s.backUp(0).Code = "cut_lost" }, []Check{BackupFailed}},
	"a backup is refused for another one": {tell: func(s *story) { s.backUp(0).Code = "backup_running" }},
}

// scanOfTwoValues has a scan return only the first of them.
func (s *story) scanOfTwoValues(size int) {
	value := largeValue("v", size)
	s.put("{t}a", value, 1)
	s.put("{t}b", value, 2)
	s.scan("{t}", found("{t}a", value, 1)).More = true
}

func failedChecks(r *Record) (failed []Check) {
	for _, f := range r.Check().Findings {
		if f.Check != NoProgress {
			failed = append(failed, f.Check)
		}
	}
	slices.Sort(failed)
	return failed
}

func TestEachCheckOfTheExtraLoadCanFail(t *testing.T) {
	for name, c := range extraStories {
		t.Run(name, func(t *testing.T) {
			s := &story{Record{Header: Header{Version: formatVersion}}}
			c.tell(s)
			path := filepath.Join(t.TempDir(), "record")
			if err := s.Save(path); err != nil {
				t.Fatal(err)
			}
			loaded, err := Load(path)
			if err != nil {
				t.Fatal(err)
			}
			if failed := failedChecks(loaded); !slices.Equal(failed, c.fails) {
				t.Errorf("want %v, got:\n%v", c.fails, loaded.Check().Findings)
			}
		})
	}
}

func TestAListenerThatNeverAnswersFailsTheRecord(t *testing.T) {
	for _, via := range []Protocol{JSON, Redis} {
		s := soundStory()
		s.unanswered(Refused, "k", "b").Via = via
		if !s.Check().Findings.Has(NoProgress) {
			t.Errorf("it passed with no answer through %s", via)
		}
	}
}

func TestTheExtraLoadIsNoProgressOfTheMainLoad(t *testing.T) {
	s, key := new(story), "{r"+mixedMark+"1}"
	s.put(key, "a", 1)
	s.get(key, "a", 1)
	s.get(key, "a", 1).Final = true
	if !s.Check().Findings.Has(NoProgress) {
		t.Error("it passed")
	}
}

func TestABackupOfAListHasWholeAppendsAndAllThatWereKept(t *testing.T) {
	for name, c := range map[string]struct {
		entries, length int
		fails           []Check
	}{
		"whole":          {entries: 2, length: 2},
		"an old copy":    {entries: 1, length: 1, fails: []Check{BackupWrong}},
		"half an append": {entries: 2, length: 1, fails: []Check{BackupWrong}},
	} {
		s := newSaga()
		s.append(listA)
		b := Backup{Table: "t", Sent: s.now + second/2, Returned: s.now + second/2, Cut: 9e6}
		for list, counts := range map[string][2]int{listA: {c.entries, c.length}, listB: {1, 1}} {
			for _, entry := range s.held[list][:counts[0]] {
				b.Rows = append(b.Rows, backedUp(entry.Key, entry.Value, entry.Version))
			}
			length := s.length(list, counts[1])
			b.Rows = append(b.Rows, backedUp(list+lengthKey, length.Value, length.Version))
		}
		slices.SortFunc(b.Rows, func(x, y BackupRow) int { return strings.Compare(x.Key, y.Key) })
		s.Backups = []Backup{b}
		s.readBack()
		if failed := failedChecks(&s.Record); !slices.Equal(failed, c.fails) {
			t.Errorf("%s: %v", name, s.Check().Findings)
		}
	}
}

// A Redis answer names no epoch, so only the answers around it can show that no failover came after it.
func TestALostRedisWriteIsExcusedOnlyIfAFailoverMayHaveDroppedIt(t *testing.T) {
	for _, lastEpochSeenFirst := range []bool{false, true} {
		s := newSaga()
		s.Failovers = []Failover{{Request: adminapi.FailoverRequest{Cell: "east"}, Outcome: Unknown}}
		s.home, s.epoch = "west", 2
		if lastEpochSeenFirst {
			s.call([]Item{{}}, Op{Kind: Get, Key: "{k}"})
		}
		write := viaRedis(s.call([]Item{{Found: true}}, Op{Kind: Put, Key: "{k}", Value: "v"}))
		write.Cell, write.Epoch = "", 0
		s.call([]Item{{}}, Op{Kind: Get, Key: "{k}"})
		if findings := s.Check().Findings; findings.Has(NotLinearizable) != lastEpochSeenFirst {
			t.Errorf("with the last epoch seen first: %v:\n%v", lastEpochSeenFirst, findings)
		}
	}
}

func TestALargeValueIsShortenedOnlyIfEveryByteIsRight(t *testing.T) {
	short := largeValue("v1", client.MaxValueSize)
	full := fullValue(short)
	if len(full) != client.MaxValueSize || shortForm(full) != short {
		t.Fatalf("%q became %d bytes, and then %q", short, len(full), shortForm(full))
	}
	flipped := full[:len(full)-1] + "!"
	for _, damaged := range []string{flipped, full[:len(full)-1], full + "x", short} {
		if shortForm(damaged) == short {
			t.Errorf("a damaged value of %d bytes passed", len(damaged))
		}
	}
}

// The script's sizes are judged here by the arithmetic that docs/applications/api.md gives, so that "just over" stays one byte over.
func TestTheLimitScriptIsExactlyAtTheLimitsAndOneOver(t *testing.T) {
	r := NewRecorder(Config{})
	script := &limitScript{Recorder: r, workload: r.extraWorkload(2)}
	steps, _ := script.largeSteps()
	largest := map[SizeClass]map[string]int{AtLimit: {}, OverLimit: {}, AtLimitWithoutBackup: {}}
	for _, step := range append(steps, script.smallSteps()...) {
		sizes, total := largest[step.size], 0
		for _, op := range step.ops {
			sizes["key"] = max(sizes["key"], len(op.Key))
			sizes["value"] = max(sizes["value"], len(fullValue(op.Value)))
			sizes["page"] = max(sizes["page"], op.Limit)
			total += len(op.Key) + len(fullValue(op.Value))
		}
		sizes["request"] = max(sizes["request"], total)
		sizes["operations"] = max(sizes["operations"], len(step.ops))
	}
	for name, limit := range map[string]int{
		"key": client.MaxKeySize, "value": client.MaxValueSize, "page": client.MaxScanLimit,
		"request": client.MaxRequestSize, "operations": client.MaxOps,
	} {
		if at, over := largest[AtLimit][name], largest[OverLimit][name]; at != limit || over != limit+1 {
			t.Errorf("the limit on a %s is %d, and the script sends %d and %d", name, limit, at, over)
		}
	}
}

var (
	aPut = Call{Table: "t", Ops: []Op{{Kind: Put, Key: "k", Value: "v"}}}
	aGet = Call{Table: "t", Ops: []Op{{Kind: Get, Key: "k"}}}
)

func outcomeThrough(t *testing.T, via Protocol, addr string, call Call) Outcome {
	listeners := ListenersAt("node", addr, "token", wire.DialTCP)
	defer listeners.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	i := slices.IndexFunc(listeners.Callers, func(c Caller) bool { return c.Via == via })
	answer, _ := listeners.Callers[i].Store.Do(ctx, &call)
	return answer.Outcome
}

func TestJSONOutcomesAreThoseOfTheDocs(t *testing.T) {
	const hangUp = 0
	for status, want := range map[int][2]Outcome{ // For a write, and for a read.
		http.StatusOK: {OK, OK}, http.StatusBadRequest: {Invalid, Invalid}, http.StatusConflict: {Refused, Refused},
		http.StatusInternalServerError: {Unknown, Refused}, http.StatusBadGateway: {Unknown, Refused},
		hangUp: {Unknown, Refused},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if status == hangUp {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
			_, _ = io.WriteString(w, `{"applied":true,"version":"1"}`)
		}))
		addr := server.Listener.Addr().String()
		got := [2]Outcome{outcomeThrough(t, JSON, addr, aPut), outcomeThrough(t, JSON, addr, aGet)}
		server.Close()
		if got != want {
			t.Errorf("status %d: got %v, want %v", status, got, want)
		}
	}
}

// serveRedis answers AUTH and one more command on each connection, and then hangs up.
func serveRedis(t *testing.T, replies ...string) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			in := bufio.NewReader(conn)
			for _, reply := range replies {
				_, _ = readRedisReply(in) // A command is an array of strings, like a reply.
				_, _ = io.WriteString(conn, reply)
			}
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestRedisOutcomesAreThoseOfTheDocs(t *testing.T) {
	const ok = "+OK\r\n"
	for _, c := range []struct {
		auth, reply string
		call        Call
		want        Outcome
	}{
		{ok, ok, aPut, OK},
		{ok, "-REFUSED no leader (no_quorum)\r\n", aPut, Refused},
		{ok, "-UNKNOWN no answer (timeout)\r\n", aPut, Unknown},
		{ok, "-ERR too long\r\n", aPut, Invalid},
		{ok, "", aPut, Unknown},
		{ok, "", aGet, Refused},
		{"-LOADING not yet\r\n", ok, aPut, Refused},
	} {
		if got := outcomeThrough(t, Redis, serveRedis(t, c.auth, c.reply), c.call); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

// The main load's requests must be the same with the extra load as without it.
func TestTheExtraLoadLeavesTheMainLoadsDiceAlone(t *testing.T) {
	plain, mixed := NewRecorder(Config{Seed: 7}), NewRecorder(Config{Seed: 7})
	mixed.workload.run = plain.workload.run
	extra := &extraLoad{Recorder: mixed, workload: mixed.extraWorkload(1)}
	for range 1000 {
		_, ops := extra.next()
		if call := (Call{Ops: ops}); !call.isExtra() {
			t.Fatalf("the extra load used the key %s", ops[0].Key)
		}
		_, want := plain.workload.next()
		_, got := mixed.workload.next()
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}
