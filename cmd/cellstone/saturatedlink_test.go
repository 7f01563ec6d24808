//go:build e2e

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These tests put real TCP through a link of 2 Mbit/s with 6 s of queue, which tc tbf makes between network namespaces.
// They need root and a few idle cores, and take minutes, so they run only with CELLSTONE_SOAK set. The stories in
// internal/lab/sim/saturatedlink_test.go and the drill backlog/deep-queue are their counterparts in CI.

const (
	eastHost, westHost = "10.79.1.1", "10.79.2.1"
	linkBytesPerS      = 250_000
)

// A twoRegions is a cell in the east, and a cell and the directory in the west. Commands reach both without the link.
type twoRegions struct {
	t      *testing.T
	prefix string // Of its namespaces.
	dir    string
	binary string
	nodes  map[string][]*exec.Cmd // By cell.
}

func newTwoRegions(t *testing.T, nodes int) *twoRegions {
	if _, err := exec.LookPath("tc"); err != nil || os.Getuid() != 0 || os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("it needs CELLSTONE_SOAK, root and tc")
	}
	r := &twoRegions{t: t, prefix: "cs" + rand.Text()[:6] + "-", dir: t.TempDir(), binary: fleettest.PlainBinary(t)}
	r.nodes = map[string][]*exec.Cmd{}
	r.makeNetwork()
	directory := threeAddresses(westHost, 7501)
	r.startCell("directory", "west", westHost, 7501, 3, "--silence=1s")
	r.startCell("east-1", "east", eastHost, 7401, nodes, "--directory", directory)
	r.startCell("west-1", "west", westHost, 7401, nodes, "--directory", directory)
	r.await("the table was created", time.Minute, func() bool { return r.command("table", "create", "default").Run() == nil })
	r.await("the fleet settled", 2*time.Minute, func() bool { return r.status(westHost).Settled })
	return r
}

func threeAddresses(host string, port int) string {
	return fmt.Sprintf("%s:%d,%[1]s:%[3]d,%[1]s:%[4]d", host, port, port+1, port+2)
}

// ip runs that command in one of the namespaces.
func (r *twoRegions) ip(namespace, format string, args ...any) {
	r.mustRun("ip -n " + r.prefix + namespace + " " + fmt.Sprintf(format, args...))
}

func (r *twoRegions) mustRun(line string) {
	words := strings.Fields(line)
	if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		r.t.Fatalf("%s: %v: %s", line, err, out)
	}
}

func (r *twoRegions) makeNetwork() {
	for _, name := range []string{"east", "west", "router", "client"} {
		r.mustRun("ip netns add " + r.prefix + name)
		r.t.Cleanup(func() { r.mustRun("ip netns del " + r.prefix + name) })
		r.ip(name, "link set lo up")
	}
	r.mustRun("ip netns exec " + r.prefix + "router sysctl -qw net.ipv4.ip_forward=1")
	hosts := []string{eastHost, westHost}
	for i, region := range []string{"east", "west"} {
		r.ip(region, "addr add %s/32 dev lo", hosts[i])
		for peer, subnet := range map[string]int{"router": i, "client": 10 + i} {
			r.ip(region, "link add to-%s gso_max_segs 1 type veth peer name to-%s gso_max_segs 1 netns %s", peer, region, r.prefix+peer)
			r.ip(region, "addr add 10.78.%d.1/30 dev to-%s", subnet, peer)
			r.ip(peer, "addr add 10.78.%d.2/30 dev to-%s", subnet, region)
			r.ip(region, "link set to-%s up", peer)
			r.ip(peer, "link set to-%s up", region)
			r.ip(peer, "route add %s via 10.78.%d.1", hosts[i], subnet)
		}
		r.ip(region, "route add %s via 10.78.%d.2 src %s congctl cubic", hosts[1-i], i, hosts[i])
	}
}

func (r *twoRegions) narrow() {
	for _, region := range []string{"east", "west"} {
		r.mustRun("tc -n " + r.prefix + "router qdisc replace dev to-" + region + " root tbf rate 2mbit burst 8k latency 6s")
	}
}

func (r *twoRegions) commandIn(namespace string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.t.Context(), "ip", append([]string{"netns", "exec", r.prefix + namespace, r.binary}, args...)...)
	cmd.Env = append(os.Environ(), "CELLSTONE_TOKEN=a-long-admin-token-for-this-test", "CELLSTONE_ADDR="+eastHost+":7401,"+westHost+":7401")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (r *twoRegions) command(args ...string) *exec.Cmd { return r.commandIn("client", args...) }

