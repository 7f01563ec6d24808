package stall

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestGaps(t *testing.T) {
	type request struct {
		due, end time.Duration
		ok       bool
	}
	for name, story := range map[string]struct {
		requests []request
		want     []Gap
	}{
		"a quiet range is not stalled": {
			[]request{{0, 2, true}, {5000, 5003, true}},
			[]Gap{{0, 2 * ms}, {5000 * ms, 3 * ms}},
		},
		"the gap starts when a request is due, not at the last success": {
			[]request{{0, 0, true}, {100, 400, true}, {250, 400, true}},
			[]Gap{{100 * ms, 300 * ms}},
		},
		"a slow request is no stall while others succeed": {
			[]request{{0, 90, true}, {30, 30, true}, {60, 60, true}},
			[]Gap{{0, 30 * ms}, {30 * ms, 30 * ms}, {60 * ms, 30 * ms}},
		},
		"quick refusals are one stall": {
			[]request{{10, 10, false}, {500, 500, false}, {900, 901, true}},
			[]Gap{{10 * ms, 891 * ms}},
		},
		"a range that never returns stalls to the end": {
			[]request{{0, 0, true}, {64, 8191, false}},
			[]Gap{{64 * ms, 8128 * ms}},
		},
		"long waits that overlap are one gap, and those that do not are two": {
			[]request{{500, 2500, false}, {2000, 4500, false}, {1000, 3000, false}, {4600, 4600, true}, {6000, 8000, true}},
			[]Gap{{500 * ms, 4001 * ms}, {6000 * ms, 2000 * ms}},
		},
		"times past the horizon are cut to it": {
			[]request{{10_000, 99_999, false}},
			[]Gap{{10_000 * ms, 48 * ms}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			track := NewTrack(10 * time.Second)
			for _, r := range slices.Backward(story.requests) {
				if r.ok {
					track.Succeeded(r.due*ms, r.end*ms)
				} else {
					track.Failed(r.due*ms, r.end*ms)
				}
			}
			if got := slices.Collect(track.Gaps()); !slices.Equal(got, story.want) {
				t.Errorf("gaps = %v, want %v", got, story.want)
			}
		})
	}
}

func TestARangeThatWasSplitOffIsStalledOnlyIfItsParentWas(t *testing.T) {
	parent, child := NewTrack(10*time.Second), NewTrack(10*time.Second)
	parent.Succeeded(1000*ms, 1000*ms)
	parent.Succeeded(1500*ms, 1500*ms)
	parent.Failed(900*ms, 5000*ms)
	child.Adopt(parent, 900*ms, 5000*ms)
	child.Succeeded(900*ms, 5010*ms)
	want := []Gap{{900 * ms, 100 * ms}, {1000 * ms, 500 * ms}, {1500 * ms, 3510 * ms}}
	if got := slices.Collect(child.Gaps()); !slices.Equal(got, want) {
		t.Errorf("gaps = %v, want %v", got, want)
	}
}

func BenchmarkFiveMinutesBehind(b *testing.B) {
	track := NewTrack(time.Hour)
	for due := time.Duration(0); b.Loop(); due = (due + ms) % time.Minute {
		track.Succeeded(due, due+5*time.Minute)
	}
}
