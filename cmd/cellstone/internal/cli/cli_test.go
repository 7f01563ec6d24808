package cli

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/client"
)

// nowhere refuses connections, so only a request that is never sent can be
// found invalid.
const nowhere = "--addr=127.0.0.1:1"

func run(t *testing.T, stdin string, args ...string) (exit int, stdout, stderr string) {
	for _, name := range []string{"ADDR", "TOKEN"} {
		t.Setenv("CELLSTONE_"+name, "")
	}
	t.Setenv("CELLSTONE_DIR", filepath.Join(t.TempDir(), "none"))
	var out, errs strings.Builder
	exit = Run(t.Context(), args, strings.NewReader(stdin), &out, &errs)
	return exit, out.String(), errs.String()
}

// expectError runs a command with --json, and checks its one object.
func expectError(t *testing.T, wantExit int, wantCode, wantText, stdin string, args ...string) {
	t.Helper()
	exit, stdout, _ := run(t, stdin, append(args, "--json")...)
	var object struct{ Error errorObject }
	if err := json.Unmarshal([]byte(stdout), &object); err != nil {
		t.Errorf("%q printed %q: %v", args, stdout, err)
	} else if got := object.Error; exit != wantExit || got.Code != wantCode || !strings.Contains(got.Message, wantText) {
		t.Errorf("%q %s: exit %d, %+v; want exit %d, %s, %q", args, stdin, exit, got, wantExit, wantCode, wantText)
	}
}

func TestBadUsage(t *testing.T) {
	for line, want := range map[string]string{
		"frobnicate":                      "unknown command",
		"dev":                             "needs one of",
		"dev frobnicate":                  "not one of",
		"get":                             "1 arg",
		"get k --frobnicate":              "unknown flag",
		"get k --timeout=-1s":             "--timeout",
		"get k --addr=localhost":          "host:port",
		"put k":                           "2 arg",
		"add k":                           `"by"`,
		"add k --by=1.5":                  "whole number",
		"add k --by=9223372036854775808":  "64 bits",
		"dev up --cells=0":                "one cell",
		"dev up --nodes=2":                "3 nodes",
		"dev up --domains=2":              "3 domains",
		"dev disk east --free=lots":       "--free",
		"dev disk east --full --free=1MB": "full",
		"maintenance start a --for=0s":    "above zero",
	} {
		expectError(t, exitInvalid, "bad_usage", want, "", strings.Fields(line)...)
	}
}

func TestWithoutAFleet(t *testing.T) {
	expectError(t, exitInvalid, "no_fleet", "no local fleet", "", "get", "k")
	expectError(t, exitInvalid, "no_fleet", "no local fleet", "", "dev", "kill", "east")
	expectError(t, exitRefused, "unreachable", "refused", "", "status", nowhere)
	expectError(t, exitRefused, "unreachable", "refused", "", "put", "k", "v", nowhere, "--timeout=500ms")
	if exit, _, stderr := run(t, "", "dev", "down"); exit != exitDone {
		t.Errorf("dev down: %s", stderr)
	}
}

func TestBadTransactionFiles(t *testing.T) {
	for file, want := range map[string]string{
		"ops:\n- {op: get, key: a}\n- {op: get, kee: b}":          "line 3: field kee is unknown",
		`{"ops": [{"op": "add", "key": "a", "by": 1.5}]}`:         "whole number",
		`{"ops": [{"op": "add", "key": "a"}]}`:                    "needs by",
		`{"ops": [{"op": "get", "key": "a", "value": "b"}]}`:      "no other op",
		`{"ops": [{"op": "check", "key": "a"}]}`:                  "one condition",
		`{"ops": [{"op": "swap", "key": "a"}]}`:                   `not "swap"`,
		`{"ops": [{"op": "swap", "value": "a"}]}`:                 `not "swap"`,
		"ops: [{op: put, key: a, value: b, ttl: 5}]":              "line 1",
		"ops: [{op: get, key: a}]\n---\nops: [{op: get, key: b}]": "first document",
		`{"ops": [`: "line 1",
	} {
		expectError(t, exitInvalid, "bad_file", want, file, "txn", "-", nowhere)
	}
}

func TestAGuardThatIsEmptyOrFalseIsAnError(t *testing.T) {
	const add = "ops:\n- op: add\n  key: stock\n  by: -5\n"
	for file, want := range map[string]string{
		add + "  min:":              "min is empty",
		add + "  max: ~":            "max is empty",
		add + "  if_version:":       "if_version is empty",
		add + "  if_value:":         "if_value is empty",
		add + "  if_absent:":        "if_absent is empty",
		add + "  <<: {min: }":       "min is empty",
		add + "  ttl:":              "ttl is empty",
		add + "  ttl: 0s":           "above zero",
		add + "  if_present: false": "can only be true",
		add + "  if_absent: no":     "can only be true",
		add + "-":                   "operation 2: it is empty",

		`{"ops": [{"op": "add", "key": "stock", "by": -5, "min": null}]}`: "min is empty",
	} {
		expectError(t, exitInvalid, "bad_file", want, file, "txn", "-", nowhere, "--timeout=100ms")
	}
	expectError(t, exitInvalid, "bad_usage", "above zero", "", "put", "k", "v", "--ttl=0s")
}

