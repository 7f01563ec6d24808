//go:build e2e

package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/seedrange"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

// A trap relays a command's connections to a node, and holds back one request or its answer.
type trap struct {
	addr           string
	sprung, opened chan struct{}

	at     moment
	mu     sync.Mutex
	passed []string // The kind of each request so far.
}

// A moment is one of a command's requests, or its answer.
type moment struct {
	kind   string
	nth    int // From 1.
	answer bool
}

var requestKind = regexp.MustCompile(`(?s)^POST \S*/([\w-]+)(?:.*"Verb":"(\w+)")?`)

func (sh shell) setTrap(node string, at moment) *trap {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	sh.must(err)
	sh.t.Cleanup(func() { listener.Close() })
	tr := &trap{addr: listener.Addr().String(), sprung: make(chan struct{}), opened: make(chan struct{}), at: at}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go tr.relay(caller, node)
		}
	}()
	return tr
}

func (tr *trap) relay(caller net.Conn, addr string) {
	defer caller.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer node.Close()
	answerIsDue := make(chan struct{}, 1)
	go pump(node, caller, func([]byte) {
		if len(answerIsDue) > 0 {
			<-answerIsDue
			tr.spring()
		}
	})
	pump(caller, node, func(data []byte) {
		if isDue := tr.note(data); isDue && tr.at.answer {
			answerIsDue <- struct{}{}
		} else if isDue {
			tr.spring()
		}
	})
	time.Sleep(time.Second) // The node would drop a request whose caller has gone.
}

func pump(from, to net.Conn, before func([]byte)) {
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		before(buffer[:n])
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

func (tr *trap) note(data []byte) (isDue bool) {
	found := requestKind.FindSubmatch(data)
	if found == nil {
		return false
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	kind := string(found[1]) + " " + string(found[2])
	tr.passed = append(tr.passed, kind)
	return kind == tr.at.kind && countOf(tr.passed, kind) == tr.at.nth
}

func countOf(all []string, one string) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(other string) bool { return other != one }))
}

func (tr *trap) spring() {
	close(tr.sprung)
	<-tr.opened
}

// An overlap is one seed's story: runs of a restore are paused or killed, the operator finishes or abandons it, clients go on,
// and all that was held back then arrives.
type overlap struct {
	shell
	dice    *rand.Rand
	name    string
	restore []string
	spent   map[string]bool // The keys that clients have deleted.
}

// launch starts a run through a trap. It returns the process, and a channel that is closed once that has ended.
func (o overlap) launch(at moment) (*trap, *os.Process, <-chan struct{}) {
	finder, err := o.fleet().Finder()
	o.must(err)
	tr := o.setTrap(finder.Addrs[len(finder.Addrs)-1], at)
	cmd := o.command(append(o.restore, "--addr="+tr.addr, "--token="+finder.Token)...)
	o.must(cmd.Start())
	o.t.Cleanup(func() { _ = cmd.Process.Kill() })
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = cmd.Wait() // Only what it has done to the fleet counts.
	}()
	return tr, cmd.Process, ended
}

// strand leaves a run paused or dead at one of some kinds of request, and returns what lets it go on to its end.
func (o overlap) strand(requests []string) (release func()) {
	from := slices.Index(requests, "restore-begin ") // Until then, a run only looks.
	kinds := slices.Compact(slices.Sorted(slices.Values(requests[from:])))
	if o.dice.IntN(2) == 0 {
		kinds = requests[from : from+2] // Most of its steps are still ahead.
	}
	at := moment{kind: kinds[o.dice.IntN(len(kinds))], answer: o.dice.IntN(2) == 0}
	at.nth = 1 + o.dice.IntN(countOf(requests, at.kind))
	signal := []syscall.Signal{syscall.SIGSTOP, syscall.SIGSTOP, syscall.SIGKILL}[o.dice.IntN(3)]
	tr, process, ended := o.launch(at)
	select {
	case <-tr.sprung:
		o.t.Logf("%s: a run is %v at %+v", o.name, signal, at)
		_ = process.Signal(signal) // It may just have ended.
	case <-ended:
	}
	return func() {
		close(tr.opened)
		_ = process.Signal(syscall.SIGCONT)
		<-ended
		time.Sleep(200 * time.Millisecond) // For the request of one that is dead.
	}
}

