//go:build e2e

package redis_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"github.com/cellstone/cellstone/internal/auth/ca"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// startFleet returns a cell whose nodes wait for as long as a slow machine needs.
func startFleet(t testing.TB, tls bool) (*localfleet.Fleet, []localfleet.Node) {
	fleet := fleettest.Up(t, localfleet.Spec{
		Shape: localfleet.Shape{Cells: 1, Nodes: 3, Domains: 3, TLS: tls}, NodeFlags: []string{"--redis-timeout=" + patience.String()},
	})
	all, err := fleet.Nodes()
	must(t, err)
	return fleet, all
}

// A target is a node's listener.
type target struct{ host, port, token string }

func targetOf(fleet *localfleet.Fleet, node localfleet.Node) target {
	host, port, _ := net.SplitHostPort(node.Addr)
	return target{host, port, fleet.Token()}
}

// tool runs redis-cli or redis-benchmark.
func (to target) tool(t testing.TB, name, stdin, args string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, append([]string{"-h", to.host, "-p", to.port, "-a", to.token}, strings.Fields(args)...)...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", name, args, err, out)
	}
	return string(out)
}

func TestOnRealNodes(t *testing.T) {
	fleet, nodes := startFleet(t, false)
	t.Run("redis-cli", func(t *testing.T) { useCLI(t, targetOf(fleet, nodes[0])) })
	t.Run("redis-benchmark", func(t *testing.T) { useBenchmark(t, targetOf(fleet, nodes[1])) })
	t.Run("redis-py", func(t *testing.T) {
		path := fleettest.PythonPath(t, "testdata/requirements.txt")
		inTime(t, func() error { return usePython(t.Context(), path, targetOf(fleet, nodes[2])) })
	})
	t.Run("go-redis", func(t *testing.T) {
		inTime(t, func() error { return useGo(t.Context(), targetOf(fleet, nodes[0])) })
	})
	t.Run("a node is killed", func(t *testing.T) { killUnderLoad(t, fleet, nodes) })
}

func TestRedisCLIOverTLS(t *testing.T) {
	fleet, nodes := startFleet(t, true)
	args := "--no-auth-warning --tls --cacert " + filepath.Join(fleet.AuthorityDir(), ca.CertFile) + " incr visits"
	if got := targetOf(fleet, nodes[0]).tool(t, "redis-cli", "", args); got != "1\n" {
		t.Errorf("redis-cli printed %q", got)
	}
}

// The cell cannot answer, so the WATCH lasts until its deadline. The INCR waits in the kernel meanwhile, encrypted.
func TestAWaitInTheKernelCountsOverTLS(t *testing.T) {
	fleet := fleettest.Up(t, localfleet.Spec{Shape: localfleet.Shape{Cells: 1, Nodes: 3, Domains: 3, TLS: true}})
	nodes, err := fleet.Nodes()
	must(t, err)
	roots := x509.NewCertPool()
	root, err := os.ReadFile(filepath.Join(fleet.AuthorityDir(), ca.CertFile))
	must(t, err)
	roots.AppendCertsFromPEM(root)
	c := goredis.NewClient(&goredis.Options{
		Addr: nodes[0].Addr, Password: fleet.Token(), TLSConfig: &tls.Config{RootCAs: roots}, ReadTimeout: patience, MaxRetries: -1,
	})
	defer c.Close()
	ctx := t.Context()
	eventually(t, "a key is written", func() bool { return c.Set(ctx, "key", 1, 0).Err() == nil })

	must(t, fleet.Kill(nodes[1].Name, nodes[2].Name))
	pipeline := c.Pipeline()
	pipeline.Set(ctx, "key", 2, 0)
	pipeline.Do(ctx, "WATCH", "key")
	for range 8 {
		pipeline.Echo(ctx, strings.Repeat("x", 16<<10))
	}
	incr := pipeline.Incr(ctx, "count")
	pipeline.Exec(ctx)
	if err := incr.Err(); err == nil || !strings.Contains(err.Error(), waitedTooLong) {
		t.Errorf("the INCR got %v", err)
	}
}

// inTime runs a library with its default timeout of a few seconds, after which it repeats commands. A
// failure that took so long may be the machine's doing, and is tried again on new keys.
func inTime(t *testing.T, use func() error) {
	eventually(t, "the library had its answers in time", func() bool {
		began := time.Now()
		err := use()
		if time.Since(began) < 3*time.Second {
			must(t, err)
		} else if err != nil {
			t.Log(err)
		}
		return err == nil
	})
}

