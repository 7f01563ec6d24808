package main

import (
	"bytes"
	"cmp"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"
)

//go:embed times.txt
var recordedTimes string

const timesHeader = `# What each job of scripts/test cost: seconds, CPU seconds, and MiB at its peak. This only sets the order and the packing.
# To refresh it, run scripts/test on a quiet machine, and copy test-results/times.txt to internal/lab/testrunner.
`

// A cost is what a job used, with all the processes that it started.
type cost struct {
	wall, cpu float64 // Seconds.
	memoryMiB int
}

// A jobKey names a job from one run to the next.
type jobKey struct {
	suite string
	test  string
	alone bool
}

func (k jobKey) compare(other jobKey) int {
	if order := cmp.Or(cmp.Compare(k.suite, other.suite), cmp.Compare(k.test, other.test)); order != 0 || k.alone == other.alone {
		return order
	}
	if k.alone {
		return 1
	}
	return -1
}

// times holds the costs of jobs. In its text, a line that is not indented names the suite of the lines below it.
type times map[jobKey]cost

func parseTimes(text string) (times, error) {
	all, suite := times{}, ""
	for i, line := range strings.Split(text, "\n") {
		switch {
		case line == "" || line[0] == '#':
		case line[0] != '\t':
			suite = line
		default:
			var c cost
			key := jobKey{suite: suite, alone: strings.HasSuffix(line, " alone")}
			if _, err := fmt.Sscan(line, &key.test, &c.wall, &c.cpu, &c.memoryMiB); err != nil {
				return nil, fmt.Errorf("line %d of times.txt: %w", i+1, err)
			}
			all[key] = c
		}
	}
	return all, nil
}

func (t times) text() []byte {
	text, suite := bytes.NewBufferString(timesHeader), ""
	for _, key := range slices.SortedFunc(maps.Keys(t), jobKey.compare) {
		if key.suite != suite {
			suite = key.suite
			fmt.Fprintf(text, "\n%s\n", suite)
		}
		fmt.Fprintf(text, "\t%s %.1f %.1f %d", key.test, t[key].wall, t[key].cpu, t[key].memoryMiB)
		if key.alone {
			text.WriteString(" alone")
		}
		text.WriteByte('\n')
	}
	return text.Bytes()
}

// requestedBy returns the jobs that a job asked for when it was recorded: its separate subtests, or a run alone.
func (t times) requestedBy(parent jobKey) (keys []jobKey) {
	for key := range t {
		if key.suite == parent.suite && !parent.alone && (key.alone && key.test == parent.test || strings.HasPrefix(key.test, parent.test+"/")) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, jobKey.compare)
	return keys
}
