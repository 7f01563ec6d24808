//go:build e2e

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// runAnybodysJobs lets a test submit jobs with a token that is no admin's, even if the test does not run as root.
var runAnybodysJobs = fmt.Sprint("--node-flag=--trust-tasks=", os.Geteuid() != 0)

func (r reply) field(name string) string {
	r.t.Helper()
	text, _ := r.object()[name].(string)
	if text == "" {
		r.t.Fatalf("there is no %s in %v", name, r)
	}
	return text
}

// insist repeats a command until it succeeds. A token may have missed a node that was starved.
func (sh shell) insist(args ...string) (r reply) {
	sh.t.Helper()
	sh.eventually(strings.Join(args, " "), func() bool { r = sh.run(args...); return r.exit == 0 })
	return r
}

// awaitFailure repeats a command until it fails in one way.
func (sh shell) awaitFailure(code string, args ...string) {
	sh.t.Helper()
	sh.eventually(strings.Join(args, " ")+" is "+code, func() bool {
		r := sh.run(args...)
		return r.exit == 3 && strings.Contains(r.stderr, "("+code+")")
	})
}

func (sh shell) awaitEvent(want string) {
	sh.t.Helper()
	sh.eventually("the log has: "+want, func() bool {
		r := sh.run("events")
		return r.exit == 0 && slices.ContainsFunc(r.list("events"), func(e object) bool {
			return fmt.Sprint(e["actor"], ": ", e["action"], " ", e["subject"]) == want
		})
	})
}

// newToken tries other names, since an attempt that timed out may have taken one.
func (sh shell) newToken(prefix string, roles ...string) (made reply) {
	sh.t.Helper()
	attempt := 0
	sh.eventually("a token is made", func() bool {
		attempt++
		made = sh.run("token", "create", fmt.Sprint(prefix, attempt), "--role", strings.Join(roles, ","))
		return made.exit == 0
	})
	return made
}

// spareAddrs returns addresses that no other test uses.
func spareAddrs(t *testing.T, count int) []string {
	lender := newFleet(t, fmt.Sprint("--nodes=", count), "--batch=0") // Of ports.
	lender.ok("dev", "down")
	var addrs []string
	for _, node := range lender.ok("dev", "list").list("nodes") {
		addrs = append(addrs, node["addr"].(string))
	}
	return addrs
}

// TestASecureCellByHand follows docs/operations/deploy.md.
func TestASecureCellByHand(t *testing.T) {
	t.Parallel()
	addrs := spareAddrs(t, 4)
	machine, folder := newShell(t), filepath.Join(t.TempDir(), "authority")
	keys := machine.ok("init", "--authority", folder, "--join", strings.Join(addrs[:3], ","))
	if !strings.HasSuffix(keys.field("join_command"), keys.field("authority_hash")) {
		t.Errorf("the join command lacks the hash: %v", keys)
	}
	run := func(command string, i int, more ...string) []string {
		blanks := strings.NewReplacer("NAME", fmt.Sprint("m", i), "DOMAIN", fmt.Sprint("rack-", i), "/var/lib/cellstone", t.TempDir(), "HOST:7400", addrs[i])
		before, token, _ := strings.Cut(command, "--join-token")
		return slices.Concat(strings.Fields(blanks.Replace(before))[1:], []string{"--join-token=" + strings.TrimSpace(token)}, more)
	}
	machine.run(run(keys.field("join_command"), 0, "--join-token=")...).fails(2, "bad_config").says("--insecure")
	machine.start(run(keys.field("join_command"), 1)...) // It waits for the signer.
	machine.start(run(keys.field("join_command"), 0, "--authority", folder)...)
	machine.start(run(keys.field("join_command"), 2)...)

	sh := machine.withEnv("CELLSTONE_ADDR="+strings.Join(addrs[:3], ","), "CELLSTONE_TOKEN="+keys.field("token"))
	sh.ok("cell", "init")
	sh.insist("put", "k", "v")
	sh.awaitFailure("forbidden", "status", "--token", keys.field("join_token"))
	sh.awaitFailure("unauthenticated", "get", "k", "--token=")

	invitation := sh.newToken("rack", "join")
	sh.awaitFailure("forbidden", "status", "--addr", addrs[0], "--token", invitation.field("token")) // So the signer knows it.
	late := machine.start(run(invitation.field("join_command"), 3, "--pool=batch")...)
	sh.eventually("m3 is live", func() bool { return strings.Contains(sh.run("status").stdout, `"name":"m3"`) })
	sh.eventually("m3 is removed", func() bool { return sh.run("node", "remove", "m3").exit <= 1 })
	late.awaitOutput("removed from the")
	sh.awaitFailure("unauthenticated", "status", "--token", invitation.field("token"))
	sh.awaitEvent(invitation.field("name") + ": node join east-1/m3")
	sh.awaitEvent("admin: node remove m3")
}