func TestTheStringsOfAJSONTransactionAreKeptAsWritten(t *testing.T) {
	for written, want := range map[string]string{
		"a\u0085b \u2028 c": "a\u0085b \u2028 c",
		`a\/b \ud83d\ude00`: "a/b \U0001f600",
	} {
		file := `{"ops": [{"op": "put", "key": "k", "value": "` + written + `"}]}`
		steps, _, err := (&app{stdin: strings.NewReader(file)}).readTxn("-")
		if err != nil {
			t.Errorf("%q: %v", written, err)
		} else if got := *steps[0].Value; got != want {
			t.Errorf("%q was read as %q", written, got)
		}
	}
}

func FuzzTransactionFile(f *testing.F) {
	f.Add("ops: [{op: add, key: a, by: -1, min: 0, ttl: 1s}, {op: check, key: a, if_version: 3}]")
	f.Fuzz(func(t *testing.T, file string) {
		steps, ops, err := (&app{stdin: strings.NewReader(file)}).readTxn("-")
		if err != nil && classify(err).exit != exitInvalid || len(steps) != len(ops) {
			t.Fatalf("%d steps, %d ops, %v", len(steps), len(ops), err)
		}
	})
}

func TestAnUnknownOutcomeSaysHowToRetry(t *testing.T) {
	var stdout, stderr strings.Builder
	err := &client.Error{Outcome: client.ErrUnknown, Code: "timeout", Message: "no answer came", RequestID: "r7"}
	exit := (&app{json: true, stdout: &checkedWriter{to: &stdout}, stderr: &stderr}).report(cannot("put stock", err))
	const wantText = `error: cannot put stock (timeout)
  No answer came. The write may take effect, once, even later.
  To learn the answer, run it again with --request-id=r7
`
	const wantJSON = `{"error":{"code":"timeout","outcome":"unknown","message":"cannot put stock: no answer came","request_id":"r7"}}` + "\n"
	if exit != exitUnknown || stderr.String() != wantText || stdout.String() != wantJSON {
		t.Fatalf("exit %d\n%s%s", exit, &stderr, &stdout)
	}
}

func TestFlagsBeatVariablesWhichBeatTheFile(t *testing.T) {
	settings := pflag.NewFlagSet("", pflag.ContinueOnError)
	name, dir, domain := settings.String("name", "", ""), settings.String("data-dir", "", ""), settings.String("domain", "", "")
	join := settings.StringSlice("join", nil, "")
	t.Setenv("CELLSTONE_NAME", "variable")
	t.Setenv("CELLSTONE_DATA_DIR", "variable")
	file := filepath.Join(t.TempDir(), "node.yaml")
	err := errors.Join(
		os.WriteFile(file, []byte("name: file\ndata-dir: file\ndomain: file\njoin: [a:1, b:1]"), 0o600),
		settings.Parse([]string{"--name=flag"}),
		new(app).fillSettings(settings, file),
	)
	if got := append([]string{*name, *dir, *domain}, *join...); err != nil || !slices.Equal(got, []string{"flag", "variable", "file", "a:1", "b:1"}) {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestBadConfigFiles(t *testing.T) {
	for file, want := range map[string]string{
		"wait: 1s\nwiat: 2s": "line 2: wiat is not a setting",
		"wait: soon":         `line 1: wait cannot be "soon"`,
		"wait: [1s, 2s]":     "plain value",
	} {
		settings := pflag.NewFlagSet("", pflag.ContinueOnError)
		settings.Duration("wait", 0, "")
		if err := (&app{stdin: strings.NewReader(file)}).fillSettings(settings, "-"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", file, err, want)
		}
	}
}

// fullDisk takes some bytes, and then fails.
type fullDisk struct{ room int }

func (d *fullDisk) Write(b []byte) (int, error) {
	n := min(len(b), d.room)
	d.room -= n
	if n < len(b) {
		return n, errors.New("no space left on device")
	}
	return n, nil
}

func TestOutputThatCannotBeWrittenHasItsOwnExitCode(t *testing.T) {
	t.Setenv("CELLSTONE_DIR", filepath.Join(t.TempDir(), "none"))
	for line, alsoSays := range map[string]string{
		"version":         "",
		"version --json":  "",
		"--version":       "",
		"--help":          "",
		"completion bash": "",
		"dev down":        "",
		"get k --json":    "no_fleet",
	} {
		var stderr strings.Builder
		exit := Run(t.Context(), strings.Fields(line), nil, &fullDisk{room: 3}, &stderr)
		said := stderr.String()
		if exit != exitOutput || strings.Count(said, codeOutputFailed) != 1 || !strings.Contains(said, alsoSays) {
			t.Errorf("%s: exit %d, and on stderr: %s", line, exit, said)
		}
	}
}
