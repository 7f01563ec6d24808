package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/checkout"
)

func TestTableShowsTheMedianRunAndEveryFailure(t *testing.T) {
	ran := func(system string, f fault, rate float64, correct bool) measurement {
		return measurement{system, f, &checkout.Report{
			WritesPerS: rate, P99Ms: rate / 100, WritesPerCoreS: rate / 2, LongestStallMs: 90, Held: f == "", Correct: correct,
		}}
	}
	c := &comparison{
		options: &options{}, systems: []system{{name: "a"}, {name: "b"}, {name: "never ran"}},
		runs: []measurement{
			ran("a", "", 900, true), ran("a", "kill", 5, true), ran("b", "", 300, true),
			ran("a", "", 400, true), ran("b", "pause", 5, false), ran("b", "", 200, true), ran("a", "", 600, true),
		},
	}
	var table strings.Builder
	c.outcome().writeTable(&table)
	words := strings.Join(strings.Fields(table.String()), " ")
	for _, want := range []string{
		"a 600 400/600/900 0.0 6.0 0.0 0.0 300 90 - true true",
		"b 200 200/300 0.0 2.0 0.0 0.0 100 - 90 true false",
		"a against b: 3.00 times the rate",
	} {
		if !strings.Contains(words, want) {
			t.Errorf("want %q in:\n%s", want, &table)
		}
	}
	if c.outcome().verdict() == nil {
		t.Error("b was not correct, and the comparison passed")
	}
}

func TestBadCommandLines(t *testing.T) {
	for _, line := range []string{"--faults=flood", "--repeats=0", "--rate=0", "--items=0", "--nonsense", "extra"} {
		if _, err := parse([]string{line}); !errors.Is(err, checkout.ErrBadConfig) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestRunThatEndsBeforeItsFaultFails(t *testing.T) {
	unlit := &fuse{do: func() error { return nil }}
	if unlit.result() == nil {
		t.Error("the fault was never done, and the run passed")
	}
}
