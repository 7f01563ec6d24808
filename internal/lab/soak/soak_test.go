package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// These scripts stand in for the real programs. Seed 2000003 fails in whichever simulation or story has it, the fleet's job
// simulation crashes, and one story and one drill scenario fail.
const (
	fakeSimulation = `#!/bin/sh
case $1 in -test.list=*) echo TestStorySound; echo TestStoryHeavy; exit ;; esac
case $1$CELLSTONE_SOAK in *StoryHeavy*1) echo "seed ${3#-seed=} failed at 1s: no leader"; exit 1 ;; esac
first=${3#-seed=} count=${4#-seeds=}
if [ "$first" -le 2000003 ] && [ $((first + count)) -gt 2000003 ]; then echo "seed 2000003 failed at 3s: a write was lost"; exit 1; fi
case $1 in *FleetJob*) echo "panic: oops"; exit 2 ;; esac
`
	fakeCellstone = `#!/bin/sh
if [ "$2" = list ]; then echo '{"drills": [{"name": "crash", "scenes": [{"name": "sound"}, {"name": "broken"}]}]}'; exit; fi
if [ "$4" = broken ]; then printf 'playing\nerror: write_lost\n'; exit 1; fi
`
)

func TestEveryFailureIsCountedAndCanBeReplayed(t *testing.T) {
	programs := t.TempDir()
	for name, script := range map[string]string{"sim.test": fakeSimulation, "cellstone": fakeCellstone} {
		if err := os.WriteFile(filepath.Join(programs, name), []byte(script), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	cfg := config{duration: 4 * time.Second, firstSeed: 2000000, cores: 8, programs: programs, out: t.TempDir(), shards: 1}
	var printed strings.Builder
	failures, err := soak(t.Context(), cfg, &printed)
	if err != nil || failures < 3 {
		t.Errorf("got %d failures, and the error %v", failures, err)
	}
	for _, want := range []string{
		`replay: CELLSTONE_SOAK=1 go test ./internal/lab/sim -run '\^Test\w*Seeds\$' -seed 2000003 -trace-to`,
		`replay: CELLSTONE_SOAK=1 go test ./internal/lab/sim -run '\^TestFleetJobSeeds\$' -seed \d+ -seeds 2`,
		`crash/broken: write_lost\n.*\n  replay: go run ./cmd/cellstone drill crash --only broken --seed \d+`,
		`replay: CELLSTONE_SOAK=1 go test ./internal/lab/sim -run '\^TestStoryHeavy\$' -seed 2000007 -trace-to`,
		`story +3 passed +5 failed`,
		`passed crash/sound`,
		`cell-simulation +[1-9]\d* passed`,
	} {
		if !regexp.MustCompile(want).MatchString(printed.String()) {
			t.Errorf("the output lacks %s:\n%.3000s", want, printed.String())
		}
	}
}
