package checkout

import (
	"context"
	"testing"
)

type readings struct {
	Target
	script [][]Usage
}

func (r *readings) Usage(context.Context) (next []Usage) {
	next, r.script = r.script[0], r.script[1:]
	return next
}

func TestCPUOfServersThatComeAndGo(t *testing.T) {
	target := &readings{script: [][]Usage{
		{{"steady", 1, 100, 50.0}, {"dies", 2, 200, 100.0}, {"restarts", 3, 300, 150.0}},
		{{"steady", 1, 101, 50.5}, {"dies", 2, 202, 101.0}, {"paused", 4, 400, 200.0}},
		{{"steady", 1, 102, 51.0}, {"restarts", 5, 4, 2.0}, {"paused", 4, 408, 204.0}},
	}}
	m := newCPUMeter(t.Context(), target)
	m.read(t.Context())
	m.read(t.Context())
	near(t, "CPU seconds", m.seconds, 2+2+4+8, 0)
	near(t, "seconds stolen", m.stolen["paused"], 4, 0)
}
