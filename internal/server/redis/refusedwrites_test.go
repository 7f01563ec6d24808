//go:build e2e

package redis_test

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/fault"
)

// A pipeline's commands share batches, as those of several connections do.
func TestReadsAndDeletesGoOnBesideWritesThatFullDisksRefuse(t *testing.T) {
	fleet, nodes := startFleet(t, false)
	c := connect(t, "tcp", nodes[0].Addr)
	eventually(t, "the token is accepted", func() bool { return c.do("AUTH "+fleet.Token()) == "+OK" })
	c.expect("MSET {mug}stock 10 {mug}cart x", "+OK")
	must(t, fleet.SetDisk(fault.Disk{Capacity: 480 << 20}, "east-1")) // That leaves room for deletes.
	eventually(t, "the disks are full", func() bool { return strings.Contains(c.do("SET {mug}other 1"), "disk_full") })

	var commands, want []string
	for range 20 {
		commands = append(commands, "DECR {mug}stock", "GET {mug}stock")
		want = append(want, "-REFUSED", `"10"`)
	}
	commands = append(commands, "DEL {mug}cart", "APPEND {mug}stock 0", "SETNX {mug}stock 1", "GET {mug}cart")
	want = append(want, ":1", "-REFUSED", ":0", "nil")
	for i, reply := range c.pipeline(commands...) {
		if !strings.HasPrefix(reply, want[i]) {
			t.Fatalf("command %d, %s, got %s", i, commands[i], reply)
		}
	}
}
