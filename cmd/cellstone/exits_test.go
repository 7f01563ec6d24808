//go:build e2e

package main

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// unitRestarts applies systemd's rules to our unit, for a process that systemd did not ask to stop.
func unitRestarts(t *testing.T, ended *os.ProcessState) bool {
	unit, err := os.ReadFile("../../deploy/systemd/cellstone.service")
	if err != nil {
		t.Fatal(err)
	}
	setting := func(name string) string {
		return string(regexp.MustCompile(`(?m)^` + name + `=(.*)$`).FindSubmatch(unit)[1])
	}
	if slices.Contains(strings.Fields(setting("RestartPreventExitStatus")), strconv.Itoa(ended.ExitCode())) {
		return false
	}
	cleanSignals := []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE}
	clean := ended.Success() || slices.Contains(cleanSignals, ended.Sys().(syscall.WaitStatus).Signal())
	return setting("Restart") == "always" || setting("Restart") == "on-failure" && !clean
}

// loneNode returns the command of a node that waits for a cell, and its address.
func (sh shell) loneNode(flags ...string) (*exec.Cmd, string) {
	probe, err := net.Listen("tcp", "127.0.0.1:0")
	sh.must(err)
	defer probe.Close()
	addr := probe.Addr().String()
	return sh.command(slices.Concat([]string{"node", "run", "--name=n", "--domain=d", "--insecure", "--no-disk-reserve", "--no-cgroups",
		"--data-dir", sh.t.TempDir(), "--listen", addr}, flags)...), addr
}

func (sh shell) startNode(node *exec.Cmd, addr string) {
	sh.must(node.Start())
	sh.t.Cleanup(func() {
		node.Process.Kill()
		node.Wait()
	})
	sh.awaitPage("http://"+addr+"/livez", "", http.StatusOK, "")
}

func TestTheUnitRestartsANodeThatASignalEnds(t *testing.T) {
	for _, signal := range []syscall.Signal{
		syscall.SIGTERM, syscall.SIGINT, syscall.SIGKILL, syscall.SIGQUIT, syscall.SIGABRT,
		syscall.SIGSEGV, syscall.SIGBUS, syscall.SIGFPE, syscall.SIGILL, syscall.SIGTRAP, syscall.SIGSYS,
	} {
		newShell(t).subtest(signal.String(), func(sh shell) {
			node, addr := sh.loneNode()
			sh.startNode(node, addr)
			sh.must(node.Process.Signal(signal))
			node.Wait()
			if !unitRestarts(sh.t, node.ProcessState) {
				sh.t.Errorf("the node stays down after %v", node.ProcessState)
			}
		})
	}
}

func TestTheUnitRestartsANodeUnlessItsSettingsAreWrong(t *testing.T) {
	sh := newShell(t)
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	sh.must(err)
	defer taken.Close()
	for flag, want := range map[string]bool{"--memory=1MiB": false, "--frobnicate": false, "--listen=" + taken.Addr().String(): true} {
		node, _ := sh.loneNode(flag)
		if output, _ := node.CombinedOutput(); unitRestarts(t, node.ProcessState) != want {
			t.Errorf("with %s the node ended with %v: %s", flag, node.ProcessState, output)
		}
	}
}

func TestANodeOutlivesItsTerminalAndTheReaderOfItsLog(t *testing.T) {
	sh := newShell(t)
	node, addr := sh.loneNode()
	reader, log, err := os.Pipe()
	sh.must(err)
	defer log.Close()
	reader.Close()
	node.Stderr = log
	sh.startNode(node, addr)
	// Signals are delivered in order of number, so SIGTERM comes last.
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGPIPE, syscall.SIGTERM} {
		sh.must(node.Process.Signal(signal))
	}
	if err := node.Wait(); err != nil {
		t.Errorf("the node did not last until it was asked to stop: %v", err)
	}
}
