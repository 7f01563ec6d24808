//go:build e2e

package console

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These tests require the console to show what it does not know as unknown, and never as healthy or empty.

// afterAFailover is a fleet whose cell east-1 is dead, and was failed over.
func afterAFailover(t *testing.T) *stage {
	s := newStage(t)
	s.status = adminapi.Status{
		Cells: []adminapi.CellStatus{
			{Name: "east-1", Region: "east", Silent: true, CanLose: -1, Duty: "failed"},
			{Name: "north-1", Region: "north", Quorum: true, CanLose: 1, Duty: "active", Homes: 1},
			{Name: "west-1", Region: "west", Quorum: true, CanLose: 1, Duty: "active", Standbys: 1},
		},
		Nodes:   append(nodesOf("north-1")[:3], nodesOf("west-1")[:3]...),
		Streams: []adminapi.StreamStatus{{Home: "north-1", Standby: "west-1", Spans: 1, Lag: new(adminapi.Millis(90))}},

		Failovers: []adminapi.FailoverRecord{{Cell: "east-1", Loss: new(adminapi.Millis(8700))}},
	}
	return s
}

// read waits for an element, and returns the text that some JavaScript makes of it, as e.
func (b tab) read(selector, script string) string {
	b.t.Helper()
	b.await("all(%q).length > 0", selector)
	text, err := run(b, chromedp.Evaluate[string](fmt.Sprintf("((e) => %s)(document.querySelector(%q))", script, selector)))
	if err != nil {
		b.t.Fatal(err)
	}
	return text
}

func TestTheCountOfNodesDoesNotHideADeadCell(t *testing.T) {
	figure := serve(t, afterAFailover(t)).read("#figures .figure:last-child", "e.textContent")
	if strings.Contains(figure, "6 of 6 live") && !strings.Contains(figure, "east-1") {
		t.Errorf("beside a dead cell, the figure is %q", figure)
	}
}

func TestAFailedOverCellIsNotSaidToLoseNothing(t *testing.T) {
	if loss := serve(t, afterAFailover(t)).read(`[data-home="east-1"] .loss`, "e.textContent"); loss != "failed over; possible loss 8.7 s" {
		t.Errorf("the cell that was failed over could lose %q", loss)
	}
}

func TestASickOrFullNodeLooksUnlikeAHealthyOne(t *testing.T) {
	s := afterAFailover(t)
	s.status.Nodes[0].Sick = "disk"
	s.status.Problems = []adminapi.Problem{{Code: "disk_full", Cell: "north-1", WaitsFor: []string{"north-1-n3"}}}
	b := serve(t, s)
	colorOf := func(node string) string {
		return b.read(fmt.Sprintf("[data-node=%q]", node), "getComputedStyle(e).backgroundColor")
	}
	for _, unwell := range []string{"north-1-n1", "north-1-n3"} {
		if color := colorOf(unwell); color == colorOf("north-1-n2") {
			t.Errorf("%s and a healthy node are both drawn in %s", unwell, color)
		}
	}
}

func TestThePageNamesAnotherNodeWhenItsOwnIsSilent(t *testing.T) {
	b := serve(t, afterAFailover(t))
	b.awaitText("#contact", "live at")
	b.await(`window.fetch = () => Promise.reject(new TypeError("the node is dead"))`)
	b.awaitText("#contact", "No news for")
	if notice := b.read("#contact", "e.textContent"); !strings.Contains(notice, "-1-n") {
		t.Errorf("%q names no other node", notice)
	}
}

func TestOutputThatCannotBeReadIsNotCalledEmpty(t *testing.T) {
	s := afterAFailover(t)
	s.jobs = []adminapi.JobStatus{jobOn("report", "east-1-n1")}
	b := serve(t, s)
	b.click("#jobs a")
	if output := b.read("#detail .output", "e.textContent"); strings.Contains(output, "Nothing has been printed") {
		t.Errorf("its node is dead, and the output is %q", output)
	}
}

func TestAJobsCommandCanBePastedIntoAShell(t *testing.T) {
	const argument = "the shop's and  the buyer's"
	s := afterAFailover(t)
	s.jobs = []adminapi.JobStatus{jobOn("report")}
	s.jobs[0].Spec.Command = []string{"echo", argument}
	b := serve(t, s)
	b.click("#jobs a")
	shown := b.read("#detail .command", "e.innerText")
	if out, err := exec.Command("sh", "-c", shown).Output(); string(out) != argument+"\n" {
		t.Errorf("in a shell, %s prints %q, %v", shown, out, err)
	}
}

func TestTheLagChartShowsAnOutage(t *testing.T) {
	now, outage := time.Now(), adminapi.Status{Streams: []adminapi.StreamStatus{
		{Home: "east-1", Standby: "west-1", Lag: new(adminapi.Millis(94_000))},
		{Home: "west-1", Standby: "east-1", State: adminapi.StreamUnknown},
	}}
	if sampleOf(now, outage) == sampleOf(now, adminapi.Status{}) {
		t.Error("an outage is charted like a fleet with no stream")
	}
	s := afterAFailover(t)
	s.status.Streams = outage.Streams
	if caption := serve(t, s).read(".chart:has(.unknown)", "e.textContent"); !strings.Contains(caption, "peak at least 94 s") {
		t.Errorf("the chart says %q", caption)
	}
}

func TestAHiddenReasonDoesNotReadAsTheCause(t *testing.T) {
	s := afterAFailover(t)
	s.jobs = []adminapi.JobStatus{jobOn("report")}
	s.jobs[0].Tables = job.TableAccess{Write: []string{"orders"}}
	s.jobs[0].Tasks[0].Reason = `cannot run "reindex": no such file or directory`
	if view := s.get(access.RoleLook, "job?name=report"); strings.Contains(view, "cannot run (restricted)") {
		t.Errorf("the task seems to be restricted: %s", view)
	}
}
