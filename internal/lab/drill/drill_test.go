package drill

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestBadOptionsStartNothing(t *testing.T) {
	for _, o := range []Options{
		{Only: []string{"no-such-scene"}},
		{Only: []string{"no-spare-domain"}, Domains: 5},
		{Nodes: 2},
		{Replicas: 4},
		{Rounds: -1},
		{Dir: "."},
	} {
		if _, err := rackLoss.Run(t.Context(), o); !errors.Is(err, ErrBadOptions) {
			t.Errorf("%+v: got %v", o, err)
		}
	}
}

func TestEverySceneFitsItsDrillsDefaults(t *testing.T) {
	for _, d := range All {
		if _, scenes, err := d.plan(Options{}); err != nil || len(scenes) != len(d.Scenes) {
			t.Errorf("%s plays %d of %d scenes: %v", d.Name, len(scenes), len(d.Scenes), err)
		}
	}
}

func TestARoundIsBlamedForItsOwnStalls(t *testing.T) {
	start := time.Unix(1000, 0)
	at := func(ms int) time.Time { return start.Add(time.Duration(ms) * time.Millisecond) }
	r := &round{
		scene: Scene{Name: "kill", target: killTarget}, hit: []string{"a"},
		ranges: []adminapi.RangeStatus{{ID: 1, Replicas: []string{"a"}}, {ID: 2, Replicas: []string{"b"}}},
		struck: at(1000), lifted: at(4000), served: at(4010), ended: at(6000),
	}
	result := &checkout.Result{Report: checkout.Report{Start: start}, Stalls: []checkout.Stall{
		{Range: 1, Start: at(0), Ms: 900},
		{Range: 1, Start: at(995), Ms: 1505}, // It was due just before the fault.
		{Range: 2, Start: at(2000), Ms: 30},
		{Range: 1, Start: at(5000), Ms: 70},
		{Range: 1, Start: at(7000), Ms: 5000},
	}}
	for ms := 100; ms < 9000; ms += 100 {
		sample := checkout.Sample{End: at(ms), WritesPerS: 1, P99Ms: 5}
		if ms == 2600 || ms == 3300 || ms == 5100 {
			sample.P99Ms = 21
		}
		result.Timeline = append(result.Timeline, sample)
	}
	got := sumUp([]*round{r}, new(history.Record), result)[0]
	want := Round{AtS: 1, StallMs: 1505, CalmMs: 2300, BystanderStallMs: 30, ServedMs: 10, ReturnStallMs: 70}
	if got.Worst != want || !got.Missed() {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAMajorityInOneDomainIsFound(t *testing.T) {
	domains := map[string]string{"a1": "a", "a2": "a", "a3": "a", "b": "b", "c": "c"}
	for voters, bad := range map[string]bool{"a1 b c": false, "a1 a2 b": true, "a1 a2 b c": false, "a1 a2 a3 b c": true} {
		var found history.Findings
		if checkSpread(adminapi.RangeStatus{Replicas: strings.Fields(voters)}, domains, &found); found.Has(MajorityInDomain) != bad {
			t.Errorf("%s: %v", voters, found)
		}
	}
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestAlarmsInLogs(t *testing.T) {
	services := read(t, "../../replication/multiraft/services.go")
	diverged := regexp.MustCompile(`(?s)func \(s services\) Diverged.*?Error\("(.*?)"`).FindStringSubmatch(services)[1]
	for _, c := range []struct {
		line        string
		brokenDisks bool
		want        history.Check
	}{
		{"12:00:00 INFO leading range=2", false, ""},
		{"12:00:00 ERROR starting afresh", true, ""},
		{"12:00:00 ERROR starting afresh", false, NodeCrashed},
		{"panic: index out of range", true, NodeCrashed},
		{"12:00:00 ERROR " + diverged, true, ReplicasDiverged},
	} {
		if got := alarmIn(c.line, c.brokenDisks); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestTheDocsNameTheScenes(t *testing.T) {
	drills := read(t, "../../../internal/lab/drill/README.md")
	var scenes []string
	for _, d := range All {
		for _, scene := range d.SceneNames() {
			if scenes = append(scenes, d.Name+"/"+scene); !strings.Contains(drills, "`"+scene+"`") {
				t.Errorf("internal/lab/drill/README.md lacks %s/%s", d.Name, scene)
			}
		}
	}
	for _, cited := range regexp.MustCompile("`([a-z-]+/[a-z0-9-]+)`").FindAllStringSubmatch(readPromises(t), -1) {
		if !slices.Contains(scenes, cited[1]) {
			t.Errorf("docs/promises cites %s, which is no scene", cited[1])
		}
	}
}

func TestCoresAreSharedOut(t *testing.T) {
	for _, c := range []struct{ have, cells, asked, each int }{
		{32, 1, 0, 6}, {12, 1, 0, 3}, {2, 1, 0, 1}, {1, 1, 0, 0}, {32, 6, 0, 3}, {12, 6, 0, 1}, {6, 6, 0, 0}, {32, 6, 4, 4}, {32, 1, -1, 0},
	} {
		all := make(localfleet.Cores, c.have)
		for i := range all {
			all[i] = 100 + i
		}
		sets, rest := shareCores(all, c.cells, c.asked)
		if len(rest) != c.have-c.cells*c.each || c.each > 0 && len(sets) != c.cells || !slices.Equal(slices.Concat(append(sets, rest)...), all) {
			t.Errorf("%+v: the cells have %v, and the load %v", c, sets, rest)
		}
	}
}

func TestAFigureMayHaveALeast(t *testing.T) {
	for value, missed := range map[float64]bool{84: true, 85: false, 86: false} {
		if f := (Figure{Value: value, Target: new(85.0), AtLeast: true}); f.Missed() != missed {
			t.Errorf("%v, against at least 85: missed is %v", value, f.Missed())
		}
	}
}
