//go:build e2e

package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A rivalry is a range whose only copies are on a learner and on one voter's old disk.
type rivalry struct {
	shell
	id, tag        string
	learner, voter string
	copies         []object // As status lists them.
}

// pickRangeBesideMetadata returns a range that has a voter outside the metadata range, and a tag in it. The metadata
// range then keeps its majority if all three disks are lost.
func (sh shell) pickRangeBesideMetadata() (id, tag string) {
	var metadata []any
	sh.eventually("the metadata range has five voters", func() bool {
		sh.awaitSettled()
		metadata = sh.ok("ranges").list("ranges")[0]["replicas"].([]any)
		return len(metadata) == 5
	})
	table := sh.table("default")
	for i := 0; ; i++ {
		tag = fmt.Sprintf("{%d}", i)
		r, err := table.Locate(sh.t.Context(), tag)
		sh.must(err)
		if slices.ContainsFunc(r.Replicas, func(node string) bool { return !slices.Contains(metadata, any(node)) }) {
			return fmt.Sprint(r.ID), tag
		}
	}
}

func (r *rivalry) described() object {
	ranges := r.ok("ranges").list("ranges")
	return ranges[slices.IndexFunc(ranges, func(o object) bool { return fmt.Sprint(o["id"]) == r.id })]
}

// newRivalry stops a move while its snapshot is on its way, which the ballast makes take several seconds.
func newRivalry(t *testing.T) *rivalry {
	r := &rivalry{shell: newFleet(t, "--nodes=6", "--batch=0",
		"--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1", "--node-flag=--snapshot-rate=1MiB")}
	r.id, r.tag = r.pickRangeBesideMetadata()
	table, ballast := r.table("default"), make([]byte, 32<<10)
	for i := range 256 {
		rand.Read(ballast)
		_, err := table.Put(t.Context(), fmt.Sprint(r.tag, "/ballast/", i), ballast)
		r.must(err)
	}
	r.ok("put", r.tag+"/changed", "old")
	r.ok("put", r.tag+"/deleted", "old")
	r.awaitSettled()
	before := r.described()
	r.voter = before["leader"].(string)
	var others []string
	for _, node := range before["replicas"].([]any) {
		if node != r.voter {
			others = append(others, node.(string))
		}
	}
	r.ok("dev", "save-disk", r.voter)
	r.ok("put", r.tag+"/changed", "new")
	r.ok("put", r.tag+"/added", "new")
	r.ok("delete", r.tag+"/deleted")

	r.ok("node", "drain", others[0], "--detach")
	r.eventually("the range has a learner", func() bool {
		learners, _ := r.described()["learners"].([]any)
		if len(learners) > 0 {
			r.learner = learners[0].(string)
		}
		return len(learners) > 0
	})
	staging := filepath.Join(r.node(r.learner)["data_dir"].(string), "store", "staging", "*.sst")
	r.eventually("the snapshot is on its way", func() bool {
		paths, _ := filepath.Glob(staging)
		return slices.ContainsFunc(paths, func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() > 256<<10 // Only this range is so large.
		})
	})
	// The range then has no leader to finish the move, and whichever voter sends the snapshot goes on with that.
	r.dev("cut "+r.voter+" --from="+strings.Join(others, ","), "cut "+others[0]+" --from="+others[1])
	r.eventually("the learner has its copy", func() bool {
		return r.run("node", "trust", r.learner, "--adopt", "--range="+r.id, "--dry-run").exit == 0
	})
	r.dev("kill "+r.voter+" "+strings.Join(others, " "), "heal", "restore-disk "+r.voter, "wipe "+strings.Join(others, " "), "restart "+r.voter+" "+strings.Join(others, " "))
	r.insist("node", "drain", others[0], "--cancel")
	r.eventually("status lists both copies", func() bool {
		r.copies = nil
		for _, p := range r.run("status").list("problems") {
			copies, _ := p["copies"].([]any)
			for _, c := range copies {
				if fmt.Sprint(p["range"]) == r.id {
					r.copies = append(r.copies, c.(map[string]any))
				}
			}
		}
		return len(r.copies) == 2
	})
	return r
}

// choose runs the commands that status gives for a node's copy.
func (r *rivalry) choose(node string) {
	chosen := r.copies[slices.IndexFunc(r.copies, func(c object) bool { return c["node"] == node })]
	for _, command := range chosen["commands"].([]any) {
		args := strings.Fields(command.(string))[1:]
		r.run(args...).fails(3, "loss_not_accepted")
		r.ok(append(args, "--accept-loss")...)
	}
}

