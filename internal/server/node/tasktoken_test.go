package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/jobs/runner"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// serviceWith returns a service whose one task writes its token to a file, and prints it. The fields are added to the
// job's YAML.
func serviceWith(t *testing.T, name, tokenFile, fields string) job.Spec {
	const form = `{name: %s, kind: service, pool: checkout, grace: 0s, env: {PASSWORD: hunter2}, %s
command: 'echo $CELLSTONE_TOKEN; echo $CELLSTONE_TOKEN > %s; exec sleep 600'}`
	if fields != "" {
		fields += ","
	}
	spec, err := job.Parse(fmt.Appendf(nil, form, name, fields, tokenFile))
	must(t, err)
	return spec
}

// A liveTask is a real process under a real lease.
type liveTask struct {
	spec      job.Spec
	tokenFile string
	token     string
}

// startTask runs a service of one task, and returns once the task has its token.
func startTask(t *testing.T, submitter adminapi.Client, name, fields string) *liveTask {
	t.Helper()
	dir, err := os.MkdirTemp("", "cellstone-tasks-") // A task of a root node could not enter t.TempDir.
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o777))
	task := &liveTask{tokenFile: filepath.Join(dir, "token")}
	must(t, os.WriteFile(task.tokenFile, nil, 0o600))
	must(t, os.Chmod(task.tokenFile, 0o666)) // Each run of a root node is another user.
	task.spec = serviceWith(t, name, task.tokenFile, fields)
	must(t, submit(t, submitter, task.spec))
	task.awaitNewToken(t)
	return task
}

func (task *liveTask) awaitNewToken(t *testing.T) {
	t.Helper()
	eventually(t, func(context.Context) error {
		text, _ := os.ReadFile(task.tokenFile)
		token, whole := strings.CutSuffix(string(text), "\n")
		if !whole || token == task.token {
			return errors.New("the task has not written a new token")
		}
		task.token = token
		return nil
	})
}

// killTasks ends the tasks of a node that has stopped, which would otherwise run until their leases end.
func killTasks(t *testing.T, dataDir string) {
	if dir, err := filepath.EvalSymlinks(dataDir); err == nil {
		must(t, runner.Sweep(context.Background(), dir))
	}
}

// decided repeats a call to the admin API until it succeeds or is forbidden, and returns which.
func decided(t *testing.T, call func(context.Context) error) (verdict error) {
	t.Helper()
	eventually(t, func(ctx context.Context) error {
		verdict = call(ctx)
		if e, ok := errors.AsType[*adminapi.Error](verdict); ok && e.Code == wire.RejectForbidden {
			return nil
		}
		return verdict
	})
	return verdict
}

func submit(t *testing.T, submitter adminapi.Client, spec job.Spec) error {
	t.Helper()
	return decided(t, func(ctx context.Context) error {
		_, err := submitter.SubmitJob(ctx, adminapi.SubmitRequest{Spec: spec})
		return err
	})
}

func (c *secureCell) as(token string) adminapi.Client {
	return adminapi.Client{Addr: c.nodes["a"].addr, Token: token}
}

// codeOf returns "ok", or the code of an error of the Go client.
func codeOf(_ client.Result, err error) string {
	if e, ok := errors.AsType[*client.Error](err); ok {
		return e.Code
	}
	return "ok"
}

func awaitCode(t *testing.T, what, want string, call func(context.Context) string) {
	t.Helper()
	eventually(t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if got := call(ctx); got != want {
			return fmt.Errorf("%s: got %s, want %s", what, got, want)
		}
		return nil
	})
}

// wantRights checks what a token may do with a table: "none", "read" or "write".
func (c *secureCell) wantRights(token, name, want string) {
	c.t.Helper()
	codes := map[string][2]string{"none": {"forbidden", "forbidden"}, "read": {"ok", "forbidden"}, "write": {"ok", "ok"}}
	table := c.table(token, name)
	awaitCode(c.t, "a read of "+name, codes[want][0], func(ctx context.Context) string {
		return codeOf(table.Get(ctx, "other"))
	})
	awaitCode(c.t, "a write to "+name, codes[want][1], func(ctx context.Context) string {
		return codeOf(table.Put(ctx, "other", []byte("1")))
	})
}

