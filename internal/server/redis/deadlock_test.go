package redis_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/server/redis"
)

const unread = "no room for more replies"

// overflow is an ECHO of 64 KiB, and how many of them neither a connection's memory nor its sockets can hold.
var overflow, overflows = "ECHO " + strings.Repeat("x", 64<<10), 2 * redis.MaxPerConn / (64 << 10)

// This client writes all before it reads, as redis-py and go-redis do.
func TestAPipelineWhoseRepliesDoNotFitIsReadToItsEnd(t *testing.T) {
	r, key := newRig(t, 4*time.Second), "{"+unique()+"}"
	c := r.connect(t)
	commands := []string{"INCR " + key}
	for range overflows {
		commands = append(commands, "MULTI", overflow, "SET "+key+"a 1", "EXEC")
	}
	must(t, c.send(commands...))
	if held := r.Held(); held > redis.MaxPerConn {
		t.Errorf("the listener holds %d bytes", held)
	}
	replies, err := c.receiveAll(len(commands))
	must(t, err)
	if !slices.ContainsFunc(replies, func(reply string) bool { return strings.Contains(reply, unread) }) {
		t.Fatal("all the replies fitted, so this test shows nothing")
	}
	for transaction := range slices.Chunk(replies[1:], 4) {
		for i, reply := range transaction[:3] {
			refused := strings.HasPrefix(reply, "-REFUSED")
			if !refused && reply != []string{"+OK", "+QUEUED", "+QUEUED"}[i] || refused && transaction[3][0] != '-' {
				t.Fatalf("a transaction got %.80q", transaction)
			}
		}
	}
	c.expect("PING", "+PONG")
	if !strings.HasPrefix(replies[0], "-") {
		eventually(t, "the counter is 1", func() bool { return c.do("GET "+key) == `"1"` })
	}
}

// The refusals of a run share one slot, so their number is no limit.
func TestAnyNumberOfCommandsCanBeRefusedForUnreadReplies(t *testing.T) {
	const pings = 2 << 20
	r := newRig(t, 4*time.Second)
	c := r.connect(t)
	must(t, c.send(slices.Repeat([]string{overflow}, overflows)...))
	_, err := io.WriteString(c.Conn, strings.Repeat("*1\r\n$4\r\nPING\r\n", pings))
	must(t, err)
	if held := r.Held(); held > redis.MaxPerConn {
		t.Errorf("the listener holds %d bytes", held)
	}
	for range overflows + pings {
		_, err := c.receive()
		must(t, err)
	}
	c.expect("ECHO last", `"last"`)
}

// A connection that takes no reply is closed after a minute, but this client is still writing.
func TestAPipelineMayTakeOverAMinuteToWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for over a minute")
	}
	t.Parallel()
	c, sent := newRig(t, 4*time.Second).connect(t), overflows
	must(t, c.send(slices.Repeat([]string{overflow}, overflows)...))
	for began := time.Now(); time.Since(began) < 65*time.Second; sent++ {
		must(t, c.send(overflow))
		time.Sleep(50 * time.Millisecond)
	}
	_, err := c.receiveAll(sent)
	must(t, err)
	c.expect("ECHO last", `"last"`)
}

func TestAClientThatReadsSlowlyWhileItWritesIsNotRefused(t *testing.T) {
	const timeout = 8 * time.Second
	c := newRig(t, timeout).connect(t)
	go c.send(slices.Repeat([]string{overflow}, overflows)...)
	for i, began := 0, time.Now(); i < overflows; i++ {
		if time.Since(began) < timeout/2 {
			time.Sleep(20 * time.Millisecond)
		}
		if reply, err := c.receive(); !strings.HasPrefix(reply, `"xxx`) {
			t.Fatalf("reply %d is %.100s, %v", i, reply, err)
		}
	}
}
