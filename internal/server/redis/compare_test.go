//go:build e2e

package redis_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// startRedis returns the socket of a real Redis.
func startRedis(t *testing.T) string {
	dir, err := os.MkdirTemp("", "redis") // A test's own folder may be too long a name for a socket.
	must(t, err)
	socket := filepath.Join(dir, "s")
	server := exec.Command("redis-server", "--port", "0", "--unixsocket", socket, "--save", "", "--dir", dir)
	runtime.LockOSThread() // The signal comes when this thread ends, so nobody else may have it.
	t.Cleanup(runtime.UnlockOSThread)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, server.Start())
	t.Cleanup(func() { server.Process.Kill(); server.Wait(); os.RemoveAll(dir) })
	eventually(t, "Redis listens", func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	})
	return socket
}

// In these forms, each of the lower-case words stands for something drawn at random.
var (
	forms = strings.Split(`GET key, GET key, STRLEN key, TYPE key, GETRANGE key index last, MGET key key key, EXISTS key key,
		SET key value, SET key number, SET key value flag, SET key value flag flag, SET key value expiry, SET key value flag expiry,
		SET key value expiry expiry, SET key value EX 0, SET key value PX x, SET key value EX, SETNX key value, SETEX key seconds value,
		PSETEX key millis value, SETEX key -1 value, MSET near value near value, MSET near value near, MSETNX near value near value,
		GETSET key value, GETDEL key, GETEX key, GETEX key PERSIST, GETEX key expiry, GETEX key NX, APPEND key value,
		SETRANGE key index value, DEL key, DEL key key, UNLINK key, INCR key, DECR key, INCRBY key number, DECRBY key number,
		INCRBY key value, INCRBYFLOAT own fraction, SET own fraction, EXPIRE key seconds, EXPIRE key seconds test, EXPIRE key seconds test test,
		PEXPIRE key millis, EXPIREAT key date test, PEXPIREAT key datemillis, EXPIRE key 0, EXPIRE key -5 test, EXPIRE key x,
		PERSIST key, PING, ECHO value, GET, UNWATCH`, ",")

	// Their answers differ by the time between the two servers'.
	timedForms = []string{"TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key"}

	draws = map[string][]string{
		"value":    {"word", `""`, "7", "-3", "0", "007", "+1", "-0", "1.5", "9223372036854775807"},
		"number":   {"1", "-2", "0", "40", "9223372036854775807", "-9223372036854775808", "9223372036854775808"},
		"fraction": {"0.5", "-0.25", "3", "1e2", "-1.5", "word"},
		"index":    {"0", "1", "3", "-1", "-2", "x"},
		"last":     {"0", "2", "100", "-1"},
		"flag":     {"NX", "xx", "GET", "KEEPTTL", "FOO"},
		"test":     {"NX", "XX", "gt", "LT", "GT", "LT", "FOO"},
		"expiry":   {"EX seconds", "px millis", "EXAT date", "PXAT datemillis"},
	}
)

// An author makes up commands.
type author struct {
	*rand.Rand
	tag   string
	began int
	spans []int // No two expiries are near each other, so that no answer rests on the clock.
}

const spacing = 10_000 // Seconds.

func (a *author) pick(from []string) string { return from[a.IntN(len(from))] }

func (a *author) fill(form string) string {
	words := strings.Fields(form)
	for i, word := range words {
		words[i] = a.word(word)
	}
	return strings.Join(words, " ")
}

func (a *author) word(word string) string {
	switch word {
	case "key":
		return a.pick([]string{a.word("near"), a.word("near"), a.tag + "x", a.tag + "y"})
	case "near":
		return "{" + a.tag + "}" + a.pick([]string{"a", "b"})
	case "own":
		return "{" + a.tag + "}f"
	case "seconds", "date":
		span := (a.spans[0] + 1) * spacing
		if a.spans = a.spans[1:]; word == "date" {
			span += a.began
		}
		return fmt.Sprint(span)
	case "millis":
		return a.word("seconds") + "000"
	case "datemillis":
		return a.word("date") + "000"
	}
	if from, ok := draws[word]; ok {
		return a.fill(a.pick(from))
	}
	return word
}