// expectSalvage requires that a node keeps just some writes, and possible deletes with a question mark, across a restart, until they are forgotten.
func (r *rivalry) expectSalvage(node string, want ...string) {
	advice := "cellstone node salvage " + node
	r.eventually("status lists the checkpoint", func() bool { return strings.Contains(r.text("status").stdout, advice) })
	r.eventually("the rival range has a checkpoint, and not only another range of the same nodes", func() bool {
		checkpoints := r.insist("node", "salvage", node, "--all").list("checkpoints")
		return slices.ContainsFunc(checkpoints, func(c object) bool { return fmt.Sprint(c["range"]) == r.id })
	})
	r.dev("kill "+node, "restart "+node)
	for _, flags := range [][]string{nil, {"--forget"}} {
		var listed []string
		salvage := r.insist(append([]string{"node", "salvage", node}, flags...)...)
		for _, w := range salvage.list("writes") {
			if w["table"] == "default" {
				listed = append(listed, fmt.Sprint(strings.TrimPrefix(w["key"].(string), r.tag), "=", w["value"]))
			}
		}
		for _, w := range salvage.list("maybe_deleted") {
			listed = append(listed, strings.TrimPrefix(w["key"].(string), r.tag)+"?")
		}
		if !slices.Equal(listed, want) {
			r.t.Fatalf("the salvage of %s lists %.200q, and should list %q", node, listed, want)
		}
	}
	r.ok("node", "salvage", node).has(`{"writes": [], "checkpoints": [], "uncertain": false}`)
	r.eventually("status lists it no more", func() bool { return !strings.Contains(r.text("status").stdout, advice) })
}

func TestAnAdoptedLearnerReplacesAVoterWhoseRowsCanBeSalvaged(t *testing.T) {
	t.Parallel()
	r := newRivalry(t)
	r.run("node", "trust", r.voter, "--adopt", "--range="+r.id, "--accept-loss").fails(3, "nothing_to_adopt")
	r.run("node", "trust", r.learner, "--range="+r.id, "--accept-loss").fails(2, "bad_usage")
	r.choose(r.learner)
	r.insist("get", r.tag+"/changed").has(`{"value": "new"}`)
	r.ok("get", r.tag+"/added").has(`{"value": "new"}`)

	if all := r.insist("node", "salvage", r.voter, "--all").list("writes"); len(all) != 258 {
		t.Errorf("--all lists %d rows", len(all))
	}
	r.run("node", "salvage", r.voter, "--checkpoint=../store/000001", "--forget", "--accept-loss").fails(1, "unknown_checkpoint")
	r.expectSalvage(r.voter, "/changed=old", "/deleted=old", "/added?")
}

func TestTheWritesOfALearnerThatIsNotAdoptedCanBeSalvaged(t *testing.T) {
	t.Parallel()
	r := newRivalry(t)
	r.ok("node", "trust", r.learner, "--accept-loss") // Without --adopt, that chooses nothing.
	r.choose(r.voter)
	r.insist("get", r.tag+"/changed").has(`{"value": "old"}`)
	r.expectSalvage(r.learner, "/added=new", "/changed=new", "/deleted?")
}

// The node's ranges moved in the writes that were given up, so it exits. The operator empties its folder as it says.
func TestANodeThatATrustGaveUpSavesCheckpointsBeforeItExits(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	sh.ok("put", "k", "before")
	sh.awaitSettled()
	sh.dev("save-disk east-1-n2 east-1-n3", "add --nodes=1 --domain=rack-2", "add --nodes=1 --domain=rack-3")
	sh.ok("put", "k", "given up")
	sh.ok("node", "drain", "east-1-n2")
	sh.ok("node", "drain", "east-1-n3")
	folder := sh.node("east-1-n1")["data_dir"].(string)
	sh.dev("kill east-1", "restore-disk east-1-n2 east-1-n3", "restart east-1-n2 east-1-n3")
	sh.eventually("the trusted nodes take a write", func() bool {
		sh.run("node", "trust", "east-1-n2", "--accept-loss")
		sh.run("node", "trust", "east-1-n3", "--accept-loss")
		return sh.run("put", "k", "after", "--timeout=2s").exit == 0
	})

	sh.run("dev", "restart", "east-1-n1") // It may exit before the command sees it run.
	sh.eventually("the node has exited", func() bool { return sh.ok("dev", "list", "east-1-n1").list("nodes")[0]["process"] == "exited" })
	sh.emptyAllButCheckpoints(folder)
	sh.ok("dev", "restart", "east-1-n1")
	sh.awaitSettled()
	isGivenUp := func(w object) bool { return w["table"] == "default" && w["key"] == "k" && w["value"] == "given up" }
	if salvage := sh.insist("node", "salvage", "east-1-n1"); !slices.ContainsFunc(salvage.list("writes"), isGivenUp) {
		t.Errorf("the salvage lacks the write: %v", salvage)
	}
}

func (sh shell) emptyAllButCheckpoints(folder string) {
	entries, err := os.ReadDir(folder)
	sh.must(err)
	for _, entry := range entries {
		if entry.Name() != "checkpoints" {
			sh.must(os.RemoveAll(filepath.Join(folder, entry.Name())))
		}
	}
}

