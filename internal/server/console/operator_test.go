//go:build e2e

package console

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These tests require the console to tell an operator what is wrong, and what to do.

func TestAnOperatorSeesALostCellThrough(t *testing.T) {
	fleet := fleettest.Up(t, localfleet.Spec{Binary: fleettest.LargeFleetBinary(t), Shape: localfleet.Shape{Cells: 3, Nodes: 3, Domains: 3}})
	keepWriting(t, fleet)
	cellstone(t, fleet, "inventory", "create", "shop")
	cellstone(t, fleet, "inventory", "create", "outlet", "--wait-remote=false")
	cellstone(t, fleet, "table", "create", "payments", "--wait-remote")
	endpoints, b := cellstone(t, fleet, "endpoints"), newTab(t)
	b.open(endpoints["console"])
	b.awaitText("#inventories", `outlet\s+all open[^]*not durable[^]*shop\s+all open[^]*durable\s+every span has a standby and a keeper`)
	b.awaitText("#keepers", `west-1\s+[1-9][^]*payments\s+every span has`)
	b.awaitText("#order", "Only an operator")
	b.awaitText("#events", "cell init west-1")
	b.awaitText("#verdict", "healthy")
	b.photograph("healthy")

	t.Log("A cell dies.")
	cellstone(t, fleet, "dev", "kill", "west-1")
	b.awaitText("#problems .advice", `cellstone cell failover west-1 --max-loss=\d+s`)
	b.awaitText("#inventories", `shop\s+out of reach in west-1[^]*orders stop in`)
	b.awaitText("#keepers", `west-1\s+\d+\s+no answer`)
	b.photograph("dead-cell")

	t.Log("An order fails it over. The durable inventory opens, and the other needs a decision.")
	cellstone(t, fleet, "cell", "policy", "--failover-after=5s", "--max-loss=10m", "--for=1h")
	b.awaitText("#order", `active[^]*silent for 5 s, if at most 10 min[^]*began to fail west-1 over`)
	b.awaitText("#inventories", `cellstone inventory reopen outlet west-1 --accept-loss[^]*shop\s+all open`)
	b.awaitText("#problems .problem:has(.warn)", "It has been failed over")
	b.photograph("failed-over")
}

func TestANodeThatIsCutOffStatesNoFacts(t *testing.T) {
	s := afterAFailover(t)
	s.status.Directory, s.status.Streams = &adminapi.DirectoryStatus{CanLose: -1}, nil
	s.status.Cells[1] = adminapi.CellStatus{Name: "north-1", Region: "north", CanLose: -1, Duty: "active", Homes: 1}
	s.status.Cells[2] = adminapi.CellStatus{Name: "west-1", Region: "west", Silent: true, CanLose: -1, Duty: "active"}
	s.status.Problems = []adminapi.Problem{{Code: "no_quorum", Cell: "north-1", WaitsFor: []string{"north-1-n2"}}}
	s.tables = []adminapi.TableSpec{{Name: "shop:carts", Shards: 1}}
	for i := 1; i < len(s.status.Nodes); i++ {
		s.status.Nodes[i].State = adminapi.Suspect
	}
	b := serve(t, s)
	b.awaitText("#viewpoint", "only what north-1/north-1-n1 can see.*west-1-n1, north-1-n2")
	b.awaitText("#figures", `Throughput\s+unknown[^]*not counting east-1, the directory`)
	b.awaitText("#order", "unknown")
	b.awaitText("#inventories", `shop\s+unknown from here`)
	b.await(`!/majority lost|0 requests|idle|Bring back/.test(document.body.innerText)`)
	b.photograph("cut-off")
	b.click(`[data-cell="west-1"]`)
	b.awaitText("#detail", `Ranges\s+unknown`)
}

func TestThePageNamesNoNodeOfItsOwnRack(t *testing.T) {
	s := newStage(t)
	s.status = adminapi.Status{Cells: []adminapi.CellStatus{{Name: "north-1", Quorum: true}}, Nodes: nodesOf("north-1")[:12]}
	b := serve(t, s)
	b.awaitText("#contact", "live at")
	b.await(`window.fetch = () => Promise.reject(new TypeError("the rack is dead"))`)
	b.awaitText("#contact", "Try north-1-n2, north-1-n3, north-1-n4, north-1-n5$")
}

func TestJobsAndEventsShowWhatWentWrong(t *testing.T) {
	s, service := afterAFailover(t), jobOn("cart", "north-1-n1", "north-1-n2")
	service.Kind, service.Submitted = job.Service, time.Date(2027, time.March, 15, 12, 0, 0, 0, time.Local)
	s.jobs = []adminapi.JobStatus{service}
	s.events = []adminapi.Event{{Action: "cell drain", Outcome: adminapi.OutcomeAccepted}, {Action: "cell failover", Outcome: adminapi.CodeTooMuchLoss}}
	answers := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == FeedPath+"jobs" { // As while a cell is dead.
			select {
			case <-answers:
			case <-r.Context().Done():
			}
		}
		s.as(access.RoleAdmin).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	b := newTab(t)
	b.open(server.URL + Path)
	b.awaitText("#jobs", "Asking")
	close(answers)
	b.awaitText("#jobs", `2 running \(0 healthy\)`)
	b.awaitText("#events li:has(.lamp.accent)", "cell drain")
	b.awaitText("#events li:has(.lamp.bad)", "cell failover")
	b.click("#jobs a")
	b.awaitText("#detail", `Submitted\s+15 Mar 2027`)
}

func TestAViewerCanAlwaysSignInAgain(t *testing.T) {
	console := afterAFailover(t).as(access.RoleLook)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer join" {
			w.WriteHeader(http.StatusForbidden)
		} else {
			console.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	b := newTab(t)
	b.open(URL(server.URL, "join"))
	b.awaitText("#refusal", "may not look")
	b.await(`(all("#token")[0].value = "look") && (all("#sign-in")[0].requestSubmit() ?? true)`)
	b.awaitText("#cells", "east-1")
	b.awaitText("#sign-out", "Sign out")
	b.click("#sign-out")
	b.awaitText("#sign-in", "needs a token")
	b.await(`sessionStorage.length === 0 && !document.body.innerText.includes("east-1")`)
}

func TestTheCommandToReopenAShardNamesItsOwnCell(t *testing.T) {
	s := afterAFailover(t)
	s.tables = []adminapi.TableSpec{{Name: "shop:carts", Shards: 1}}
	s.status.ClosedShards = []adminapi.ShardStatus{{Inventory: "shop", Shard: "west-1/0", State: adminapi.ShardClosed, DroppedIn: "east-1"}}
	serve(t, s).awaitText("#inventories", "from east-1.*inventory reopen shop west-1 --accept-loss")
}

func TestTheAdviceOnASecondLostRegionIsACommandWithRoomToSpare(t *testing.T) {
	s := afterAFailover(t)
	s.status.Directory = &adminapi.DirectoryStatus{Quorum: true}
	s.status.Policy = &adminapi.Policy{State: "active", Fences: []adminapi.PolicyFence{{Cell: "east-1", Region: "east"}}}
	s.status.Cells[1].Silent, s.status.Streams[0].Loss = true, new(adminapi.Millis(8991))
	s.status.Problems = []adminapi.Problem{{Code: "cell_silent", Cell: "north-1"}}
	serve(t, s).awaitText("#problems .advice", "cellstone cell failover north-1 --max-loss=10s")
}
