package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/released"
)

const patience = 3 * time.Minute

// A recorder drives one local fleet with an old program, and collects a fixture's checks.
type recorder struct {
	released.Shell
	fixture released.Fixture

	commit        string
	work, out     string
	subnet        int
	recordsClient bool // Whether save adds the frames of the commit's Go client.
}

// An object is a JSON object, whose numbers are kept as they were written.
type object map[string]any

func parse(text []byte) (o object) {
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	check(decoder.Decode(&o))
	return o
}

// only returns the fields that are named, with null for any that is absent.
func (o object) only(names string) object {
	kept := object{}
	for _, name := range strings.Fields(names) {
		kept[name] = o[name]
	}
	return kept
}

func (o object) text(name string) string { return o[name].(string) }

func (o object) list(name string) (objects []object) {
	for _, element := range o[name].([]any) {
		objects = append(objects, element.(map[string]any))
	}
	return objects
}

// command splits a command at its spaces, so no argument has one.
func command(format string, args ...any) []string {
	return strings.Fields(fmt.Sprintf(format, args...))
}

// answer runs a command until it is neither refused nor left in doubt.
func (r *recorder) answer(args []string) released.Answer {
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		if answer := must(r.Run(context.Background(), args...)); answer.IsFinal() || time.Now().After(deadline) {
			return answer
		}
	}
}

// do runs a command that must succeed.
func (r *recorder) do(format string, args ...any) object {
	words := command(format, args...)
	if !slices.Contains([]string{"put", "add", "delete", "get", "scan", "locate"}, words[0]) {
		log.Printf("%.150s", strings.Join(words, " "))
	}
	answer := r.answer(words)
	if answer.Exit != 0 {
		log.Panicf("%.200s: exit %d, %s", strings.Join(words, " "), answer.Exit, answer.JSON)
	}
	return parse(answer.JSON)
}

// record adds a check that some fields of a command's answer stay as they are now, and returns the whole answer.
func (r *recorder) record(what, fields, format string, args ...any) object {
	answer := r.do(format, args...)
	r.expect(now(what, 0, answer.only(fields), command(format, args...)))
	return answer
}

func (r *recorder) expect(checks ...released.Check) {
	r.fixture.Checks = append(r.fixture.Checks, checks...)
}

// await returns once the running fleet passes some checks.
func (r *recorder) await(checks ...released.Check) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	check(r.Check(ctx, checks))
}

func now(what string, exit int, want object, args []string) released.Check {
	return released.Check{What: what, Args: args, Exit: exit, Want: must(json.Marshal(want))}
}

func eventually(what string, exit int, want object, args []string) released.Check {
	c := now(what, exit, want, args)
	c.Eventually = true
	return c
}

// up creates the fleet. A first start, with a program that does nothing, writes the addresses, which are then moved to
// where no other fleet has any.
func (r *recorder) up(flags string) {
	must(r.Run(context.Background(), command("dev up --detach --netem=false --binary true %s", flags)...))
	path, host := filepath.Join(r.Dir, "fleet.json"), 0
	check(os.WriteFile(path, regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(must(os.ReadFile(path)), func([]byte) []byte {
		host++
		return fmt.Appendf(nil, "127.46.%d.%d:4600", r.subnet, host)
	}), 0o600))
	r.settle()
}

// settle starts all nodes, ends all faults and waits for the fleet.
func (r *recorder) settle() { r.do("dev up --detach --netem=false --binary %s", r.Program) }

// via returns the flags that send a command to the first node of a target.
func (r *recorder) via(target string) string {
	fleet := must(localfleet.Open(r.Dir))
	return fmt.Sprintf("--addr %s --token %s", must(fleet.Nodes(target))[0].Addr, fleet.Token())
}

// discard takes a stopped cell out of the local fleet, with its disks.
func (r *recorder) discard(cell string) {
	fleet := must(localfleet.Open(r.Dir))
	for _, node := range must(fleet.Nodes(cell)) {
		check(os.RemoveAll(node.DataDir))
	}
	check(fleet.Retire(cell))
}

func (r *recorder) takeDown() { takeDown(r.Dir) }

func takeDown(dir string) {
	if fleet, err := localfleet.Open(dir); err == nil {
		check(fleet.Down())
	}
}

// save kills the fleet, and makes a fixture of its folder and the checks so far. The disks must hold the given states.
func (r *recorder) save(name string, states ...state) {
	r.takeDown()
	r.fixture.Made, r.fixture.Holds = time.Now().UTC(), nil
	kept, path := filepath.Join(r.work, "fixture-"+name), filepath.Join(r.out, name)
	check(os.CopyFS(kept, os.DirFS(r.Dir)))
	for _, pattern := range []string{"logs", "saved", "faults.json*", "lock", "data/*/reserve"} {
		for _, match := range must(filepath.Glob(filepath.Join(kept, pattern))) {
			check(os.RemoveAll(match))
		}
	}
	check(copyModes(kept, r.Dir))
	found := inspect(kept)
	log.Printf("%s has %v", name, found)
	for _, s := range states {
		if found[s] == 0 {
			log.Panicf("%s has no %s", name, s)
		}
		r.fixture.Holds = append(r.fixture.Holds, fmt.Sprintf("%s: %d", s, found[s]))
	}
	check(r.fixture.Save(path, kept))

	trial := kept + "-trial"
	defer takeDown(trial)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	running := must(must(released.Load(path, trial)).Start(ctx, r.Program, trial))
	if r.recordsClient {
		r.fixture.Frames = r.recordClient(running)
		check(r.fixture.Save(path, kept))
	}
	check(running.Finish(ctx))
	log.Printf("the old program passes the %d checks of %s", len(r.fixture.Checks), name)
}

// copyModes gives the files of a copy the permissions of the originals, which os.CopyFS does not.
func copyModes(to, from string) error {
	return filepath.Walk(to, func(path string, _ os.FileInfo, err error) error {
		if err != nil {
			return err
		}
		original, err := os.Stat(from + strings.TrimPrefix(path, to))
		if err != nil {
			return err
		}
		return os.Chmod(path, original.Mode().Perm())
	})
}