// play takes the requests of a whole run, what clients do during the restore and after it, and what must then stay as it is.
func (o overlap) play(requests []string, meanwhile func(), use func(whole bool), state func() string) {
	var releases []func()
	for range 1 + o.dice.IntN(2) {
		releases = append(releases, o.strand(requests))
		meanwhile()
	}
	whole := o.dice.IntN(3) > 0 || o.ok("backup", "abandon").object()["abandoned"] == false
	if whole {
		if r := o.run(o.restore...); r.exit != 0 {
			r.fails(3, "table_not_empty") // One of the runs has finished.
		}
	}
	use(whole)
	before := state()
	for _, release := range releases {
		release()
	}
	if after := state(); after != before {
		o.t.Errorf("%s: a run that was overtaken has changed %s to %s", o.name, before, after)
	}
	o.ok("backup", "abandon").has(`{"abandoned": false}`)
}

func (o overlap) keys() string {
	r := o.run("scan", "", "--all", "--table="+o.name)
	if r.exit != 0 {
		return "no table"
	}
	var keys []string
	for _, item := range r.list("items") {
		keys = append(keys, fmt.Sprint(item["key"]))
	}
	slices.Sort(keys)
	return fmt.Sprint(keys)
}

// spendKey tries to delete a key that a run may have loaded.
func (o overlap) spendKey() {
	if key := []string{"a", "c"}[o.dice.IntN(2)]; o.keys() != "no table" && o.run("delete", key, "--table="+o.name, "--timeout=2m").object()["found"] == true {
		o.spent[key] = true
	}
}

func (o overlap) useTable(whole bool) {
	unspent := slices.DeleteFunc([]string{"a", "b", "c"}, func(key string) bool { return o.spent[key] })
	if keys := o.keys(); whole && keys != fmt.Sprint(unspent) {
		o.t.Errorf("%s: the restore has left %s", o.name, keys)
	} else if keys == "no table" {
		return
	}
	switch choice := o.dice.IntN(3); choice {
	case 0:
		o.insist("delete", "b", "--table="+o.name)
	default:
		o.ok("table", "drop", o.name, "--yes", "--timeout=2m")
		if choice == 1 {
			o.ok("table", "create", o.name, "--timeout=2m")
		}
	}
}

func (o overlap) books() string {
	audit := o.run("inventory", "check", o.name).object()
	return fmt.Sprintf("%v items, closed shards %v, imbalances %v", audit["items"], audit["closed_shards"], audit["imbalances"])
}

func (o overlap) useInventory(whole bool) {
	if !whole {
		if o.run("inventory", "check", o.name).exit == 3 {
			o.ok("inventory", "check", o.name, "--repair")
		}
		return
	}
	o.insist("cart", "place", o.insist("cart", "new", "--inventory="+o.name).field("id"), "mug=1", "--inventory="+o.name)
}

func TestSeedsOfRestoresThatArePausedKilledAndRepeated(t *testing.T) {
	t.Parallel()
	first, count := uint64(1), uint64(16)
	if os.Getenv("CELLSTONE_SOAK") != "" {
		first, count = rand.Uint64N(1e9), 40
	}
	for _, cells := range []string{"--cells=1", "--cells=2"} {
		t.Run(cells, func(t *testing.T) {
			testjob.Separate(t)
			defer fleettest.Room(t, 9)()
			sh, dir := smallFleet(t, cells), t.TempDir()
			sh.ok("inventory", "create", "default")
			sh.insist("stock", "add", "mug", "--by=10")
			for _, key := range []string{"a", "b", "c"} {
				sh.insist("put", key, "x")
			}
			sh.ok("backup", "create", dir)
			story := func(flag string, seed uint64) overlap {
				name := fmt.Sprint(flag, seed)
				return overlap{sh, rand.New(rand.NewPCG(seed, 0)), name, []string{"backup", "restore", dir, "--" + flag + "=default", "--as=" + name}, map[string]bool{}}
			}
			requestsOf := func(flag string) []string {
				tr, _, ended := story(flag, 0).launch(moment{})
				<-ended
				tr.mu.Lock()
				defer tr.mu.Unlock()
				return slices.Clone(tr.passed)
			}
			ofTable, ofInventory := requestsOf("table"), requestsOf("inventory")
			for seed := range seedrange.Of(t, first, count) {
				if seed%2 == 0 {
					o := story("table", seed)
					o.play(ofTable, o.spendKey, o.useTable, o.keys)
				} else {
					o := story("inventory", seed)
					o.play(ofInventory, func() {}, o.useInventory, o.books)
				}
			}
		})
	}
}
