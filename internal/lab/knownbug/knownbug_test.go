package knownbug

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// sampleVariable holds the words that tell TestSample how it is marked and how it ends.
const sampleVariable = "CELLSTONE_KNOWNBUG_SAMPLE"

// TestSample is the marked test that TestAMarkJudgesItsTest runs. Its subtest's name has characters that are special in -run.
func TestSample(t *testing.T) {
	words := os.Getenv(sampleVariable)
	if words == "" {
		t.Skip("only TestAMarkJudgesItsTest runs this")
	}
	has := func(word string) bool { return strings.Contains(words, word) }
	t.Run("a cart (1+1)/2", func(t *testing.T) {
		bug := Bug{ID: "sample-1", Symptom: `lost \d+ orders`, ByChance: has("chance"), Soak: has("soak")}
		if has("vague") {
			bug.Symptom = ".*"
		}
		if Expect(t, bug) {
			return
		}
		switch {
		case has("fails"):
			t.Fatal("the cell lost 3 orders")
		case has("panics"):
			panic("lost 3 orders")
		case has("crashes"):
			t.Error("the cell lost 3 orders")
			panic("index out of range")
		case has("logs"):
			t.Log("the cell lost 0 orders")
		case has("breaks"):
			t.Fatal("the cell did not start")
		case has("races"):
			t.Fatal("WARNING: DATA RACE, and the cell lost 3 orders")
		case has("skips"):
			t.Skip("this needs root")
		}
	})
}

func TestAMarkJudgesItsTest(t *testing.T) {
	for _, c := range []struct {
		sample     string
		variable   string
		suiteFails bool
		reported   result
	}{
		{sample: "fails", reported: showed},
		{sample: "panics", reported: showed},
		{sample: "passes", suiteFails: true, reported: passed},
		{sample: "logs the symptom and passes", suiteFails: true, reported: passed},
		{sample: "breaks", suiteFails: true, reported: otherReason},
		{sample: "races", suiteFails: true, reported: crashed},
		{sample: "crashes after the symptom", suiteFails: true, reported: crashed},
		{sample: "skips", reported: skipped},
		{sample: "fails with a vague symptom", suiteFails: true},
		{sample: "fails by chance", reported: showed},
		{sample: "passes by chance", reported: passed},
		{sample: "breaks by chance", reported: otherReason},
		{sample: "races by chance", suiteFails: true, reported: crashed},
		{sample: "crashes by chance", suiteFails: true, reported: crashed},
		{sample: "passes, but is left to the soak test"},
		{sample: "passes in the soak test", variable: soakVariable, suiteFails: true, reported: passed},
		{sample: "fails with its mark ignored", variable: unmarkedVariable, suiteFails: true},
	} {
		t.Run(c.sample, func(t *testing.T) {
			t.Parallel()
			reportFile := filepath.Join(t.TempDir(), "report")
			suite := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSample$", "-test.v")
			suite.Env = append(os.Environ(),
				sampleVariable+"="+c.sample, ReportVariable+"="+reportFile, soakVariable+"=", unmarkedVariable+"=")
			if c.variable != "" {
				suite.Env = append(suite.Env, c.variable+"=1")
			}
			output, err := suite.CombinedOutput()
			if (err != nil) != c.suiteFails {
				t.Errorf("the suite ended with error %v:\n%s", err, quote(output))
			}

			want := ""
			if c.reported != "" {
				want = "sample-1 " + string(c.reported) + " (TestSample/a_cart_(1+1)/2)\n"
			}
			if got, _ := os.ReadFile(reportFile); string(got) != want {
				t.Errorf("the report is %q, and should be %q", got, want)
			}
		})
	}
}
