//go:build e2e

package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// hostile would run, or add an element, if it were ever taken for markup.
const hostile = `"'></a></script><img id=planted src=x onerror=window.planted=1>`

const unharmed = `!("planted" in window) && all("img, iframe").length === 0 && all("script").length === 1`

// cellstone runs a command on a local fleet, and returns the strings of its JSON.
func cellstone(t *testing.T, fleet *localfleet.Fleet, args ...string) (fields map[string]string) {
	t.Helper()
	cmd := exec.Command(fleettest.Binary(t), append([]string{"--json", "--dir", fleet.Dir(), "--timeout", fleettest.Patience.String()}, args...)...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CELLSTONE_") })
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%q: %v: %s", args, err, out)
	}
	json.Unmarshal(out, &fields) // It skips what is not a string.
	return fields
}

// keepWriting adds to one key until the test ends.
func keepWriting(t *testing.T, fleet *localfleet.Fleet) {
	addrs, _ := fleet.Addrs()
	c, err := client.New(client.Config{Addrs: addrs, Token: fleet.Token()})
	if err != nil {
		t.Fatal(err)
	}
	var writing sync.WaitGroup
	for range 4 {
		writing.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				c.Table("default").Add(t.Context(), "stock", 1)
			}
		})
	}
	t.Cleanup(func() {
		writing.Wait()
		c.Close()
	})
}

func TestARealFleetInABrowser(t *testing.T) {
	fleet := fleettest.Up(t, localfleet.Spec{Shape: localfleet.Shape{Cells: 2, Nodes: 3, Batch: 1, Domains: 3}})
	keepWriting(t, fleet)
	endpoints, b := cellstone(t, fleet, "endpoints"), newTab(t)
	page, _, _ := strings.Cut(endpoints["console"], "#")

	t.Log("Without a good token there is only a way to sign in.")
	b.open(page)
	b.awaitText("#sign-in", "needs a token")
	b.await(`(all("#token")[0].value = "wrong") && (all("#sign-in")[0].requestSubmit() ?? true)`)
	b.awaitText("#refusal", "That token is wrong")
	b.await(`!document.body.innerText.includes("east-1")`)

	t.Log("The link signs in, and the token leaves the address.")
	b.open(endpoints["console"])
	b.await(`all("#cells [data-node]").length === 8 + 9 && location.href === %q && document.cookie === ""`, page)
	b.awaitText(`[data-cell="west-1"]`, "can lose 1 more")
	b.awaitText("#figures", `[1-9][\d,]* requests/s[^]*[\d.]+ m?s p99`)
	b.awaitText(`[data-home="east-1"]`, `[\d.]+ m?s\s+[\d.]+ s of writes`)
	b.awaitText("#ranges", `#\d+\s+default`)

	t.Log("One batch node is lent, and the other has room for only one task.")
	cellstone(t, fleet, "loan", "create", "sale", "--nodes=1", "--for=1h", "--wait")
	cellstone(t, fleet, "job", "run", "--name=report", "--count=2", "--memory=6GiB", "--", "sh", "-c", `echo "$0"; exec sleep 3600`, hostile)
	b.awaitText("#loans", `sale[^]*active\s+1 of 1`)
	b.await(`all("#cells [data-node].lent").length === 1`)
	b.awaitText("#jobs .reason", "no room for")
	b.awaitText("#events", "job run report")
	b.click("#jobs a")
	b.awaitText("#detail .output", regexp.QuoteMeta(hostile))
	b.await(unharmed)
	b.photograph("job")
	b.click("#detail .close")

	t.Log("A rack dies, and then the node that serves the page.")
	nodes, _ := fleet.Nodes()
	own := nodes[slices.IndexFunc(nodes, func(n localfleet.Node) bool { return n.Addr == endpoints["grpc"] })]
	other := map[string]string{"east-1": "west-1", "west-1": "east-1"}[own.Cell]
	cellstone(t, fleet, "dev", "kill", other+"/rack-3")
	b.awaitText(fmt.Sprintf("[data-cell=%q]", other), "can lose no more")
	b.awaitText("#cells .domain.dark", "rack-3")
	b.awaitText("#problems", other)
	b.photograph("rack")
	b.await(`performance.getEntriesByType("resource").every((r) => r.name.startsWith(%q))`, page)
	cellstone(t, fleet, "dev", "kill", own.Name)
	b.awaitText("#contact", "No news for")
	cellstone(t, fleet, "dev", "restart", own.Name)
	b.awaitText("#contact", "live at")

	t.Log("Another site, in the same tab, gets nothing.")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<title>elsewhere</title>") }))
	defer site.Close()
	b.open(site.URL)
	got, err := run(b, chromedp.Evaluate[string](fmt.Sprintf(
		`fetch(%q, {credentials: "include"}).then((r) => r.text(), () => "blocked " + sessionStorage.length)`, page+"/v1/fleet"), chromedp.EvalAwaitPromise))
	if got != "blocked 0" {
		t.Errorf("it got %q, %v", got, err)
	}
}

func serve(t *testing.T, s *stage) tab {
	server := httptest.NewServer(s.as(access.RoleAdmin))
	t.Cleanup(server.Close)
	b := newTab(t)
	b.open(server.URL + Path)
	return b
}

