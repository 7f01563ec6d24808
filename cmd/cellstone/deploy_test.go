//go:build e2e

package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
)

// A deployment follows docs/operations/deploy.md, with processes for machines.
type deployment struct {
	shell
	folder      string
	freeAddrs   []string
	description object
	running     map[string]*background
}

func newDeployment(t *testing.T, machines int) *deployment {
	return &deployment{
		shell: newShell(t), folder: filepath.Join(t.TempDir(), "fleet"), freeAddrs: freeAddrs(t, machines), running: map[string]*background{},
		description: object{"settings": object{"no-disk-reserve": true}, "cells": object{}},
	}
}

// machines describes one new node in each of some domains.
func (d *deployment) machines(prefix string, domains ...string) object {
	described := object{}
	for _, domain := range domains {
		described[domain], d.freeAddrs = object{prefix + "-" + domain: d.freeAddrs[0]}, d.freeAddrs[1:]
	}
	return described
}

func (d *deployment) addCell(region string) object {
	cell := object{"region": region, "nodes": d.machines(region, "a", "b", "c")}
	d.description["cells"].(object)[region+"-1"] = cell
	return cell
}

func (d *deployment) fleet(verb string, flags ...string) reply {
	text, _ := json.Marshal(d.description)
	return d.withStdin(string(text)).run(append([]string{"fleet", verb, "-", "--folder", d.folder}, flags...)...)
}

// startNode starts a node on an empty disk.
func (d *deployment) startNode(name string) {
	folder := filepath.Join(d.folder, "nodes", name)
	args := []string{"node", "run", "--config", filepath.Join(folder, "node.yaml"), "--data-dir", d.t.TempDir()}
	if _, err := os.Stat(filepath.Join(folder, "authority")); err == nil {
		args = append(args, "--authority", filepath.Join(folder, "authority"))
	}
	d.running[name] = d.withEnv("GOMAXPROCS=2").start(args...)
}

// up starts the nodes that are not running, and returns a shell that has the variables which `fleet up` gives.
func (d *deployment) up(cells, nodes int) shell {
	for _, node := range d.fleet("prepare").exits(0).list("nodes") {
		if name := node["name"].(string); d.running[name] == nil {
			d.startNode(name)
		}
	}
	up := d.fleet("up").exits(0).has(`{"cells": %d, "nodes": %d}`, cells, nodes)
	return d.withEnv("CELLSTONE_ADDR="+up.field("addr"), "CELLSTONE_TOKEN="+up.field("token"))
}

func TestAFleetComesUpFromOneDescriptionAndGrows(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, 12)
	d.description["directory"] = object{"nodes": d.machines("directory", "east", "west", "north")}
	d.addCell("east")
	d.addCell("west")
	d.fleet("up").fails(2, "bad_folder")
	sh := d.up(2, 6)
	sh.insist("endpoints").says("https://")
	sh.insist("put", "hello", "world", "--wait-remote")

	d.up(2, 6)
	sh.insist("token", "revoke", "first-nodes")
	d.addCell("north")
	sh = d.up(3, 9)
	sh.insist("get", "hello").has(`{"value": "world"}`)

	for _, domain := range []string{"a", "b", "c"} {
		d.running["east-"+domain].end(syscall.SIGKILL)
	}
	sh.insist("events") // The addresses that `fleet up` gave outlast the first cell.
}

func TestADescribedCellThatLostItsDisksIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, 4)
	cell := d.addCell("east")
	d.up(1, 3).insist("put", "hello", "world")
	cell["batch"] = d.machines("batch", "a")
	sh := d.up(1, 4)

	for _, node := range d.running {
		node.end(syscall.SIGTERM)
	}
	for name := range d.running {
		d.startNode(name)
	}
	sh.awaitFailure("not_joined", "status")
	d.fleet("up", "--timeout=3s").fails(4, "timeout").says("east-1")
	sh.run("status").fails(3, "not_joined")
}

// freeAddrs returns addresses that no other test's fleet will take. They are those of a local fleet that is never started.
func freeAddrs(t *testing.T, count int) (addrs []string) {
	sh := newShell(t)
	lender, err := localfleet.OpenOrCreate(sh.dir, localfleet.Shape{Cells: 1, Nodes: count, Domains: 3})
	sh.must(err)
	nodes, err := lender.Nodes()
	sh.must(err)
	for _, node := range nodes {
		addrs = append(addrs, node.Addr)
	}
	return addrs
}
