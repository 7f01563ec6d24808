package redis_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
)

// slowDown makes every round trip to the cell take about as long as given, until the function that it returns is called.
func (r *rig) slowDown(t testing.TB, roundTrip time.Duration) (restore func()) {
	var slowing sync.WaitGroup
	done := make(chan struct{})
	slowing.Go(func() {
		for stopped := false; !stopped; {
			r.deafness.Lock()
			select {
			case <-time.After(roundTrip):
			case <-done:
				stopped = true
			}
			r.deafness.Unlock()
		}
	})
	restore = sync.OnceFunc(func() { close(done); slowing.Wait() })
	t.Cleanup(restore)
	return restore
}

// Each transaction with a watch takes a round trip of its own. The time that a command spends behind those of other
// connections must count toward its timeout, or it is applied after its client has given up and sent it again.
func TestACommandsWaitForOtherConnectionsCountsTowardItsTimeout(t *testing.T) {
	const others, roundTrip, timeout = 120, 100 * time.Millisecond, time.Second
	r, tag := newRig(t, timeout), "{"+unique()+"}"
	var callers []*caller
	for i := range others {
		c := r.connect(t)
		eventually(t, "the key is watched", func() bool { return c.pipeline("UNWATCH", fmt.Sprint("WATCH ", tag, i))[1] == "+OK" })
		callers = append(callers, c)
	}
	c := r.connect(t)
	r.slowDown(t, roundTrip)
	for i, other := range callers {
		must(t, other.send("MULTI", fmt.Sprint("SET ", tag, i, " 1"), "EXEC"))
	}
	must(t, c.send("INCR "+tag))

	// Only so many round trips can begin within a timeout. The margin is for commands that are read late.
	applied := 0
	for _, other := range callers {
		replies, err := other.receiveAll(3)
		must(t, err)
		if replies[2] == "[+OK]" {
			applied++
		}
	}
	if applied > others/2 {
		t.Errorf("%d transactions of %v each were run, though all had a timeout of %v", applied, roundTrip, timeout)
	}
	reply, err := c.receive()
	must(t, err)
	if strings.HasPrefix(reply, "-REFUSED") {
		newRig(t, patience).connect(t).expect("GET "+tag, "nil")
	}
}

// A connection takes up its next command only once a WATCH has been answered. The rest of the pipeline has arrived by
// then, and its client's timeout is running.
func TestACommandsWaitForItsOwnPipelineCountsTowardItsTimeout(t *testing.T) {
	const watches, roundTrip, timeout = 40, 100 * time.Millisecond, time.Second
	r, tag := newRig(t, timeout), "{"+unique()+"}"
	c := r.connect(t)
	var commands []string
	for i := range watches {
		commands = append(commands, fmt.Sprint("WATCH ", tag, i))
	}
	r.slowDown(t, roundTrip)
	if reply := c.pipeline(append(commands, "INCR "+tag)...)[watches]; !strings.HasPrefix(reply, "-REFUSED") {
		t.Errorf("an INCR that had waited for %v got %s", watches*roundTrip, reply)
	}
	newRig(t, patience).connect(t).expect("GET "+tag, "nil")
}

// The end of this pipeline does not fit in the connection's buffer, so it waits in the kernel.
func TestACommandsWaitInTheKernelCountsTowardItsTimeout(t *testing.T) {
	const watches, roundTrip, timeout = 8, 300 * time.Millisecond, time.Second
	r, tag := newRig(t, timeout), "{"+unique()+"}"
	c := r.connect(t)
	var commands []string
	for i := range watches {
		commands = append(commands, fmt.Sprint("WATCH ", tag, i), "ECHO "+strings.Repeat("x", 16<<10))
	}
	r.slowDown(t, roundTrip)
	began := time.Now()
	reply := c.pipeline(append(commands, "INCR "+tag)...)[len(commands)]
	if waited := time.Since(began); !strings.HasPrefix(reply, "-REFUSED") {
		t.Errorf("an INCR that had waited for %v got %s", waited, reply)
	}
}

// waitedTooLong is part of the reply to a command that was overdue when its turn came.
const waitedTooLong = "took too much of its time"

// sendStalledPipeline sends a command, then over 128 KiB of others, and then some last text. The cell is silent until
// the first command has timed out, so the rest waits in the kernel. It takes all replies but those to the last text.
func sendStalledPipeline(t *testing.T, first, last string) *caller {
	const echoes, size = 8, 16 << 10
	r := newRig(t, 2*time.Second)
	c := r.connect(t)
	hear := r.deafen(t)
	echo := fmt.Sprintf("*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n", size, strings.Repeat("x", size))
	_, err := io.WriteString(c.Conn, first+"\r\nWATCH "+unique()+"\r\n"+strings.Repeat(echo, echoes)+last)
	must(t, err)
	_, err = c.receiveAll(2)
	must(t, err)
	hear()
	_, err = c.receiveAll(echoes)
	must(t, err)
	return c
}

