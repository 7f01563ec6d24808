//go:build e2e

package redis_test

import (
	"bufio"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
)

// The history is of three keys on three tags, judged together.
var historyKeys = [3]string{"first", "second", "third"}

type state [len(historyKeys)]string // A missing key is empty.

type request struct {
	name     string
	key      int
	argument string
	expected string // Of a SWAP, which is a SET under WATCH.
}

// lost is the reply of a write that may take effect at any later time.
const lost = "lost"

func quoted(value string) string {
	if value == "" {
		return "nil"
	}
	return `"` + value + `"`
}

// apply is what one server would do.
func (q request) apply(s state) (reply string, _ state) {
	old, value := s[q.key], &s[q.key]
	switch q.name {
	case "MGET":
		return fmt.Sprintf("[%s, %s, %s]", quoted(s[0]), quoted(s[1]), quoted(s[2])), s
	case "GETSET", "GETDEL":
		*value = q.argument
	case "INCR":
		*value = fmt.Sprint(numberIn(old) + 1)
		return ":" + *value, s
	case "INCRBYFLOAT":
		*value = fmt.Sprint(numberIn(old) + numberIn(q.argument))
		return quoted(*value), s
	case "SWAP":
		if quoted(old) != q.expected {
			return "nil array", s
		}
		*value = q.argument
		return "[+OK]", s
	}
	return quoted(old), s
}

var oneServer = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, q, reply any) (bool, any) {
		want, after := q.(request).apply(before.(state))
		return reply == lost || reply == want, after
	},
}

// A shopper goes to the next node when its own is gone.
type shopper struct {
	t       *testing.T
	token   string
	addrs   []string
	caller  *caller
	began   time.Time
	history []porcupine.Operation
}

// try returns the last reply.
func (s *shopper) try(commands ...string) string {
	for deadline := time.Now().Add(patience); s.caller == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		addr := s.addrs[0]
		s.addrs = append(s.addrs[1:], addr)
		if conn, err := net.Dial("tcp", addr); err == nil {
			s.t.Cleanup(func() { conn.Close() })
			c := &caller{s.t, conn, bufio.NewReader(conn)}
			if replies, err := c.try("AUTH " + s.token); err == nil && replies[0] == "+OK" {
				s.caller = c
			}
		}
	}
	if s.caller == nil {
		return "-no node lets us in"
	}
	replies, err := s.caller.try(commands...)
	if err != nil {
		s.caller = nil
		return lost
	}
	return replies[len(replies)-1]
}

func (s *shopper) act(q request) {
	key := historyKeys[q.key]
	commands := []string{q.name + " " + key + " " + q.argument}
	switch q.name {
	case "MGET":
		commands = []string{"MGET " + strings.Join(historyKeys[:], " ")}
	case "SWAP":
		if q.expected = s.try("WATCH "+key, "GET "+key); q.expected == lost || q.expected[0] == '-' {
			return
		}
		commands = []string{"MULTI", "SET " + key + " " + q.argument, "EXEC"}
	}
	op := porcupine.Operation{Input: q, Call: int64(time.Since(s.began))}
	reply := s.try(commands...)
	op.Output, op.Return = reply, int64(time.Since(s.began))
	switch word, _, _ := strings.Cut(reply, " "); {
	case word == "-REFUSED" || word == "-EXECABORT" || reply == "nil array":
		return // It did nothing, and any later read will show if it did.
	case word == "-UNKNOWN" || word == lost:
		op.Output, op.Return = lost, math.MaxInt64
	}
	s.history = append(s.history, op)
}

func drawRequest(random *rand.Rand) request {
	names := []string{"GET", "MGET", "GETSET", "GETDEL", "INCR", "INCR", "INCRBYFLOAT", "SWAP"}
	q := request{name: names[random.IntN(len(names))], key: random.IntN(len(historyKeys))}
	if slices.Contains([]string{"GETSET", "INCRBYFLOAT", "SWAP"}, q.name) {
		q.argument = fmt.Sprint(1 + random.IntN(1e9))
	}
	return q
}

func leaderOf(t *testing.T, fleet *localfleet.Fleet, addrs []string, key string) (leader string) {
	c, err := client.New(client.Config{Addrs: addrs, Token: fleet.Token(), Timeout: patience})
	must(t, err)
	defer c.Close()
	eventually(t, "the key has a leader", func() bool {
		r, _ := c.Table("default").Locate(t.Context(), key)
		leader = r.Leader
		return leader != ""
	})
	return leader
}

// killUnderLoad kills a node that is both a key's leader and two shoppers' listener.
func killUnderLoad(t *testing.T, fleet *localfleet.Fleet, nodes []localfleet.Node) {
	const shoppers, before, after = 6, 50, 100
	var addrs []string
	for _, node := range nodes {
		addrs = append(addrs, node.Addr)
	}
	victim, began := leaderOf(t, fleet, addrs, historyKeys[0]), time.Now()
	var warm, all sync.WaitGroup
	warm.Add(shoppers)
	dead, histories := make(chan struct{}), make([][]porcupine.Operation, shoppers)
	for i := range shoppers {
		all.Go(func() {
			s := shopper{t: t, token: fleet.Token(), addrs: slices.Concat(addrs[i%len(addrs):], addrs), began: began}
			random := rand.New(rand.NewPCG(uint64(i), 0))
			act := func(times int) {
				for range times {
					s.act(drawRequest(random))
				}
			}
			act(before)
			warm.Done()
			for n := 0; n < 10*after && !isClosed(dead); n++ {
				act(1)
			}
			<-dead
			act(after)
			histories[i] = s.history
		})
	}
	warm.Wait()
	err := fleet.Kill(victim)
	killed := time.Since(began)
	close(dead)
	all.Wait()
	must(t, err)
	judge(t, slices.Concat(histories...), killed)
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func judge(t *testing.T, history []porcupine.Operation, killed time.Duration) {
	later, unknown := 0, 0
	for _, op := range history {
		if op.Output == lost {
			unknown++
		} else if op.Call > int64(killed) {
			later++
		}
	}
	if t.Logf("%d operations, %d answered after the kill, %d unknown", len(history), later, unknown); later < 100 {
		t.Error("too few were answered after the kill")
	}
	if !porcupine.CheckOperations(oneServer, history) {
		t.Fatalf("no single server could have given these answers: %v", history)
	}
	i := slices.IndexFunc(history, func(op porcupine.Operation) bool { return op.Input.(request).name == "INCR" && op.Output != lost })
	if history[i].Output = ":-1"; porcupine.CheckOperations(oneServer, history) {
		t.Fatal("a planted wrong answer was not noticed")
	}
}