// The nodes that were given up return as a majority, and acknowledge a write before they meet a trusted one.
func TestAMajorityThatWasGivenUpSavesCheckpointsBeforeItStops(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	folder := sh.node("east-1-n1")["data_dir"].(string)
	trusted, returned := sh.giveUpAMajority("k")
	sh.insist(append([]string{"node", "drain", "east-1-n2", "--cancel"}, trusted...)...)
	sh.dev("kill east-1-n2 east-1-n3", "restart east-1-n1 east-1-n4 east-1-n5")
	sh.insist(append([]string{"put", "k", "given up"}, returned...)...)
	sh.insist(append([]string{"get", "k"}, returned...)...)

	sh.dev("restart east-1-n2")
	sh.awaitGivenUp()
	names := []string{"east-1-n1", "east-1-n4", "east-1-n5"}
	for _, name := range names {
		sh.emptyAllButCheckpoints(filepath.Join(filepath.Dir(folder), name))
	}
	sh.dev("restart east-1-n3 " + strings.Join(names, " "))
	isGivenUp := func(w object) bool { return w["table"] == "default" && w["key"] == "k" && w["value"] == "given up" }
	lists := func(name string) bool {
		salvage := sh.run(append([]string{"node", "salvage", name}, trusted...)...)
		return salvage.exit == 0 && slices.ContainsFunc(salvage.list("writes"), isGivenUp)
	}
	sh.eventually("a salvage lists the write", func() bool { return slices.ContainsFunc(names, lists) })
}

// goBackOnTwoNodes restores two saved disks, stops every other node, and trusts the two.
func (sh shell) goBackOnTwoNodes() {
	sh.dev("kill east-1", "restore-disk east-1-n1 east-1-n2", "restart east-1-n1 east-1-n2")
	sh.eventually("the trusted nodes take a write", func() bool {
		sh.run("node", "trust", "east-1-n1", "--accept-loss")
		sh.run("node", "trust", "east-1-n2", "--accept-loss")
		return sh.run("put", "probe", "after", "--timeout=2s").exit == 0
	})
}

// awaitLastWords starts a node that must stop, and waits until it has exited with a phrase.
func (sh shell) awaitLastWords(name, phrase string) {
	sh.run("dev", "restart", name) // It may exit before the command sees it run.
	sh.eventually("the node has exited with "+phrase, func() bool {
		node := sh.ok("dev", "list", name).list("nodes")[0]
		log, _ := os.ReadFile(node["log"].(string))
		return node["process"] == "exited" && strings.Contains(string(log), phrase)
	})
}

// The node has no room for checkpoints when it first learns that it must stop.
func TestANodeThatJoinedInWritesThatWereGivenUpSavesThem(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	sh.awaitSettled()
	sh.dev("save-disk east-1-n1 east-1-n2", "add --nodes=1 --domain=rack-3")
	sh.insist("put", "k", "given up")
	sh.ok("node", "drain", "east-1-n3")
	folder := sh.node("east-1-n4")["data_dir"].(string)
	sh.goBackOnTwoNodes()

	sh.dev("disk east-1-n4 --free=32MiB")
	sh.awaitLastWords("east-1-n4", "Do not empty")
	sh.dev("heal")
	sh.awaitLastWords("east-1-n4", "all but `checkpoints`")
	sh.emptyAllButCheckpoints(folder)
	sh.ok("dev", "restart", "east-1-n4")
	isGivenUp := func(w object) bool { return w["table"] == "default" && w["key"] == "k" && w["value"] == "given up" }
	if salvage := sh.insist("node", "salvage", "east-1-n4", "--all"); !slices.ContainsFunc(salvage.list("writes"), isGivenUp) {
		t.Errorf("the salvage lacks the write: %v", salvage)
	}
}

func TestATableThatATrustForgotIsSalvagedWithItsNameAndExpiries(t *testing.T) {
	t.Parallel()
	sh := newFleet(t, "--nodes=3", "--batch=0", "--node-flag=--steady-after=1s", "--node-flag=--ranges-per-node=1")
	sh.awaitSettled()
	sh.dev("save-disk east-1-n1 east-1-n2")
	sh.awaitSettled()
	sh.insist("table", "create", "holds")
	sh.awaitSettled()
	savedMap := filepath.Join(sh.node("east-1-n3")["data_dir"].(string), "map.json")
	sh.eventually("n3 has saved the table's name", func() bool {
		content, _ := os.ReadFile(savedMap)
		return strings.Contains(string(content), `"holds"`)
	})
	sh.dev("kill east-1-n1") // So n3 must acknowledge the write.
	sh.insist("put", "k", "held", "--table=holds", "--ttl=1h")
	expires := sh.insist("get", "k", "--table=holds").object()["expires"]
	sh.goBackOnTwoNodes()

	sh.dev("restart east-1-n3")
	lists := func(flags ...string) bool {
		salvage := sh.run(append([]string{"node", "salvage", "east-1-n3"}, flags...)...)
		return salvage.exit == 0 && slices.ContainsFunc(salvage.list("writes"), func(w object) bool {
			return w["table"] == "holds" && w["key"] == "k" && w["value"] == "held" && w["expires"] == expires
		})
	}
	sh.eventually("a salvage lists the row", func() bool { return lists() })
	sh.dev("kill east-1", "clock east-1-n3 24h", "restart east-1-n3")
	sh.eventually("a node whose clock is ahead lists it too", func() bool { return lists("--all") })
}