func (a *author) pipeline() (commands []string) {
	switch a.IntN(6) {
	case 0:
		return []string{a.fill("WATCH near")}
	case 1, 2:
		for range a.IntN(5) {
			commands = append(commands, a.fill(strings.ReplaceAll(a.pick(forms), "key", "near")))
		}
		return slices.Concat([]string{"MULTI"}, commands, []string{a.pick([]string{"EXEC", "EXEC", "EXEC", "DISCARD"})})
	}
	for range 1 + a.IntN(10) {
		commands = append(commands, a.fill(a.pick(forms)))
	}
	return append(commands, a.fill(a.pick(timedForms)))
}

func agree(command, ours, theirs string) bool {
	if name, _, _ := strings.Cut(command, " "); slices.Contains(timedForms, name+" key") && numberIn(theirs) > 0 {
		slack := spacing / 4
		if name[0] == 'P' {
			slack *= 1000
		}
		return max(numberIn(ours)-numberIn(theirs), numberIn(theirs)-numberIn(ours)) < slack
	}
	const oursForBoth = "ERR NX goes with no other option, and GT not with LT"
	return ours == strings.NewReplacer(
		"ERR NX and XX, GT or LT options at the same time are not compatible", oursForBoth,
		"ERR GT and LT options at the same time are not compatible", oursForBoth,
	).Replace(theirs)
}

// A twin is one client's connections to both servers.
type twin struct {
	ours, theirs   *caller
	watchesMissing bool
}

// follow sends a pipeline to both servers, and fails the test unless their answers agree.
//
// One difference is allowed: docs/applications/redis.md says that a watch on a missing key may abort a transaction needlessly.
// Redis has then applied the transaction and Cellstone has not. So it is sent to Cellstone once more, now with nothing
// watched, and those answers must agree. follow reports whether that happened.
func (w *twin) follow(t *testing.T, commands []string, told *[]string) (abortedNeedlessly bool) {
	if key, ok := strings.CutPrefix(commands[0], "WATCH "); ok && w.theirs.do("EXISTS "+key) == ":0" {
		w.watchesMissing = true
	}
	ours, theirs := w.ours.pipeline(commands...), w.theirs.pipeline(commands...)
	for i, command := range commands {
		*told = append(*told, command+" -> "+theirs[i])
		aborted := command == "EXEC" && strings.HasPrefix(ours[i], "nil")
		if aborted && w.watchesMissing && !agree(command, ours[i], theirs[i]) {
			abortedNeedlessly = true
			ours = w.ours.pipeline(commands...)
		}
		if !agree(command, ours[i], theirs[i]) {
			t.Fatalf("%s\nbut Cellstone said %s", strings.Join(*told, "\n"), ours[i])
		}
	}
	w.watchesMissing = w.watchesMissing && commands[0] != "MULTI"
	return abortedNeedlessly
}

// Each sequence is run once, and to its end.
func TestAnswersAreThoseOfRedis(t *testing.T) {
	const sequences = 60
	r, socket := newRig(t, patience), startRedis(t)
	var needlessAborts atomic.Int64
	inParallel(t, sequences, func(t *testing.T, seed int) { needlessAborts.Add(compare(t, r, socket, seed)) })
	t.Logf("watches aborted %d transactions needlessly", needlessAborts.Load())
	if needlessAborts.Load() > sequences/2 {
		t.Errorf("that is too many for %d sequences", sequences)
	}
}

// compare runs one sequence on new keys, and returns how many of its transactions were aborted needlessly.
func compare(t *testing.T, r *rig, socket string, seed int) (needlessAborts int64) {
	const pipelines = 40
	a := author{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), tag: unique(), began: int(time.Now().Unix())}
	a.spans = a.Perm(pipelines * 20)
	var twins [2]twin
	for i := range twins {
		twins[i] = twin{ours: r.connect(t), theirs: connect(t, "unix", socket)}
		defer twins[i].ours.Close()
		defer twins[i].theirs.Close()
	}
	twins[1].ours.expect("HELLO 3", "{")
	twins[1].theirs.expect("HELLO 3", "{")
	var told []string
	for range pipelines {
		if twins[a.IntN(2)].follow(t, a.pipeline(), &told) {
			needlessAborts++
		}
	}
	return needlessAborts
}

// inParallel runs subtests all at once, whatever -parallel says. They mostly wait for the disk.
func inParallel(t *testing.T, n int, test func(t *testing.T, i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { t.Run(fmt.Sprint(i), func(t *testing.T) { test(t, i) }) })
	}
	all.Wait()
}