func TestAFleetWithTLSNeedsNoDirectoryForTokens(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0", "--tls", runAnybodysJobs)
	sh.insist("endpoints").says("https://")
	carol := sh.newToken("carol", "jobs", "write:default")
	const script = `until "$0" put by-task "$CELLSTONE_TOKEN"; do sleep 1; done; exec sleep 3600`
	sh.insist("job", "run", "--token", carol.field("token"), "--name=writer", "--pool=checkout", "--", "sh", "-c", script, fleettest.Binary(t))
	task := sh.insist("get", "by-task").field("value")
	sh.insist("token", "revoke", "--job", "writer")
	sh.awaitFailure("unauthenticated", "get", "by-task", "--token", task, "--timeout=10s")

	sh.ok("dev", "kill", "directory")
	east := sh.withEnv("CELLSTONE_ADDR="+sh.addrOf("east-1-n1"), "CELLSTONE_TOKEN="+sh.insist("endpoints").field("token"))
	west := east.withEnv("CELLSTONE_ADDR=" + sh.addrOf("west-1-n2"))
	made := east.newToken("reader", "read:default")
	reader := west.withEnv("CELLSTONE_TOKEN=" + made.field("token"))
	reader.insist("get", "by-task")
	reader.awaitFailure("forbidden", "put", "by-task", "no")
	reader.awaitFailure("forbidden", "job", "stop", "writer")

	sh.ok("dev", "cut", "west-1")
	east.insist("token", "revoke", made.field("name"))
	sh.ok("dev", "heal")
	reader.awaitFailure("unauthenticated", "status")
	west.awaitEvent("admin: token revoke " + made.field("name"))
	west.awaitEvent(carol.field("name") + ": job run writer")
}

func TestARevocationAtANodeThatKnowsNoCellDoesNotClaimSuccess(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0", "--tls")
	made := sh.newToken("shop", "look")
	lone := sh.ok("dev", "list", "directory").list("nodes")[0]
	there := sh.withEnv("CELLSTONE_ADDR="+lone["addr"].(string), "CELLSTONE_TOKEN="+sh.insist("endpoints").field("token"))
	there.insist("events", "--token", made.field("token"))
	sh.ok("dev", "kill", "directory")
	sh.ok("dev", "restart", lone["name"].(string))
	there.insist("token", "list")
	there.run("token", "revoke", made.field("name"), "--timeout=1m").fails(4, "revocation_unconfirmed")
}