// A client that has timed out sends its pipeline again, and then newer values. A plain write that had waited in the
// kernel all that time would overwrite them.
func TestAPipelineThatHasWaitedThroughAStallIsCutShortInTheKernel(t *testing.T) {
	for _, first := range []string{"INCR " + unique(), "SET " + unique() + " 1"} {
		reply, err := sendStalledPipeline(t, first, "SET "+unique()+" 1\r\n").receive()
		if err != nil || !strings.Contains(reply, waitedTooLong) {
			t.Errorf("after %s, the last command got %s, %v", first, reply, err)
		}
	}
}

// The kernel takes a command while its node is paused. By the time the node wakes, the client has sent it elsewhere.
func TestAWriteThatHasWaitedForAPausedNodeIsRefused(t *testing.T) {
	const timeout = 2 * time.Second
	for _, command := range []string{"INCR %s", "SET %s 1"} {
		r, key := newRig(t, timeout), unique()
		c := r.connect(t)
		r.pause.Store(new(func() { time.Sleep(timeout) }))
		if reply := c.do(fmt.Sprintf(command, key)); !strings.Contains(reply, waitedTooLong) {
			t.Errorf("%q got %s after its timeout", command, reply)
		}
		eventually(t, "a new command is run", func() bool { return c.do("SET "+key+" 2") == "+OK" })
	}
}

// A client that shares one connection among many callers goes on sending, so the kernel's last bytes are fresh.
func TestAWriteThatHasWaitedForAPausedNodeIsRefusedThoughOthersFollowIt(t *testing.T) {
	const timeout = 2 * time.Second
	r, key := newRig(t, timeout), unique()
	c := r.connect(t)
	r.pause.Store(new(func() {
		defer r.StopBeating()()
		time.Sleep(timeout)
		io.WriteString(c.Conn, "PING\r\n")
		time.Sleep(20 * time.Millisecond)
	}))
	if reply := c.do("INCR " + key); !strings.Contains(reply, waitedTooLong) {
		t.Errorf("the counter got %s after its timeout", reply)
	}
}

// This pipeline does not fit in the node's socket, so its end waits in the client's.
func TestACounterThatFlowControlHasHeldBackIsLate(t *testing.T) {
	const echoes, size = 512, 16 << 10
	r := newRig(t, 2*time.Second)
	c := r.connect(t)
	hear := r.deafen(t)
	echo := fmt.Sprintf("*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n", size, strings.Repeat("x", size))
	go io.WriteString(c.Conn, "WATCH "+unique()+"\r\n"+strings.Repeat(echo, echoes)+"INCR "+unique()+"\r\n")
	_, err := c.receive()
	must(t, err)
	hear()
	replies, err := c.receiveAll(echoes + 1)
	if err != nil || !strings.Contains(replies[echoes], waitedTooLong) {
		t.Errorf("the counter got %.100s, %v", replies[echoes], err)
	}
}

// The node refuses an overdue pipeline faster than a network delivers it, so the socket runs empty before its end.
func TestAnOverduePipelineStaysOverdueUntilItsEnd(t *testing.T) {
	key := unique()
	c := sendStalledPipeline(t, "GET "+unique(), "INCR "+key+"\r\nIN")
	for _, rest := range []string{"", "CR " + key + "\r\n"} {
		_, err := io.WriteString(c.Conn, rest)
		must(t, err)
		if reply, err := c.receive(); !strings.Contains(reply, waitedTooLong) {
			t.Errorf("the end of the pipeline got %s, %v", reply, err)
		}
	}
	eventually(t, "a new command is run", func() bool { return !strings.Contains(c.do("INCR "+key), waitedTooLong) })
}

func TestCommandsBesideFailingCountersGetTheirOwnAnswers(t *testing.T) {
	c, tag := newRig(t, patience).connect(t), "{"+unique()+"}"
	c.expect("SET "+tag+"text word", "+OK")
	const failed = "-ERR value is not an integer or out of range"
	incr := "INCR " + tag + "text"
	for other, want := range map[string]string{"GET " + tag + "text": `"word"`, "INCR " + tag + "number": ":1"} {
		replies := c.pipeline(incr, incr, other, incr)
		if !slices.Equal(replies, []string{failed, failed, want, failed}) {
			t.Errorf("got %q", replies)
		}
	}
}

// A client that shares one connection among many callers sends a new request for each reply, so its socket never runs empty.
func TestACounterThatIsNotLateRunsOnAConnectionThatIsAlwaysBusy(t *testing.T) {
	keepBusyAndExpectNoRefusal(t, 3, 48<<10, 2*time.Second, 20*time.Second)
}

// These requests keep the socket so full that no byte can be dated.
func TestACounterThatIsNotLateRunsBesideLargeValues(t *testing.T) {
	keepBusyAndExpectNoRefusal(t, 6, 600<<10, 2*time.Second, 20*time.Second)
}

// A quarter of this timeout is many times what the node needs to empty the socket. If it held no replies back, it would
// refuse counters from three quarters of the timeout on.
func TestHoldingRepliesBackGivesABusyConnectionANewDate(t *testing.T) {
	keepBusyAndExpectNoRefusal(t, 6, 600<<10, 16*time.Second, 16*time.Second)
}

