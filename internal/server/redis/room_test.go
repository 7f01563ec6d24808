package redis_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

// fillListener takes all of the listener's memory, as clients that are slow to send or to read do under load. Each connection
// begins a command and does not finish it. The function that it returns closes them.
func fillListener(t *testing.T, r *rig) (empty func()) {
	const listenerLimit = 256 << 20
	var others []*caller
	for r.Held() <= listenerLimit {
		size := 1 << 20
		if r.Held()+2<<20 > listenerLimit {
			size = 60 << 10 // Any connection may hold this much.
		}
		other := r.connect(t)
		eventually(t, "the reply to AUTH is released", func() bool { return other.do("PING") == "+PONG" })
		before := r.Held()
		io.WriteString(other, fmt.Sprintf("*2\r\n$4\r\nECHO\r\n$%d\r\n", size))
		eventually(t, "the listener has reserved the argument", func() bool { return r.Held() >= before+int64(size)/2 })
		others = append(others, other)
	}
	return func() {
		for _, other := range others {
			other.Close()
		}
		eventually(t, "the listener has room again", func() bool { return r.Held() < listenerLimit/8 })
	}
}

// Redis discards the transaction whenever it refuses an EXEC, so a client may put the connection back in its pool.
// A later SET must then be run, and not be answered QUEUED.
func TestARefusedEXECEndsItsTransaction(t *testing.T) {
	r, key := newRig(t, patience), "{"+unique()+"}"
	c := r.connect(t)
	c.expect("MULTI", "+OK")
	c.expect("SET "+key+"cart "+strings.Repeat("x", 100<<10), "+QUEUED")
	empty := fillListener(t, r)
	t.Log("EXEC:", c.do("EXEC"))
	empty()

	reply := c.do("SET " + key + "order paid")
	if stored := r.connect(t).do("GET " + key + "order"); reply != "+OK" || stored != `"paid"` {
		t.Fatalf("after the EXEC, a plain SET got %s, and another connection reads %s", reply, stored)
	}
}

// A client sends MULTI, its commands and EXEC together. If only the MULTI is refused, the commands must not run one by
// one, with no regard for the WATCH, while both MULTI and EXEC say that nothing was changed.
func TestTheCommandsOfARefusedMULTIDoNotRun(t *testing.T) {
	r, key := newRig(t, patience), "{"+unique()+"}stock"
	c, rival := r.connect(t), r.connect(t)
	c.expect("SET "+key+" 1", "+OK")
	c.expect("WATCH "+key, "+OK")
	rival.expect("DECR "+key, ":0")

	// The client has a large command under way while the listener fills up.
	hear := r.deafen(t)
	before := r.Held()
	must(t, c.send("SET "+unique()+" "+strings.Repeat("x", 100<<10)))
	eventually(t, "the listener has read it", func() bool { return r.Held() > before+100<<10 })
	fillListener(t, r)
	before = r.Held()
	must(t, c.send("MULTI", "DECR "+key, "EXEC"))
	eventually(t, "the listener has read the MULTI", func() bool { return r.Held() > before })
	hear()

	replies, err := c.receiveAll(4)
	must(t, err)
	if stock := rival.do("GET " + key); stock != `"0"` {
		t.Fatalf("the watched key had changed, yet the stock is now %s; MULTI, DECR and EXEC got %q", stock, replies[1:])
	}
}

func TestATransactionOfTheLargestSizeCanBeEnded(t *testing.T) {
	const perWord = 256 // What the listener counts beside a word's bytes.
	r := newRig(t, patience)
	for ending, want := range map[string]string{"EXEC": "[", "DISCARD": "+OK", "EXEC x": "-EXECABORT"} {
		c := r.connect(t)
		c.expect("MULTI", "+OK")
		for range 4 {
			c.expect("ECHO "+strings.Repeat("x", 1<<20-2*perWord-len("ECHO")), "+QUEUED")
		}
		c.expect(ending, want)
		c.expect("PING", "+PONG")
	}
}

func TestAWATCHThatIsNotUnderstoodAbortsItsTransaction(t *testing.T) {
	c, key := newRig(t, patience).connect(t), unique()
	if replies := c.pipeline("WATCH", "MULTI", "INCR "+key, "EXEC"); !strings.HasPrefix(replies[3], "-EXECABORT") {
		t.Errorf("got %q", replies)
	}
}

func TestTheCommandsBehindARefusedAUTHDoNotReachTheOldTable(t *testing.T) {
	r, key := newRig(t, patience), unique()
	c := r.connect(t)
	empty := fillListener(t, r)
	must(t, c.send("AUTH orders "+strings.Repeat("x", 100<<10), "SET "+key+" 1"))
	if reply, err := c.receive(); !strings.HasPrefix(reply, "-REFUSED") {
		t.Fatalf("AUTH got %s and %v", reply, err)
	}
	c.expectHangUp()
	empty()
	r.connect(t).expect("GET "+key, "nil")
}

func TestAnIdleConnectionGivesItsClientBack(t *testing.T) {
	r := newRig(t, patience)
	c := r.connect(t)
	c.expect("MULTI", "+OK")
	c.expect("SET idle-connection 1", "+QUEUED")
	eventually(t, "the client is given back", func() bool { return r.lent.Load() == 0 })
	c.expect("EXEC", "[+OK]")
}
