package redis_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/server/redis"
)

func TestALostAnswerIsUnknownAndWhatWaitedIsRefused(t *testing.T) {
	r, judge := newRig(t, time.Second), newRig(t, patience).connect(t)
	c := r.connect(t)
	// On a slow machine the first write may not be sent in time, or the others not read.
	eventually(t, "a write is applied and its answer lost", func() bool {
		key := unique()
		c.do("GET " + key) // The listener finds the leader.
		hear := r.deafen(t)
		replies := c.pipeline("INCR "+key, "INCRBY "+key+" 10", "GET "+key)
		hear()
		value := numberIn(judge.do("GET " + key))
		for i, applied := range []int{value % 10, value / 10, 0} {
			word, _, _ := strings.Cut(replies[i], " ")
			if !(word == "-REFUSED" && applied == 0 || word == "-UNKNOWN" && applied <= 1 && i < 2) {
				t.Fatalf("the key holds %d after %q", value, replies)
			}
		}
		return value == 1 && strings.HasPrefix(replies[1], "-REFUSED")
	})
}

func TestClosingAnswersAllThatWasRead(t *testing.T) {
	r, key := newRig(t, patience), unique()
	c := r.connect(t)
	hear := r.deafen(t)
	must(t, c.send(slices.Repeat([]string{"INCR " + key}, 3)...))
	eventually(t, "the listener has read them", func() bool { return r.Waiting() == 2 })
	var closer sync.WaitGroup
	closer.Go(func() { r.Close(t.Context()) })
	eventually(t, "the listener is closed", func() bool { _, err := connect(t, "tcp", r.addr).try("PING"); return err != nil })
	hear()
	closer.Wait()
	if replies, err := c.receiveAll(3); err != nil || replies[2] != ":3" {
		t.Fatalf("got %q and %v", replies, err)
	}
	c.expectHangUp()
}

// The client is still sending when the listener closes, and the kernel still holds replies that it has yet to take.
func TestClosingDeliversTheRepliesOfAClientThatIsStillSending(t *testing.T) {
	const pairs = 100
	r, tag := newRig(t, patience), "{"+unique()+"}"
	c := r.connect(t)
	c.expect("SET "+tag+"page "+strings.Repeat("x", 4<<10), "+OK")
	must(t, c.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	hear := r.deafen(t)
	must(t, c.send(slices.Repeat([]string{"GET " + tag + "page", "INCR " + tag}, pairs)...))
	eventually(t, "the listener has read them", func() bool { return r.Waiting() == 2*pairs-1 })
	var closer sync.WaitGroup
	defer closer.Wait()
	closer.Go(func() { r.Close(t.Context()) })
	eventually(t, "the listener is closed", func() bool { _, err := connect(t, "tcp", r.addr).try("PING"); return err != nil })
	must(t, c.send(slices.Repeat([]string{"PING"}, 1000)...))
	hear()
	time.Sleep(500 * time.Millisecond) // The replies fill the kernel's buffers meanwhile.
	if replies, err := c.receiveAll(2 * pairs); err != nil || replies[2*pairs-1] != fmt.Sprint(":", pairs) {
		t.Fatalf("the last INCR got %q, and the connection %v", replies[2*pairs-1], err)
	}
}

func TestDrainingWaitsForTheStoreOnlyForItsPatience(t *testing.T) {
	r, tag := newRig(t, patience), "{"+unique()+"}"
	c := r.connect(t)
	hear := r.deafen(t)
	defer hear()
	must(t, c.send("INCR "+tag, "INCR "+tag))
	eventually(t, "the listener has read them", func() bool { return r.Waiting() == 1 })
	if err := r.Drain(t.Context(), time.Millisecond); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("draining ended in %v", err)
	}
}

func TestRevocationHangsUp(t *testing.T) {
	r := newRig(t, patience)
	c := r.connect(t)
	r.revoke()
	c.expectHangUp()
}

func TestRevokingATokenNeitherHoldsUpNorRefusesAnother(t *testing.T) {
	// The key's home has heard of the revocation first, so the token's client finds no node that takes it.
	stuck, err := client.New(client.Config{Addrs: cellAddrs(t), Dial: func(context.Context, string) (net.Conn, error) { return nil, io.EOF }})
	must(t, err)
	defer stuck.Close()
	r, key := &rig{ownClients: map[string]*client.Client{"admin": stuck}}, unique()
	r.listen(t, time.Hour, client.Config{Addrs: cellAddrs(t)})
	revoked, valid := r.connect(t), connect(t, "tcp", r.addr)
	valid.expect("AUTH writer", "+OK")
	must(t, revoked.send("INCR "+key, "INCR "+key))
	eventually(t, "the first command is out", func() bool { return r.Waiting() == 1 })
	must(t, valid.send("INCR "+key))
	eventually(t, "the other token waits behind it", func() bool { return r.Waiting() == 2 })
	r.revoke()
	if replies, err := valid.receiveAll(1); err != nil || replies[0] != ":1" {
		t.Errorf("the valid token got %q and %v", replies, err)
	}
}

