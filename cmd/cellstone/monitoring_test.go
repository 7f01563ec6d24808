//go:build e2e

package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// fetch returns a status of zero if the node does not answer.
func fetch(url, token string) (status int, body string) {
	req, _ := http.NewRequest(http.MethodGet, url, nil)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func (sh shell) awaitPage(url, token string, want int, pattern string) (body string) {
	sh.t.Helper()
	sh.eventually(url+" shows "+pattern, func() bool {
		var status int
		status, body = fetch(url, token)
		return status == want && regexp.MustCompile(pattern).MatchString(body)
	})
	return body
}

func TestWatchingAFleet(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=1", "--node-flag=--log-format=json")
	sh.ok("job", "run", "--name=tidy", "--wait", "--", "true")
	sh.ok("loan", "create", "sale", "--nodes=1", "--for=1h", "--wait")
	sh.ok("put", "k", "v")
	url, token := "http://"+sh.node("east-1-n1")["addr"].(string), sh.ok("endpoints").object()["token"].(string)

	sh.subtest("metrics", func(sh shell) {
		sh.awaitPage(url+"/metrics/fleet", token, http.StatusOK, `(?s)cell_can_lose\S+ 1\n.*jobs\S+succeeded"} 1\n.*loan_lent_nodes\S+ 1\n`)
		var all string
		for _, node := range sh.ok("status").list("nodes") {
			text := sh.awaitPage("http://"+node["addr"].(string)+"/metrics", token, http.StatusOK, "cellstone_requests_total")
			check := exec.Command("promtool", "check", "metrics")
			check.Stdin, all = strings.NewReader(text), all+text
			if out, err := check.CombinedOutput(); err != nil {
				sh.t.Errorf("promtool: %v\n%s", err, out)
			}
		}
		if !regexp.MustCompile(`duration_seconds_count{kind="write"} [1-9]`).MatchString(all) {
			sh.t.Error("no node timed the write")
		}
	})

	sh.subtest("the console needs a token", func(sh shell) {
		sh.awaitPage(url+"/console", token, http.StatusOK, "<title>Cellstone")
		sh.awaitPage(url+"/console/v1/jobs", token, http.StatusOK, "tidy")
		for _, path := range []string{"", "/v1/fleet", "/v1/jobs", "/v1/job?name=tidy", "/v1/loans", "/v1/events"} {
			if body := sh.awaitPage(url+"/console"+path, "", http.StatusUnauthorized, ""); strings.Contains(body, "east-1") {
				sh.t.Errorf("%s gave %s", path, body)
			}
		}
	})

	sh.subtest("completion", func(sh shell) {
		for _, name := range []string{"bash", "zsh", "fish"} {
			sh.text("completion", name).exits(0).says("__complete")
		}
		for line, want := range map[string]string{
			"node drain east-1-b": "east-1-b1", "cell failover ": "east-1", "get k --table ": "default", "job logs t": "tidy",
			"loan return ": "sale", "maintenance start east-1/rack-2": "east-1/rack-2", "dev kill east east-1-n3": "east-1-n3",
		} {
			sh.eventually(line+" is completed", func() bool {
				return sh.text(slices.Concat([]string{"__complete", "--timeout=1m"}, strings.Split(line, " "))...).stdout == want+"\n:4\n"
			})
		}
	})

	sh.subtest("a node that is cut off is alive, and not ready", func(sh shell) {
		sh.awaitPage(url+"/readyz", "", http.StatusOK, "leaders ok")
		sh.ok("dev", "cut", "east-1-n1")
		sh.awaitPage(url+"/readyz", "", http.StatusServiceUnavailable, "leaders failed")
		sh.awaitPage(url+"/livez", "", http.StatusOK, "loop ok")
		sh.ok("dev", "heal")
		sh.awaitPage(url+"/readyz", "", http.StatusOK, "leaders ok")
	})

	sh.subtest("logs", func(sh shell) {
		log, _ := os.ReadFile(filepath.Join(sh.dir, "logs", "east-1-n1.log"))
		lines := strings.Split(string(log), "\n")
		for _, line := range lines[:max(len(lines)-1, 1)] { // The last may be half written.
			var record object
			if json.Unmarshal([]byte(line), &record); record["msg"] == nil || !contains(record, object{"from": object{"node": "east-1-n1"}}) {
				sh.t.Errorf("the log has %q", line)
			}
		}
	})
}

func TestCallsForADeadCellAreCounted(t *testing.T) {
	sh := newFleet(t, "--cells=2", "--nodes=3", "--batch=1")
	key, token := sh.keysIn("west-1", 1)[0], sh.ok("endpoints").object()["token"].(string)
	addr := sh.node("east-1-b1")["addr"].(string)
	sh.ok("dev", "kill", "west-1")

	addThroughJSON := func() {
		req, _ := http.NewRequest(http.MethodPost, "http://"+addr+"/cellstone.v1.StoreService/Add", strings.NewReader(`{"key": "`+key+`", "by": 1}`))
		req.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"500"}}
		resp, err := http.DefaultClient.Do(req)
		sh.must(err)
		if resp.Body.Close(); resp.StatusCode != http.StatusConflict {
			t.Fatalf("an add for a dead cell got %s", resp.Status)
		}
	}
	addThroughJSON()
	host, port, _ := strings.Cut(addr, ":")
	if out, _ := exec.Command("redis-cli", "-h", host, "-p", port, "--no-auth-warning", "-a", token, "GET", key).Output(); !strings.HasPrefix(string(out), "REFUSED") {
		t.Fatalf("a GET for a dead cell got %q", out)
	}
	_, page := fetch("http://"+addr+"/metrics/node", token)
	for _, want := range []string{`requests_total{kind="write",outcome="refused"} 1\n`, `requests_total{kind="read",outcome="refused"} 1\n`, `failed_requests_total\S+ [12]\n`} {
		if !regexp.MustCompile(want).MatchString(page) {
			t.Errorf("the metrics lack %s", want)
		}
	}
	sh.eventually("the console shows refusals", func() bool {
		addThroughJSON()
		_, feed := fetch("http://"+addr+"/console/v1/fleet", token)
		return regexp.MustCompile(`"refused":[1-9]`).MatchString(feed)
	})
}