// These are the requests of the test above, sent as one pipeline. Replies flow all the time.
func TestACounterAtTheEndOfASlowPipelineOfLargeValuesIsLate(t *testing.T) {
	const requests, size, roundTrip, timeout = 30, 600 << 10, 100 * time.Millisecond, time.Second
	r := newRig(t, timeout)
	c := r.connect(t)
	r.slowDown(t, roundTrip)
	request := fmt.Sprintf("WATCH %s\r\nUNWATCH\r\n*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n", unique(), size, strings.Repeat("x", size))
	began := time.Now()
	go io.WriteString(c.Conn, strings.Repeat(request, requests)+"INCR "+unique()+"\r\n")
	replies, err := c.receiveAll(3*requests + 1)
	must(t, err)
	if reply, waited := replies[3*requests], time.Since(began); !strings.Contains(reply, waitedTooLong) {
		t.Errorf("an INCR that had waited for %v got %s", waited, reply)
	}
}

// This is what redis-cli --pipe sends. It has no timeout for the whole load, and sends nothing again.
func TestALongLoadOfCountersIsNotRefused(t *testing.T) {
	key := unique()
	encoded := fmt.Sprintf("*2\r\n$4\r\nINCR\r\n$%d\r\n%s\r\n", len(key), key)
	t.Run("as lines of text", func(t *testing.T) { loadAndExpectNoRefusal(t, "", "INCR "+key+"\r\n") })
	t.Run("encoded after a line of text", func(t *testing.T) { loadAndExpectNoRefusal(t, "PING\n", encoded) })
	t.Run("encoded", func(t *testing.T) {
		if knownbug.Expect(t, knownbug.Bug{ID: "review-1185", Symptom: `command \d+ of the load was refused`}) {
			return
		}
		loadAndExpectNoRefusal(t, "", encoded)
	})
}

// loadAndExpectNoRefusal sends a first command, if there is one, and then more counters than can run in a timeout.
func loadAndExpectNoRefusal(t *testing.T, first, counter string) {
	const counters = 100_000
	r := newRig(t, time.Second)
	c := r.connect(t)
	r.slowDown(t, 50*time.Millisecond)
	go io.WriteString(c.Conn, first+strings.Repeat(counter, counters))
	for i := range counters + strings.Count(first, "\n") {
		reply, err := c.receive()
		must(t, err)
		if strings.HasPrefix(reply, "-REFUSED") {
			t.Fatalf("command %d of the load was refused: %s", i+1, reply)
		}
	}
}

// watchForPauses returns a function that tells when this process last woke from a pause of at least some length.
func watchForPauses(t *testing.T, length time.Duration) (lastPauseEnd func() time.Time) {
	var mu sync.Mutex
	var pauseEnd time.Time
	lastAwake := time.Now()
	lastPauseEnd = func() time.Time {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		if now.Sub(lastAwake) >= length {
			pauseEnd = now
		}
		lastAwake = now
		return pauseEnd
	}
	go func() {
		for t.Context().Err() == nil {
			lastPauseEnd()
			time.Sleep(10 * time.Millisecond)
		}
	}()
	return lastPauseEnd
}

// keepBusyAndExpectNoRefusal keeps some requests of a size in flight on one connection. Each ends with a counter.
// A starved machine can pause this process, and a node must take what comes just after a long pause to be old.
func keepBusyAndExpectNoRefusal(t *testing.T, callers, size int, timeout, length time.Duration) {
	keepBusyAt(t, 20*time.Millisecond, callers, size, timeout, length)
}

func keepBusyAt(t *testing.T, roundTrip time.Duration, callers, size int, timeout, length time.Duration) {
	r := newRig(t, timeout)
	c := r.connect(t)
	r.slowDown(t, roundTrip)
	echo := fmt.Sprintf("*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n", size, strings.Repeat("x", size))
	var sent []time.Time
	lastPauseEnd := watchForPauses(t, timeout/2)
	for began := time.Now(); time.Since(began) < length; sent = sent[1:] {
		for len(sent) < callers {
			sent = append(sent, time.Now())
			_, err := io.WriteString(c.Conn, "WATCH "+unique()+"\r\nUNWATCH\r\n"+echo+"INCR "+unique()+"\r\n")
			must(t, err)
		}
		replies, err := c.receiveAll(4)
		must(t, err)
		followsPause := sent[0].Before(lastPauseEnd().Add(timeout / 4))
		if waited := time.Since(sent[0]); waited < timeout/2 && !followsPause && strings.Contains(replies[3], waitedTooLong) {
			t.Fatalf("an INCR was refused as late after only %v: %s", waited, replies[3])
		}
	}
}

// The store cannot work through this socket's commands in a quarter of the timeout. None may be refused before it is late.
func TestACounterThatIsNotLateRunsBesideLargeValuesAndASlowStore(t *testing.T) {
	keepBusyAt(t, 300*time.Millisecond, 6, 600<<10, 8*time.Second, 20*time.Second)
}