func TestAThousandNodesStayReadable(t *testing.T) {
	s := newStage(t)
	s.status = festival(0)
	s.loans = []adminapi.Loan{{Name: "festival", State: adminapi.Active, From: "batch", To: "checkout", Nodes: 243, Lent: 243, Ends: time.Now().Add(9 * time.Hour)}}
	for i := range maxJobs + 100 {
		s.jobs = append(s.jobs, jobOn(fmt.Sprint("reindex-", i), "east-1-n37", "east-2-n38"))
	}
	b := serve(t, s)
	b.await(`all("#cells [data-node]").length === 1026 + 3 && all(".region").length === 3 && all(".cell").length === 27`)
	b.await(`all("#cells")[0].offsetHeight < 700 && all("#cells [data-node]").every((n) => n.offsetWidth >= 7)`)
	b.await(`all("html, #streams .scroll").every((e) => e.scrollWidth <= e.clientWidth)`)
	b.awaitText(`[data-cell="west-7"]`, "no answer")
	b.awaitText("#figures", `at least [\d,]+/s refused`)
	b.awaitText(`[data-cell="north-5"]`, "refusing 5.2K/s")
	b.awaitText(`[data-home="west-7"] .loss`, "^103 s of writes$")
	b.awaitText("#streams .loss", "^unknown$")
	b.awaitText("#jobs", "And 100 more jobs")

	b.eventually("a node that keeps dying to be noticed", func() error {
		s.change(func() {
			s.status = festival(s.calls["status"])
			s.status.Nodes[0].State = []adminapi.NodeState{adminapi.Live, adminapi.Dead}[s.calls["status"]%2]
		})
		return b.check(`all("#events")[0].innerText.includes("east-1-n1 became dead") && all('[data-node="east-1-n1"].dead').length === 1`)
	})
	b.photograph("thousand")
	b.click(`[data-cell="east-3"]`)
	b.awaitText("#detail tbody tr:first-child", `east-3-n2\s+rack-2\s+checkout\s+dead`)
	b.photograph("cell")
}

func TestThePageShowsTeamsPreemptionsAndSchedules(t *testing.T) {
	s, nightly := afterAFailover(t), jobOn("index")
	nightly.Team, nightly.Preemptible, nightly.Counts.Preemptions, nightly.NextRun = "search", true, 3, time.Now().Add(time.Hour)
	s.jobs = []adminapi.JobStatus{nightly}
	quota := adminapi.Quota{Team: "search", Quota: job.Quota{CPU: new(40 * job.Core), MaxPriority: new(60)}}
	s.teams.Quotas = []adminapi.QuotaUse{{Quota: quota, Used: job.Resources{CPU: 5 * job.Core / 2, Memory: 3 << 30}}}
	b := serve(t, s)
	b.awaitText("#jobs", `index team search[^]*next run: [^]*preemptible; gave way 3 times`)
	b.awaitText("#teams", `search\s+2.5 of 40\s+3 GiB\s+60`)
	b.photograph("teams")
}

func TestNoNameIsTakenForMarkup(t *testing.T) {
	s, x := newStage(t), hostile
	node := adminapi.NodeStatus{Name: x, Cell: x, Domain: x, Pool: x, Loan: x, Addr: "there", State: adminapi.NodeState(x)}
	s.status = adminapi.Status{
		Verdict: x, Nodes: []adminapi.NodeStatus{node}, Problems: []adminapi.Problem{{Code: x, Message: x}, {Code: x, WaitsFor: []string{x}}},
		Cells:   []adminapi.CellStatus{{Name: x, Region: x, Duty: x, Load: &adminapi.Load{Hottest: []adminapi.HotRange{{Table: x, Leader: x}}}}},
		Streams: []adminapi.StreamStatus{{Home: x, Standby: x, State: x}}, Headroom: []adminapi.Forecast{{Lost: x, Why: x}},
	}
	s.jobs, s.output = []adminapi.JobStatus{jobOn(x, x)}, map[string][]adminapi.OutputLine{"there": {{Text: x}}}
	s.jobs[0].Reason, s.jobs[0].Spec.Command = x, []string{x}
	s.loans, s.events = []adminapi.Loan{{Name: x, From: x, WaitsFor: x}}, []adminapi.Event{{Actor: x, Action: x, Subject: x, Detail: x, Outcome: x}}
	s.teams = adminapi.QuotaList{Quotas: []adminapi.QuotaUse{{Quota: adminapi.Quota{Team: x}}}, Silent: []string{x}}
	s.status.Directory, s.status.Spans = &adminapi.DirectoryStatus{Quorum: true}, []adminapi.SpanStatus{{Table: x, Keeper: x}}
	s.status.Policy = &adminapi.Policy{State: x, By: x, Expires: time.Now(), Holds: []adminapi.PolicyHold{{Cell: x, Reason: "`cellstone " + x + "`"}}}
	s.status.ClosedShards = []adminapi.ShardStatus{{Inventory: x, Shard: "a b'c/0", State: adminapi.ShardClosed, DroppedIn: x}}
	s.tables = []adminapi.TableSpec{{Name: x, WaitRemote: true}, {Name: x + ":carts"}}

	b, quoted := serve(t, s), regexp.QuoteMeta(x)
	for _, panel := range []string{"#verdict", "#problems", "#cells", "#streams", "#ranges", "#jobs", "#teams", "#loans", "#events", "#inventories", "#keepers", "#order"} {
		b.awaitText(panel, quoted)
	}
	command := b.read("#inventories .typed", "e.textContent")
	if out, err := exec.Command("sh", "-c", `cellstone() { printf %s "$3$4"; }; `+command).Output(); string(out) != x+"a b'c" {
		t.Errorf("in a shell, %s is given %q, %v", command, out, err)
	}
	for link, detail := range map[string]string{".cell": "#detail td", "#problems a": "#detail td", "#jobs a": "#detail .output"} {
		b.click(link)
		b.awaitText(detail, quoted)
		b.await(unharmed + ` && all("a").every((a) => a.getAttribute("href").startsWith("#"))`)
		b.click("#detail .close")
		b.await(`!all("#detail")[0].open`)
	}
}
