package drill

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	lagHeight = 260
	lagSteps  = 400 // Across the plot. Each shows the worst lag within it.
)

// unknownLag is worse than any other, and leaves a gap in its line.
const unknownLag = time.Duration(math.MaxInt64)

// A lagLine is the worst lag in each step of time, or negative where there is none.
type lagLine struct {
	name, style string
	worst       []time.Duration
}

// lagPlot returns an SVG of reported against true lag, which stands by itself.
func (t *timeline) lagPlot(record *history.Record, samples []history.LagSample) string {
	lines, top := t.lagLines(record, samples)
	y := func(lag time.Duration) float64 { return lagHeight * (1 - lag.Seconds()/top) }
	var b strings.Builder
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="-55 -30 1275 %d" font-family="sans-serif" font-size="12" fill="#556070">`, lagHeight+50)
	fmt.Fprintf(&b, `<rect x="-55" y="-30" width="1275" height="%d" fill="#fff"/>`+"\n", lagHeight+50)
	for _, f := range t.Faults {
		fmt.Fprintf(&b, `<rect x="%g" width="%.1f" height="%d" fill="#f6b26b" opacity=".18"/>`+"\n", f.X, f.Width, lagHeight)
	}
	for i := range 5 {
		lag := time.Duration(top * float64(i) / 4 * float64(time.Second))
		fmt.Fprintf(&b, `<path d="M0 %.1fh%d" stroke="#dde2e8"/><text x="-6" y="%.1[1]f" dy="4" text-anchor="end">%[3]g s</text>`+"\n", y(lag), chartWidth, lag.Seconds())
	}
	for _, tick := range t.Ticks {
		fmt.Fprintf(&b, `<text x="%g" y="%d" text-anchor="middle">%s</text>`+"\n", tick.At, lagHeight+15, tick.Label)
	}
	for i, line := range lines {
		fmt.Fprintf(&b, `<path d="M%d -16h24%s" fill="none" %s/><text x="%d" y="-12">%s</text>`+"\n", 330*i, line.path(y), line.style, 330*i+30, line.name)
	}
	return b.String() + "</svg>\n"
}

func (t *timeline) lagLines(record *history.Record, samples []history.LagSample) (lines []lagLine, topSeconds float64) {
	lines = []lagLine{
		{name: "reported by status", style: `stroke="#8ab4e8" stroke-width="5"`},
		{name: "reported by remote reads", style: `stroke="#17509e" stroke-width="2"`},
		{name: "true: the oldest write that a remote read lacked", style: `stroke="#b3261e"`},
	}
	note := func(line *lagLine, at, lag time.Duration) {
		if step := int(t.x(record.Start.Add(at)) * lagSteps / chartWidth); step >= 0 && step < lagSteps {
			for len(line.worst) <= step {
				line.worst = append(line.worst, -1)
			}
			if topSeconds = max(topSeconds, lag.Seconds()); lag < 0 {
				lag = unknownLag
			}
			line.worst[step] = max(line.worst[step], lag)
		}
	}
	for _, poll := range record.Polls {
		for _, stream := range poll.Streams {
			note(&lines[0], poll.Sent, cmp.Or(stream.Lag, new(adminapi.Millis(-1))).Duration())
		}
	}
	for _, sample := range samples {
		note(&lines[1], sample.At, sample.Reported)
		note(&lines[2], sample.At, sample.True)
	}
	return lines, roundUp(topSeconds)
}

func (l lagLine) path(y func(time.Duration) float64) string {
	var b strings.Builder
	move := "M"
	for step, lag := range l.worst {
		if lag == unknownLag {
			move = "M"
		} else if lag >= 0 {
			fmt.Fprintf(&b, "%s%d %.1f", move, step*chartWidth/lagSteps, y(lag))
			move = "L"
		}
	}
	return b.String()
}