func useCLI(t *testing.T, to target) {
	for _, c := range []struct{ stdin, args, want string }{
		{"", "set greeting hello", "OK\n"},
		{"", "-3 get greeting", "hello\n"},
		{"MULTI\nINCR {n}\nINCRBY {n} 5\nEXEC\n", "", "OK\nQUEUED\nQUEUED\n1\n6\n"},
		{strings.Repeat("INCR {n}\r\n", 500), "--pipe --pipe-timeout 0", "errors: 0, replies: 500\n"},
		{"", "get {n}", "506\n"},
		{"", "hset h f v", "ERR unknown command 'HSET'"},
	} {
		if got := to.tool(t, "redis-cli", c.stdin, "--no-auth-warning "+c.args); !strings.Contains(got, c.want) {
			t.Errorf("redis-cli %s printed %q, not %q", c.args, got, c.want)
		}
	}
}

var rate = regexp.MustCompile(`([0-9.]+|inf) requests per second`)

func useBenchmark(t *testing.T, to target) {
	out := to.tool(t, "redis-benchmark", "", "-q -n 500 -t ping,set,get,incr,mset") + to.tool(t, "redis-benchmark", "", "-q -n 1600 -t set -P 16 -r 100000")
	if len(rate.FindAllString(out, -1)) != 7 || strings.Contains(out, "WARN") || strings.Contains(out, "rror") {
		t.Errorf("redis-benchmark printed:\n%s", out)
	}
	if counted := to.tool(t, "redis-cli", "", "--no-auth-warning get counter:__rand_int__"); numberIn(strings.TrimSpace(counted)) < 500 {
		t.Errorf("its 500 increments came to %s", counted)
	}
}

func usePython(ctx context.Context, path string, to target) error {
	cmd := exec.CommandContext(ctx, "python3", "testdata/client.py", to.host, to.port, to.token, unique())
	cmd.Env = append(os.Environ(), "PYTHONPATH="+path)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

func useGo(ctx context.Context, to target) (err error) {
	r := goredis.NewClient(&goredis.Options{Addr: net.JoinHostPort(to.host, to.port), Password: to.token})
	defer r.Close()
	expect := func(got any, want string) {
		if !strings.HasSuffix(fmt.Sprint(got), want) {
			err = errors.Join(err, fmt.Errorf("got %v, want %s", got, want))
		}
	}
	key := "{" + unique() + "}"
	expect(r.Set(ctx, key, 5, 1000*time.Hour), ": OK")
	expect(r.SetNX(ctx, key, 6, time.Hour), ": false")
	expect(r.TTL(ctx, key).Val().Round(time.Hour), "1000h0m0s")
	expect(r.MGet(ctx, key, unique()), ": [5 <nil>]")
	expect(r.Get(ctx, unique()).Err(), goredis.Nil.Error())
	expect(r.Do(ctx, "CELLSTONE.TAKE", key, 2, "order-1"), ": [1 3]")
	expect(r.LPush(ctx, key, 1), "expiry and transactions")

	twice := func(p goredis.Pipeliner) error { p.Incr(ctx, key); p.Incr(ctx, key); return nil }
	replies, _ := r.Pipelined(ctx, twice)
	expect(replies, ": 5]")
	expect(r.Watch(ctx, func(tx *goredis.Tx) error { _, err := tx.TxPipelined(ctx, twice); return err }, key), "<nil>")
	expect(r.Watch(ctx, func(tx *goredis.Tx) error {
		r.Decr(ctx, key)
		_, err := tx.TxPipelined(ctx, twice)
		return err
	}, key), goredis.TxFailedErr.Error())
	expect(r.GetDel(ctx, key), ": 6")
	return err
}

// go-redis sends a whole pipeline again if its first command meets certain errors.
func TestGoRedisDoesNotRepeatWhatTheListenerRefuses(t *testing.T) {
	r, key := newRig(t, time.Nanosecond), unique()
	c := goredis.NewClient(&goredis.Options{Addr: r.addr, Password: "admin", ReadTimeout: patience, DialTimeout: patience})
	defer c.Close()
	sent := new(countedArgument)
	replies, _ := c.Pipelined(t.Context(), func(p goredis.Pipeliner) error { return p.Set(t.Context(), key, sent, 0).Err() })
	if err := replies[0].Err(); !strings.HasPrefix(fmt.Sprint(err), "REFUSED") || *sent != 1 {
		t.Fatalf("it was sent %d times, and got %v", *sent, err)
	}
}

type countedArgument int

func (a *countedArgument) MarshalBinary() ([]byte, error) { *a++; return nil, nil }