func TestATokenThatIsTypedInTheWrongPlaceIsShownNowhere(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=1", "--nodes=3", "--tls", "--batch=0")
	made := sh.newToken("alice", "write:default")
	token := made.field("token")
	secret := strings.Split(token, ".")[1]
	var shown string
	for _, typed := range []string{
		"token revoke --job TOKEN", "token revoke --node TOKEN", "token create TOKEN --role look", "token create bob --role TOKEN",
		"table create TOKEN", "job stop TOKEN", "node remove TOKEN", "status --timeout TOKEN", "TOKEN",
	} {
		r := sh.run(strings.Fields(strings.Replace(typed, "TOKEN", token, 1))...)
		if shown += r.stdout + r.stderr; r.exit == 0 {
			t.Errorf("%s succeeded", typed)
		}
	}
	if sh.run("token", "revoke", secret).exit == 0 {
		t.Error("a part of a token was taken for its name")
	}
	sh.insist("token", "revoke", token)
	sh.awaitFailure("unauthenticated", "status", "--token", token)
	sh.awaitEvent("admin: token revoke " + made.field("id"))
	shown += sh.insist("events").stdout
	for _, node := range sh.ok("dev", "list").list("nodes") {
		shown += sh.logOf(node)
	}
	for line := range strings.Lines(shown) {
		if strings.Contains(line, secret) {
			t.Errorf("the secret is in %s", line)
		}
	}
}

// The task runs in one cell, and its token is tried on keys that live in each of the two.
func TestATasksTokenIsLimitedInEveryCell(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=0", runAnybodysJobs)
	for _, region := range []string{"east", "west"} {
		sh.insist("table", "create", "open-"+region, "--regions="+region)
		sh.insist("table", "create", "closed-"+region, "--regions="+region)
	}
	carol := sh.newToken("carol", "jobs", "write:open-east", "write:open-west")
	asCarol := sh.withEnv("CELLSTONE_TOKEN=" + carol.field("token"))
	asCarol.awaitFailure("forbidden", "job", "run", "--name=greedy", "--read=closed-east", "--", "true")
	start := func(name string) shell {
		asCarol.insist("job", "run", "--name="+name, "--pool=checkout", "--region=east", "--read=open-east,open-west",
			"--", "sh", "-c", "echo $CELLSTONE_TOKEN; exec sleep 3600")
		var lines []object
		sh.eventually("the task prints its token", func() bool {
			lines = asCarol.insist("job", "logs", name).list("lines")
			return len(lines) > 0
		})
		return sh.withEnv("CELLSTONE_TOKEN=" + lines[len(lines)-1]["text"].(string))
	}
	stopped, orphaned := start("stopped"), start("orphaned")
	for _, region := range []string{"east", "west"} {
		sh.insist("put", "key", "value", "--table=open-"+region)
		stopped.insist("get", "key", "--table=open-"+region)
		orphaned.insist("get", "key", "--table=open-"+region)
		stopped.awaitFailure("forbidden", "put", "key", "other", "--table=open-"+region)
		stopped.awaitFailure("forbidden", "get", "key", "--table=closed-"+region)
	}
	dave := sh.newToken("dave", "jobs").field("token")
	sh.awaitFailure("forbidden", "job", "logs", "stopped", "--token", dave)

	sh.insist("job", "stop", "stopped")
	for _, region := range []string{"east", "west"} {
		stopped.awaitFailure("lease_superseded", "get", "key", "--table=open-"+region)
	}
	sh.insist("token", "revoke", carol.field("name"))
	for _, node := range []string{"east-1-n1", "west-1-n1"} {
		orphaned.awaitFailure("unauthenticated", "get", "key", "--table=open-west", "--addr", sh.addrOf(node))
	}
}

func TestNodesThatCannotHideTheirKeysRunOnlyTheJobsOfAdmins(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--cells=1", "--nodes=3", "--batch=1", "--node-flag=--task-user=root")
	sh.insist("job", "run", "--name=trusted", "--wait", "--", "true")
	carol := sh.newToken("carol", "jobs").field("token")
	sh.insist("job", "list", "--token", carol)
	sh.awaitFailure("forbidden", "job", "run", "--name=untrusted", "--token", carol, "--", "true")
}

func (sh shell) addrOf(name string) string {
	return sh.ok("dev", "list", name).list("nodes")[0]["addr"].(string)
}

func (sh shell) logOf(node object) string {
	log, err := os.ReadFile(filepath.Join(sh.dir, "logs", fmt.Sprint(node["name"], ".log")))
	if err != nil {
		sh.t.Fatal(err)
	}
	return string(log)
}
