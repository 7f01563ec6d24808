//go:build e2e

package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// putMebibytes writes so many keys of nearly a mebibyte each, and returns them.
func (sh shell) putMebibytes(count int) (keys []string) {
	file, value := filepath.Join(sh.t.TempDir(), "value"), make([]byte, 1000<<10)
	rand.Read(value)
	sh.must(os.WriteFile(file, value, 0o600))
	for i := range count {
		keys = append(keys, fmt.Sprint("large-", i))
		sh.insist("put", keys[i], "--value-file", file)
	}
	return keys
}

func (sh shell) damagedStoreOf(node string) string {
	return filepath.Join(sh.node(node)["data_dir"].(string), "store.damaged")
}

func isThere(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestDeletesMakeRoomOnFullDisks(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--memtable-size=2MiB", "--node-flag=--min-free-space=32MiB")
	keys := sh.putMebibytes(64)
	sh.ok("dev", "disk", "east-1", "--free=30MiB")
	sh.eventually("writes are refused", func() bool { return sh.run("put", "k", "v", "--timeout=1s").exit == 3 })
	for _, key := range keys {
		sh.insist("delete", key)
	}
	sh.eventually("every node has room again", func() bool { return len(sh.insist("status").list("problems")) == 0 })
	sh.insist("put", "k", "v")
}

func TestAStoreWithABadSectorIsRebuiltAndDeletedOnceItsSpaceIsNeeded(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--min-free-space=64MiB")
	sh.ok("put", "k", "v")
	sh.awaitSettled()
	damaged := sh.damagedStoreOf("east-1-n1")
	sh.dev("kill east-1-n1", "disk east-1-n1 --fail-reads=*.sst")
	sh.run("dev", "restart", "east-1-n1", "--timeout=1s") // It cannot come up yet.
	sh.eventually("the store is set aside", func() bool { return isThere(damaged) })
	sh.dev("kill east-1-n1")
	tables, _ := filepath.Glob(filepath.Join(damaged, "*.sst"))
	for _, table := range tables {
		sh.must(os.Remove(table)) // They stay unreadable, while the new store's are not.
	}
	sh.dev("disk east-1-n1", "restart east-1-n1")
	sh.awaitSettled()
	sh.insist("get", "k").has(`{"value": "v"}`)
	if !isThere(damaged) {
		t.Fatal("the damaged store was deleted though the disk has room")
	}
	sh.ok("dev", "disk", "east-1-n1", "--free=48MiB")
	sh.eventually("the damaged store is deleted", func() bool { return !isThere(damaged) })
}

func TestACellServesAgainOnceAReadFaultHasPassed(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0")
	sh.ok("put", "k", "v")
	sh.awaitSettled()
	first, second := sh.damagedStoreOf("east-1-n1"), sh.damagedStoreOf("east-1-n2")
	sh.dev("kill east-1-n1 east-1-n2", "disk east-1-n1 east-1-n2 --fail-reads=*.sst")
	sh.run("dev", "restart", "east-1-n1", "east-1-n2", "--timeout=1s")
	sh.eventually("both stores are set aside", func() bool { return isThere(first) && isThere(second) })
	sh.ok("dev", "heal")
	sh.insist("get", "k").has(`{"value": "v"}`)
}

func TestARangeServesAgainAfterAReadFaultThoughOthersWereRebuilt(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=5", "--batch=0") // The metadata range keeps its majority.
	sh.ok("put", "k", "v")
	sh.awaitSettled()
	replicas := sh.insist("locate", "k").object()["replicas"].([]any)
	faulty := fmt.Sprint(replicas[0], " ", replicas[1])
	damaged := []string{sh.damagedStoreOf(replicas[0].(string)), sh.damagedStoreOf(replicas[1].(string))}
	sh.dev("kill "+faulty, "disk "+faulty+" --fail-reads=*.sst")
	sh.run(strings.Fields("dev restart --timeout=1s " + faulty)...)
	sh.eventually("both stores are set aside", func() bool { return isThere(damaged[0]) && isThere(damaged[1]) })
	sh.dev("kill " + faulty)
	hidden := func(dir string) string { return filepath.Join(filepath.Dir(dir), "hidden") }
	for _, dir := range damaged {
		sh.must(os.Rename(dir, hidden(dir))) // They stay unreadable, while the new stores are not.
	}
	sh.dev("heal", "restart "+faulty)
	for _, dir := range damaged {
		sh.eventually("the new store has a replica", func() bool {
			tables, _ := filepath.Glob(filepath.Join(filepath.Dir(dir), "store", "*.sst"))
			return len(tables) > 0
		})
	}
	for _, dir := range damaged {
		sh.must(os.Rename(hidden(dir), dir))
	}
	sh.insist("get", "k").has(`{"value": "v"}`)
}

func TestANodeWhoseReadsAreSlowIsSick(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--memtable-size=1MiB", "--node-flag=--cache-size=1MiB", "--node-flag=--audit-every=1s")
	sh.putMebibytes(16)
	sh.awaitSettled()
	sh.ok("dev", "disk", "east-1-n1", "--read-delay=800ms")
	sh.eventually("the node is sick, and leads nothing", func() bool {
		node := sh.node("east-1-n1")
		return node["sick"] == "disk" && node["leaders"] == 0.0
	})
}
