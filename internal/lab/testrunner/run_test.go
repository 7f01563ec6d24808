package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/testjob"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// sampleVariable says what TestSample does. The other tests have a real run start it as a job.
const sampleVariable = "CELLSTONE_TESTRUNNER_SAMPLE"

func TestMain(m *testing.M) {
	becomeSupervisor()
	code := m.Run()
	if os.Getenv(sampleVariable) == "fail afterward" {
		code = 1
	}
	os.Exit(code)
}

func TestSample(t *testing.T) {
	switch what := os.Getenv(sampleVariable); what {
	case "skip":
		t.Skip()
	case "fail":
		t.Error("the first line\nand the last")
	case "exit":
		os.Exit(0)
	case "forge":
		fmt.Println("--- FAIL: TestSample (0.00s)")
	case "alone":
		testjob.Alone(t)
		t.Run("part", func(*testing.T) {})
	case "separate":
		for _, name := range []string{"a", "a/b,c", "a+", "bad"} {
			t.Run(name, func(t *testing.T) {
				testjob.Separate(t)
				if name == "bad" {
					t.Fail()
				}
			})
		}
	case "unstable name":
		t.Run(fmt.Sprint(os.Getpid()), testjob.Separate)
	case "orphan":
		cmd := exec.Command("setsid", "sleep", "3000")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		fmt.Printf("orphan %d\n", cmd.Process.Pid)
	}
}

// playSample runs a test of this program as scripts/test would. It returns what was printed, and the folder of results.
func playSample(t *testing.T, test, what string) (ok bool, printed, dir string) {
	t.Setenv(sampleVariable, what)
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	r := &run{began: time.Now(), queue: newQueue(budgetFor(4, 24<<10)), scratch: t.TempDir(), queued: map[jobKey]bool{}, processes: map[*job]*process{}}
	if r.report, err = newReport(&out, t.TempDir(), what == "orphan"); err != nil {
		t.Fatal(err)
	}
	r.add(newJob(&suite{pkg: &pkg{Dir: "."}, program: program}, test, false, nil, r.queue.budget))
	r.play(t.Context())
	if ok, err = r.report.finish(r.now()); err != nil {
		t.Fatal(err)
	}
	return ok, out.String(), r.report.dir
}

func TestARunPassesOnlyIfEveryTestReportsThatItDid(t *testing.T) {
	for _, c := range []struct{ test, what, says, total string }{
		{"TestSample", "pass", "", "1 passed, 0 failed, 0 skipped"},
		{"TestSample", "skip", "", "0 passed, 0 failed, 1 skipped"},
		{"TestSample", "forge", "", "1 passed, 0 failed, 0 skipped"},
		{"TestSample", "alone", "", "2 passed, 0 failed, 0 skipped"},
		{"TestSample", "fail", "the first line\n        and the last", "0 passed, 1 failed, 0 skipped"},
		{"TestSample", "exit", "unexpected call to os.Exit(0)", "0 passed, 1 failed, 0 skipped"},
		{"TestSample", "fail afterward", "its process failed", "0 passed, 1 failed, 0 skipped"},
		{"TestSample", "separate", "-run '^TestSample$/^bad$'", "3 passed, 2 failed, 0 skipped"},
		{"TestSample", "unstable name", "it reported no result", "1 passed, 1 failed, 0 skipped"},
		{"TestThatIsGone", "pass", "it reported no result", "0 passed, 1 failed, 0 skipped"},
	} {
		t.Run(c.test+" "+c.what, func(t *testing.T) {
			ok, printed, _ := playSample(t, c.test, c.what)
			if ok != (c.says == "") || !strings.Contains(printed, c.says) || !strings.HasSuffix(printed, "\n"+c.total+"\n") {
				t.Errorf("want %q and %q; got %v, and:\n%s", c.says, c.total, ok, printed)
			}
		})
	}
}

func TestATestThatAsksToBeAloneIsRunAgainInThatClass(t *testing.T) {
	_, _, dir := playSample(t, "TestSample", "alone")
	if jobs, _ := os.ReadFile(filepath.Join(dir, "jobs.tsv")); !strings.HasSuffix(string(jobs), "\talone\n") {
		t.Errorf("the jobs were:\n%s", jobs)
	}
}

func TestNoProcessOutlivesItsJob(t *testing.T) {
	ok, printed, _ := playSample(t, "TestSample", "orphan")
	_, after, _ := strings.Cut(printed, "orphan ")
	line, _, _ := strings.Cut(after, "\n")
	if pid, err := strconv.Atoi(line); !ok || err != nil || !proc.Of(pid).Exited() {
		t.Errorf("the orphan is left, or was not started:\n%s", printed)
	}
}