func TestATaskGetsNoMoreThanItsSubmitterAndItsFileAllow(t *testing.T) {
	c := startSecureCell(t)
	orders := adminapi.TableSpec{Name: "orders", Replicas: 3}
	eventually(t, func(ctx context.Context) error { return c.at("a").CreateTable(ctx, orders) })
	jobsOnly := c.as(c.token("jobs-only", 0, "jobs"))
	shop := c.as(c.token("shop", 0, "jobs", "read:default", "write:orders"))
	for name, test := range map[string]struct {
		submitter                   adminapi.Client
		fields, onDefault, onOrders string
	}{
		"no-rights": {jobsOnly, "", "none", "none"},
		"inherited": {shop, "", "read", "write"},
		"narrowed":  {c.at("a"), "tables: {read: orders}", "none", "read"},
		"declined":  {c.at("a"), "tables: {}", "none", "none"},
	} {
		task := startTask(t, test.submitter, name, test.fields)
		c.wantRights(task.token, "default", test.onDefault)
		c.wantRights(task.token, "orders", test.onOrders)
	}
	for _, greedy := range []string{"tables: {write: default}", "tables: {read: '*'}", "tables: {read: [orders, x]}"} {
		wantCode(t, submit(t, shop, serviceWith(t, "greedy", os.DevNull, greedy)), wire.RejectForbidden)
	}
	forged := serviceWith(t, "forged", os.DevNull, "")
	forged.Delegation.Tables.Write = []string{job.AllTables}
	_, err := jobsOnly.SubmitJob(deadline(t), adminapi.SubmitRequest{Spec: forged})
	wantCode(t, err, "bad_job")
}

func TestATasksTokenEndsWithItsLease(t *testing.T) {
	c := startSecureCell(t)
	task := startTask(t, c.at("a"), "brief", "")
	open := c.table(task.token, "default") // Its connection stays open throughout.
	get := func(ctx context.Context) string { return codeOf(open.Get(ctx, "key")) }
	awaitCode(t, "a read", "ok", get)

	eventually(t, func(ctx context.Context) error { return c.at("a").StopJob(ctx, "brief") })
	awaitCode(t, "a read", "lease_superseded", get)
	awaitCode(t, "a write", "lease_superseded", func(ctx context.Context) string {
		return codeOf(open.Put(ctx, "other", []byte("1")))
	})
	for _, n := range c.nodes {
		awaitCode(t, "a lookup", "lease_superseded", func(ctx context.Context) string {
			_, err := adminapi.Client{Addr: n.addr, Token: task.token}.Lookup(ctx, adminapi.LookupRequest{Name: "brief"})
			if e, ok := errors.AsType[*adminapi.Error](err); ok {
				return e.Code
			}
			return "ok"
		})
		awaitCode(t, "a read in JSON", "lease_superseded", func(ctx context.Context) string {
			_, header := c.fetch(ctx, n.addr, task.token, "/cellstone.v1.StoreService/Get", `{"key": "key"}`)
			return header.Get("Cellstone-Code")
		})
		awaitCode(t, "a read through Redis", "-REFUSED", func(context.Context) string {
			word, _ := askRedis(t, wire.Secured(wire.DialTCP, c.pin.Config()), n.addr, task.token, "GET key")
			return word
		})
	}
}

