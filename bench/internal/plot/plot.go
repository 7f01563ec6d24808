// Package plot draws a few lines of latency as a small SVG.
package plot

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// A Chart is a frame for lines. Its Y axis is logarithmic.
type Chart struct {
	Title, X, Y string
	LogX        bool
}

// A Line has the colour of its Name. The first Variant is solid, and others are dashed.
type Line struct {
	Name    string  `json:"name"`
	Variant string  `json:"variant"`
	Points  []Point `json:"points"`
}

// A Point is an X and a Y.
type Point [2]float64

const (
	width, height = 720, 360
	left, right   = 60, 570
	top, bottom   = 40, 310
	least         = 0.01 // On a logarithmic axis.
)

// These stay apart for the colour-blind.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#555"}

// SVG needs at least one point.
func (c Chart) SVG(lines []Line) []byte {
	x, y := newAxis(lines, 0, c.LogX, left, right), newAxis(lines, 1, true, bottom, top)
	b := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" font-family="sans-serif" font-size="12" fill="#333">`+"\n", width, height)
	b = append(b, `<rect width="100%" height="100%" fill="#fff"/>`+"\n"...)
	b = c.appendFrame(b, x, y)
	var names []string
	for i, l := range lines {
		if !slices.Contains(names, l.Name) {
			names = append(names, l.Name)
		}
		style := fmt.Sprintf(`fill="none" stroke="%s" stroke-width="2" stroke-linejoin="round"`, colours[slices.Index(names, l.Name)%len(colours)])
		if l.Variant != lines[0].Variant {
			style += ` stroke-dasharray="5 3"`
		}
		var path []string
		for _, p := range l.Points {
			path = append(path, fmt.Sprintf("%.1f,%.1f", x.place(p[0]), y.place(p[1])))
		}
		b = fmt.Appendf(b, `<path d="M%s M%d,%dh24" %s/>`+"\n", strings.Join(path, " "), right+14, top+6+20*i, style)
		b = appendText(b, right+44, float64(top+10+20*i), "", l.Name+" "+l.Variant)
	}
	return append(b, "</svg>\n"...)
}

func (c Chart) appendFrame(b []byte, x, y axis) []byte {
	const middle = ` text-anchor="middle"`
	for _, tick := range x.ticks {
		b = fmt.Appendf(b, `<path d="M%.1f,%dV%d" stroke="#e4e4e4"/>`, x.place(tick), top, bottom)
		b = appendText(b, x.place(tick), bottom+16, middle, label(tick))
	}
	for _, tick := range y.ticks {
		b = fmt.Appendf(b, `<path d="M%d,%.1fH%d" stroke="#e4e4e4"/>`, left, y.place(tick), right)
		b = appendText(b, left-6, y.place(tick)+4, ` text-anchor="end"`, label(tick))
	}
	b = appendText(b, left, 24, ` font-size="15" font-weight="bold"`, c.Title)
	b = appendText(b, (left+right)/2, bottom+38, middle, c.X)
	return appendText(b, -(top+bottom)/2, 16, middle+` transform="rotate(-90)"`, c.Y)
}

func appendText(b []byte, x, y float64, attributes, text string) []byte {
	return fmt.Appendf(b, `<text x="%.1f" y="%.1f"%s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func label(value float64) string {
	if value >= 10_000 {
		return fmt.Sprintf("%gk", value/1000)
	}
	return fmt.Sprintf("%.4g", value)
}

// An axis runs from its first tick to its last.
type axis struct {
	ticks    []float64
	log      bool
	from, to float64 // On the page.
}

func newAxis(lines []Line, coordinate int, log bool, from, to float64) axis {
	low, high := math.Inf(1), math.Inf(-1)
	for _, l := range lines {
		for _, p := range l.Points {
			low, high = min(low, p[coordinate]), max(high, p[coordinate])
		}
	}
	a := axis{log: log, from: from, to: to}
	if log {
		for n := roundBelow(max(low, least)); len(a.ticks) < 2 || round(n-1) < high; n++ {
			a.ticks = append(a.ticks, round(n))
		}
		return a
	}
	step := round(roundBelow(max(high-low, least) / 4))
	for n := math.Floor(low / step); len(a.ticks) < 2 || (n-1)*step < high; n++ {
		a.ticks = append(a.ticks, n*step)
	}
	return a
}

// round returns the nth of 1, 2, 5, 10, 20 and so on, and goes below one too.
func round(n int) float64 {
	decade := int(math.Floor(float64(n) / 3))
	return [3]float64{1, 2, 5}[n-3*decade] * math.Pow10(decade)
}

func roundBelow(value float64) int {
	n := 3 * int(math.Floor(math.Log10(value)))
	for round(n+1) <= value {
		n++
	}
	return n
}

func (a axis) place(value float64) float64 {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	if a.log {
		value, low, high = math.Log(max(value, least)), math.Log(low), math.Log(high)
	}
	return a.from + (a.to-a.from)*(value-low)/(high-low)
}