// start runs a command until the test ends.
func (r *twoRegions) start(cmd *exec.Cmd) {
	if err := cmd.Start(); err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { cmd.Wait() })
}

func (r *twoRegions) startCell(cell, region, host string, port, nodes int, flags ...string) {
	for i := range nodes {
		name := fmt.Sprintf("%s-n%d", cell, i+1)
		node := r.commandIn(region, append([]string{
			"node", "run", "--ranges-per-node=2", "--name", name, "--cell", cell, "--region", region, "--domain", fmt.Sprint("rack-", i%3),
			"--listen", fmt.Sprintf("%s:%d", host, port+i), "--join", threeAddresses(host, port), "--data-dir", filepath.Join(r.dir, name),
			"--insecure", "--node-secret", "a-long-node-secret-for-this-test", "--no-disk-reserve", "--no-cgroups",
		}, flags...)...)
		r.start(node)
		r.nodes[cell] = append(r.nodes[cell], node)
	}
	r.await(cell+" was founded", time.Minute, func() bool {
		return r.command("cell", "init", "--addr", fmt.Sprintf("%s:%d", host, port), "--nodes", fmt.Sprint(nodes)).Run() == nil
	})
}

func (r *twoRegions) await(what string, limit time.Duration, done func() bool) {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("waited %v in vain until %s", limit, what)
		}
	}
}

func (r *twoRegions) status(host string) (status adminapi.Status) {
	out, _ := r.command("status", "--json", "--addr", host+":7401").Output()
	json.Unmarshal(out, &status) // A fleet that does not answer has no streams, and is not settled.
	return status
}

// stream returns the status of the stream from a cell, once its lag is known.
func (r *twoRegions) stream(home string) (found adminapi.StreamStatus) {
	r.await("status gave the lag of "+home, 20*time.Second, func() bool {
		for _, s := range r.status(westHost).Streams {
			if s.Home == home && s.Lag != nil {
				found = s
				return true
			}
		}
		return false
	})
	return found
}

// put writes a key, and returns the cell that took it. An error holds what the command printed.
func (r *twoRegions) put(key string, value []byte, flags ...string) (cell string, err error) {
	cmd := r.command(append([]string{"put", key, "--value-file", "-", "--json"}, flags...)...)
	cmd.Stdin = bytes.NewReader(value)
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	var answer struct{ Cell string }
	err = json.Unmarshal(out, &answer)
	return answer.Cell, err
}

// tagsOf returns some tags whose home is a cell.
func (r *twoRegions) tagsOf(cell string, count int) (tags []string) {
	for i := 0; len(tags) < count; i++ {
		tag := fmt.Sprintf("{tag-%d}", i)
		home, err := r.put(tag, []byte("v"))
		if err != nil {
			r.t.Fatal(err)
		}
		if home == cell {
			tags = append(tags, tag)
		}
	}
	return tags
}

// flood writes so many bytes a second to each cell, half of them to one tag, until it is stopped. Each write must be
// answered within 2 s, which shows that its home serves.
func (r *twoRegions) flood(bytesPerS, valueSize int) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	for _, tags := range [][]string{r.tagsOf("east-1", 16), r.tagsOf("west-1", 16)} {
		writers.Go(func() {
			ticker := time.NewTicker(time.Second * time.Duration(valueSize) / time.Duration(bytesPerS))
			defer ticker.Stop()
			for i := 0; ctx.Err() == nil; i++ {
				value := make([]byte, valueSize)
				rand.Read(value)
				tag := tags[i%2*(i/2%len(tags))]
				writers.Go(func() {
					if _, err := r.put(tag+"flood", value, "--timeout=2s"); err != nil && ctx.Err() == nil {
						r.t.Errorf("a home did not serve: %v", err)
						cancel()
					}
				})
				<-ticker.C
			}
		})
	}
	stop = func() {
		cancel()
		writers.Wait()
	}
	r.t.Cleanup(stop)
	return stop
}

