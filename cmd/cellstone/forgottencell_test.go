//go:build e2e

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// The nodes are started by hand, because those of a local fleet are all signers.
func TestAForgottenCellIsShutOutButNotItsNamesake(t *testing.T) {
	t.Parallel()
	addrs := spareAddrs(t, 9)
	directory, lost, namesake := addrs[:3], addrs[3:6], addrs[6:]
	machine, disks := newShell(t), t.TempDir()
	keys := machine.ok("init", "--authority", filepath.Join(disks, "authority"))
	sh := machine.withEnv("CELLSTONE_ADDR="+strings.Join(directory, ","), "CELLSTONE_TOKEN="+keys.field("token"))
	start := func(cell []string, flags ...string) (nodes []*background) {
		for i, addr := range cell {
			args := []string{"node", "run", fmt.Sprint("--name=n", i), fmt.Sprint("--domain=rack-", i), "--listen", addr,
				"--join", strings.Join(cell, ","), "--data-dir", filepath.Join(disks, addr), "--no-disk-reserve"}
			nodes = append(nodes, machine.start(append(args, flags...)...))
		}
		return nodes
	}
	startWest := func(cell []string, token string) []*background {
		return start(cell, "--cell=west-1", "--region=west", "--directory", strings.Join(directory, ","), "--join-token", token)
	}
	awaitRenewals := func(nodes []*background) {
		for _, node := range nodes {
			sh.eventually("its certificate names its cell", func() bool { return strings.Count(node.output(), "got a certificate") > 1 })
		}
	}
	found := func(cell []string) []*background {
		nodes := startWest(cell, keys.field("join_token"))
		sh.start("cell", "init", "--addr", cell[0]) // It waits for the cell to be admitted.
		awaitRenewals(nodes)
		return nodes
	}
	start(directory, "--cell=directory", "--authority", filepath.Join(disks, "authority"))
	sh.insist("cell", "init")
	old := found(lost)
	sh.insist("table", "create", "default")
	sh.insist("put", "k", "v")
	for _, node := range old {
		node.end(syscall.SIGKILL)
	}
	found(namesake)
	sh.insist("cell", "failover", "west-1", "--max-loss=1h", "--accept-unknown-loss", "--partial")
	sh.insist("cell", "forget", "west-1", "--accept-loss")

	for _, node := range startWest(lost, keys.field("join_token")) {
		node.awaitOutput("if its cell was forgotten")
		node.end(syscall.SIGKILL)
	}
	sh.awaitFailure("unauthenticated", "status", "--token", keys.field("join_token"))
	sh.insist("put", "k", "in the namesake")

	for _, addr := range lost {
		sh.must(os.Remove(filepath.Join(disks, addr, "node.pem")))
	}
	awaitRenewals(startWest(lost, sh.newToken("rack", "join").field("token")))
	sh.insist("events", "--addr", lost[0], "--token", sh.newToken("later", "look").field("token")) // So it hears the fleet again.
}