func TestKeysExpire(t *testing.T) {
	c, key := newRig(t, patience).connect(t), unique()
	c.expect("SET "+key+" 1 PX 50", "+OK")
	eventually(t, "the key has expired", func() bool { return c.do("GET "+key) == "nil" })
}

func TestWhatIsTooLargeIsRefusedAndTheConnectionGoesOn(t *testing.T) {
	r, tag := newRig(t, patience), "{"+unique()+"}"
	c, largest := r.connect(t), strings.Repeat("x", client.MaxValueSize)
	c.expect("SET "+tag+" x"+largest, "-ERR a value has at most")
	c.expect("SET "+tag+" "+largest, "+OK")
	c.expect("APPEND "+tag+" x", "-ERR a value has at most")
	c.expect("MGET"+strings.Repeat(" "+tag, 3), "-ERR the values read pass the limit")
	c.expect("MSET"+strings.Repeat(" "+tag+" 1", client.MaxOps+1), "-CROSSSLOT")
	c.expect("EXISTS"+strings.Repeat(" "+tag, 20_000), "-ERR the command or its transaction is larger")
	c.expect("EXISTS"+strings.Repeat(" "+tag, 300), ":300")

	stranger := connect(t, "tcp", r.addr)
	stranger.expect("AUTH "+largest, "-REFUSED")
	stranger.expect("AUTH admin", "+OK")
}

func TestAClientThatDoesNotReadHoldsBoundedMemory(t *testing.T) {
	const size, gets = 256 << 10, 400
	r, key := newRig(t, patience), unique()
	c, other := r.connect(t), r.connect(t)
	value := strings.Repeat("x", size)
	c.expect("SET "+key+" "+value, "+OK")
	hear := r.deafen(t) // So that all are read before the first reply fills any room.
	must(t, c.send(slices.Repeat([]string{"GET " + key}, gets)...))
	eventually(t, "the listener has read them", func() bool { return r.Waiting() == gets-1 })
	hear()
	other.expect("STRLEN "+key, fmt.Sprint(":", size))
	if held := r.Held(); held > redis.MaxPerConn+size {
		t.Errorf("the listener holds %d bytes", held)
	}
	for range gets {
		if reply, err := c.receive(); reply != `"`+value+`"` && !strings.HasPrefix(reply, "-REFUSED") {
			t.Fatalf("got %.100s and %v", reply, err)
		}
	}
	c.expect("GET "+key, `"xxx`)
}

// Such a client would wait for ever, if the listener read no more until it had taken its replies.
func TestAWholePipelineMayBeSentBeforeAnyReplyIsRead(t *testing.T) {
	c, text := newRig(t, patience).connect(t), strings.Repeat("x", 16<<10)
	if replies := c.pipeline(slices.Repeat([]string{"ECHO " + text}, 1000)...); replies[999] != `"`+text+`"` {
		t.Fatalf("got %.100s", replies[999])
	}
}

// A panic here would stop the whole node.
func TestEveryCommandAnswersAnyArguments(t *testing.T) {
	c, tag := newRig(t, patience).connect(t), "{"+unique()+"}"
	words := strings.Fields(tag + " " + tag + "b " + tag + `c "" 0 1 -1 2 3 9223372036854775807 -9223372036854775808 1e999999999 0e-999999999 inf nan
		NX XX GT GET EX PXAT KEEPTTL PERSIST MIN AUTH SETNAME [`)
	random := rand.New(rand.NewPCG(1, 0))
	commands := slices.DeleteFunc(redis.Commands(), func(name string) bool { return name == "QUIT" })
	for range 40 {
		var pipeline []string
		for range 100 {
			command := commands[random.IntN(len(commands))]
			for i := range random.IntN(6) {
				choices := words
				if i == 0 && random.IntN(2) == 0 {
					choices = words[:3]
				}
				command += " " + choices[random.IntN(len(choices))]
			}
			pipeline = append(pipeline, command)
		}
		c.pipeline(append(pipeline, "EXEC")...)
	}
	c.expect("PING", "+PONG")
}

// The cell takes any caller, so only the sort of request keeps these out.
func TestAWebPageCannotSendCommands(t *testing.T) {
	key, addr := unique(), cellAddrs(t)[0]
	body := "SET " + key + " 1\r\n"
	for _, method := range []string{"POST", "GET", "OPTIONS", "PING"} {
		page := connect(t, "tcp", addr)
		page.SetDeadline(time.Now().Add(patience))
		fmt.Fprintf(page, "%s / HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s", method, addr, len(body), body)
		if answer, _ := io.ReadAll(page); strings.Contains(string(answer), "+OK") {
			t.Errorf("%s got %q", method, answer)
		}
	}
	newRig(t, patience).connect(t).expect("GET "+key, "nil")

	person := connect(t, "tcp", addr)
	io.WriteString(person, "ping\r\n")
	if reply, err := person.receive(); reply != "+PONG" {
		t.Errorf("a typed command got %s and %v", reply, err)
	}
}

// A pool opens connections ahead of need, and a person takes a while to type.
func TestANewConnectionMayBeSilentForLongerThanAHelloMayTake(t *testing.T) {
	c := connect(t, "tcp", cellAddrs(t)[0])
	time.Sleep(11 * time.Second)
	c.expect("PING", "+PONG")
}