func TestStreamsAdvanceAndDrainThroughASaturatedLink(t *testing.T) {
	const multiple, lasts = 2, 50 * time.Second
	r := newTwoRegions(t, 6)
	waiting := []string{r.tagsOf("east-1", 1)[0], r.tagsOf("west-1", 1)[0]}
	stop := r.flood(multiple*linkBytesPerS, 50_000)
	r.narrow()
	began := time.Now()
	time.Sleep(lasts / 4)

	// A stream at half of what the link allows takes this long to advance by its lag.
	lag := max(r.stream("east-1").Lag.Duration(), r.stream("west-1").Lag.Duration())
	timeout := fmt.Sprint("--timeout=", 2*multiple*lag+5*time.Second)
	var callers sync.WaitGroup
	report := func(what string, do func() error) {
		callers.Go(func() {
			asked := time.Now()
			if err := do(); err != nil {
				t.Errorf("with a lag of %v, %s failed: %v", lag, what, err)
			}
			t.Logf("with a lag of %v, %s took %v", lag, what, time.Since(asked).Round(time.Second))
		})
	}
	for _, tag := range waiting {
		report("a write that waits for its standby", func() error {
			_, err := r.put(tag+"order", []byte("v"), "--wait-remote", timeout)
			return err
		})
	}
	for i := range 4 {
		report("a job's submission", func() error {
			out, err := r.command("job", "run", "--name", fmt.Sprint("job-", i), "--pool=checkout", timeout, "--", "true").CombinedOutput()
			if err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return nil
		})
	}
	time.Sleep(time.Until(began.Add(lasts)))
	for _, home := range []string{"east-1", "west-1"} {
		elapsed := time.Since(began)
		advanced := elapsed - r.stream(home).Lag.Duration()
		t.Logf("the stream from %s advanced at %d%% of what the link allows", home, 100*multiple*advanced/elapsed)
		if advanced < elapsed/multiple/2 {
			t.Errorf("the stream from %s advanced by only %v in %v", home, advanced, elapsed)
		}
	}
	stop()
	stopped := time.Now()
	r.await("the backlog drained", (2*multiple-1)*stopped.Sub(began), func() bool {
		return max(r.stream("east-1").Lag.Duration(), r.stream("west-1").Lag.Duration()) < 3*time.Second
	})
	t.Logf("the backlog drained in %v", time.Since(stopped).Round(time.Second))
	callers.Wait()
}

// The largest values are written at eight times the link's rate. Then the west's cell is lost. Its standby is across the
// link from the directory.
func TestHomesServeBehindASaturatedLinkAndCanBeFailedOver(t *testing.T) {
	r := newTwoRegions(t, 6)
	tag := r.tagsOf("west-1", 1)[0]
	stop := r.flood(8*linkBytesPerS, 1<<20)
	acknowledged := map[string]time.Time{}
	writeFor := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
			key := fmt.Sprint(tag, len(acknowledged))
			if _, err := r.put(key, []byte("v"), "--timeout=2s"); err != nil {
				t.Fatalf("a home did not serve: %v", err)
			}
			acknowledged[key] = time.Now()
		}
	}
	writeFor(3 * time.Second)
	r.narrow()
	writeFor(40 * time.Second)
	stop()
	for _, node := range r.nodes["west-1"] {
		node.Process.Kill()
	}
	killed := time.Now()

	out, err := r.command("cell", "failover", "west-1", "--max-loss=2m", "--json", "--addr", westHost+":7501").Output()
	var failover adminapi.Failover
	if err != nil || json.Unmarshal(out, &failover) != nil || failover.Loss == nil {
		t.Fatalf("the failover gave %v: %s", err, out)
	}
	var dropped time.Duration
	for key, at := range acknowledged {
		if r.command("get", key, "--addr", eastHost+":7401").Run() != nil {
			dropped = max(dropped, killed.Sub(at))
		}
	}
	t.Logf("the failover stated %v, and dropped %v of writes", failover.Loss.Duration(), dropped.Round(time.Second/10))
	if dropped == 0 || dropped > failover.Loss.Duration() {
		t.Error("it should have dropped some writes, and no more than it stated")
	}
}

func TestABackupAndARestoreCrossANarrowLink(t *testing.T) {
	r := newTwoRegions(t, 3)
	if _, err := r.command("table", "create", "local", "--no-standby").Output(); err != nil {
		t.Fatal(err)
	}
	for i, far := 0, 0; far < 6; i++ {
		value := make([]byte, 1<<20)
		rand.Read(value)
		cell, err := r.put(fmt.Sprint("key-", i), value, "--table=local")
		if err != nil {
			t.Fatal(err)
		}
		if cell == "east-1" {
			far++
		}
	}
	other := newTwoRegions(t, 3)
	r.narrow()
	other.narrow()
	dir := filepath.Join(t.TempDir(), "backup")
	for _, cmd := range []*exec.Cmd{
		r.command("backup", "create", dir, "--addr", westHost+":7401"),
		other.command("backup", "restore", dir, "--addr", westHost+":7401"),
	} {
		began := time.Now()
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", cmd.Args[5:7], err, out)
		}
		t.Logf("%v took %v", cmd.Args[5:7], time.Since(began).Round(time.Second))
	}
}