// fetch posts a body, or gets a page if the body is empty.
func (c *secureCell) fetch(ctx context.Context, addr, token, path, body string) (string, http.Header) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	req, err := http.NewRequestWithContext(ctx, method, "https://"+addr+path, strings.NewReader(body))
	must(c.t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	resp, err := adminapi.HTTPFor(c.admin).Do(req)
	if err != nil {
		return err.Error(), nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return string(text), resp.Header
}

func TestATasksTokenEndsWithItsSubmittersToken(t *testing.T) {
	c := startSecureCell(t)
	task := startTask(t, c.as(c.token("old", 0, "jobs", "write:default")), "shop", "")
	secure := wire.Secured(wire.DialTCP, c.pin.Config())
	_, native := hello(t, secure, c.nodes["b"].addr, wire.Hello{Purpose: wire.ForClient, Token: task.token})
	pong, redis := askRedis(t, secure, c.nodes["c"].addr, task.token, "PING")
	if native == nil || pong != "+PONG" {
		t.Fatalf("the task could not connect; Redis said %s", pong)
	}

	c.revoke("old")
	awaitHangUp(t, native)
	awaitHangUp(t, redis)
	for name := range c.nodes {
		c.refusedBy(name, task.token)
	}

	// The same file, submitted with another token, replaces the task by one whose token works.
	must(t, submit(t, c.as(c.token("new", 0, "jobs", "write:default")), task.spec))
	task.awaitNewToken(t)
	c.wantRights(task.token, "default", "write")
}

func TestAWeakerTokenCannotBorrowTheRightsOfAJob(t *testing.T) {
	c := startSecureCell(t)
	task := startTask(t, c.at("a"), "shop", "tables: {write: default}")
	weak := c.token("weak", 0, "jobs", "read:default")
	equal := c.token("equal", 0, "jobs", "write:default")

	scale := func(token string) error {
		return decided(t, func(ctx context.Context) error {
			return c.as(token).ScaleJob(ctx, adminapi.ScaleRequest{Name: "shop", Count: 1})
		})
	}
	wantCode(t, scale(weak), wire.RejectForbidden)
	must(t, scale(equal))
	wantCode(t, submit(t, c.as(weak), serviceWith(t, "shop", os.DevNull, "count: 5")), wire.RejectForbidden)

	// everything returns all that a token can see of the job, on every node.
	everything := func(ctx context.Context, token string) (seen string) {
		for _, n := range c.nodes {
			for path, body := range map[string]string{
				"/admin/v1/job-status":      `{"name": "shop"}`,
				"/admin/v1/task-output":     `{"job": "shop", "within": {"write": ["*"]}}`,
				"/console/v1/job?name=shop": "",
			} {
				text, _ := c.fetch(ctx, n.addr, token, path, body)
				seen += text
			}
		}
		return seen
	}
	eventually(t, func(ctx context.Context) error {
		// The token appears in the output of one node, and in the console of all three.
		seen := everything(ctx, equal)
		if strings.Count(seen, task.token) < 4 || !strings.Contains(seen, "hunter2") {
			return fmt.Errorf("a token with the job's rights sees only %s", seen)
		}
		return nil
	})
	seen := everything(deadline(t), weak)
	if strings.Contains(seen, task.token) || strings.Contains(seen, "hunter2") || strings.Contains(seen, "sleep") {
		t.Errorf("a weaker token sees %s", seen)
	}
}

func TestAWeakerTokenCannotStopAJobOrTakeItsName(t *testing.T) {
	c := startSecureCell(t)
	weak, equal := c.as(c.token("weak", 0, "jobs")), c.as(c.token("equal", 0, "jobs", "write:default"))
	for _, kind := range []string{"service", "batch"} {
		parse := func(tables string) job.Spec {
			spec, err := job.Parse(fmt.Appendf(nil, "{name: %s, kind: %[1]s, pool: checkout, grace: 0s, command: sleep 600, tables: %s}", kind, tables))
			must(t, err)
			return spec
		}
		stop := func(caller adminapi.Client) error {
			return decided(t, func(ctx context.Context) error { return caller.StopJob(ctx, kind) })
		}
		must(t, submit(t, c.at("a"), parse("{write: default}")))
		wantCode(t, stop(weak), wire.RejectForbidden)
		must(t, stop(equal))
		wantCode(t, submit(t, weak, parse("{}")), wire.RejectForbidden)
		must(t, submit(t, equal, parse("{}")))
		must(t, stop(weak))
	}
}
