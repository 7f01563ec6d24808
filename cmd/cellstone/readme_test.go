//go:build e2e

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

func TestTheExamplesRunAsTheyAreWritten(t *testing.T) {
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.subtest("curl and redis-cli", curlExample)
	sh.subtest("python", pythonExample)
}

func curlExample(sh shell) {
	script, _ := section(sh.t, "../../docs/applications/other-languages.md", "First calls")
	sh.script(filepath.Dir(fleettest.Binary(sh.t)), script, func(out string) bool {
		return strings.Contains(strings.ReplaceAll(out, " ", ""), `"applied":true,"value":"10"`) && strings.HasSuffix(out, "1\n7\n")
	})
	sh.ok("get", "{mug}stock").has(`{"value": "7"}`)
}

func pythonExample(sh shell) {
	sh, dir := sh.withPython()
	script, want := section(sh.t, dir+"/README.md", "Run")
	sh.script(dir, script, func(out string) bool { return out == want && want != "" })
}

func TestPythonIsAnnotatedAndPassesTheLinter(t *testing.T) {
	ruff := filepath.Join(fleettest.PythonPath(t, "../../tools/requirements.txt"), "bin", "ruff")
	if out, err := exec.Command(ruff, "check", "--no-cache", "--select=E,F,B,ANN", "--line-length=130", "../../examples", "testdata").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

// withPython returns a shell that can run the Python example, and the folder of a copy of it.
func (sh shell) withPython() (_ shell, dir string) {
	const example = "examples/python"
	root := sh.t.TempDir() // It writes generated code beside itself.
	for _, dir := range []string{"api", "deploy/grpc", example} {
		if err := os.CopyFS(filepath.Join(root, dir), os.DirFS("../../"+dir)); err != nil {
			sh.t.Fatal(err)
		}
	}
	dir = filepath.Join(root, example)
	return sh.withEnv("PYTHONPATH="+fleettest.PythonPath(sh.t, dir+"/requirements.txt"), "PATH="+filepath.Dir(fleettest.Binary(sh.t))+":"+os.Getenv("PATH")), dir
}

// section returns the indented commands under a heading, and any fenced output.
func section(t *testing.T, file, heading string) (script, output string) {
	text, err := os.ReadFile(file)
	_, body, found := strings.Cut(string(text), "\n## "+heading+"\n")
	if !found {
		t.Fatalf("%s has no section %q (%v)", file, heading, err)
	}
	body, _, _ = strings.Cut(body, "\n## ")
	for line := range strings.Lines(body) {
		if command, ok := strings.CutPrefix(line, "    "); ok {
			script += command
		}
	}
	_, output, _ = strings.Cut(body, "```\n")
	output, _, _ = strings.Cut(output, "```")
	return script, output
}

// script runs an example once, and fails the test unless it succeeds and prints what it should.
func (sh shell) script(dir, text string, right func(out string) bool) {
	cmd := exec.CommandContext(sh.t.Context(), "sh", "-ec", text)
	cmd.Dir = dir
	cmd.Env = append(sh.command().Env, "no_proxy=127.0.0.1")
	cmd.Stderr = sh.t.Output()
	out, err := cmd.Output()
	if err != nil || !right(string(out)) {
		sh.t.Fatalf("%s\nprinted:\n%s\nand ended with %v", text, out, err)
	}
}
