package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/cellstone/cellstone/internal/jobs/runner/output"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	pageSize     = 256 << 10
	lineOverhead = 128 // About what JSON adds.

	tailRuns = 8
	tailSize = 32 << 10 // Of each run.
)

// A source is one run's output, and its next line.
type source struct {
	id     runID
	reader *output.Reader
	line   output.Line
}

// cursorKeys returns where a cursor has the two numbers of a run's position.
func cursorKeys(id runID) (offset, printed string) {
	offset = fmt.Sprintf("%d.%d", id.Task.Index, id.Epoch)
	return offset, offset + "p"
}

func positionIn(cursor adminapi.Cursor, id runID) output.Position {
	offset, printed := cursorKeys(id)
	return output.Position{Offset: max(cursor[offset], 0), Printed: max(cursor[printed], 0)}
}

func setPosition(cursor adminapi.Cursor, id runID, at output.Position) {
	if offset, printed := cursorKeys(id); at.Offset > 0 {
		cursor[offset], cursor[printed] = at.Offset, at.Printed
	}
}

// Output merges what a job's runs have printed on this node, ended runs too.
func (r *Runner) Output(_ context.Context, req adminapi.OutputRequest) (adminapi.OutputPage, error) {
	if req.Tail > 0 {
		return r.tail(req), nil
	}
	page := adminapi.OutputPage{Lines: []adminapi.OutputLine{}, Cursor: adminapi.Cursor{}}
	var sources []source // Those with a line, the earliest last.
	advance := func(s source) {
		var ok bool
		if s.line, ok = s.reader.Next(); ok {
			i, _ := slices.BinarySearchFunc(sources, s, func(a, b source) int { return b.line.Time.Compare(a.line.Time) })
			sources = slices.Insert(sources, i, s)
		}
	}
	for _, id := range r.runsAskedFor(req) {
		from := positionIn(req.Cursor, id)
		setPosition(page.Cursor, id, from)
		reader := output.NewReader(r.site.folders.path(id), from)
		defer reader.Close()
		advance(source{id: id, reader: reader})
	}
	for size := 0; len(sources) > 0 && size < pageSize; {
		next := sources[len(sources)-1]
		sources = sources[:len(sources)-1]
		page.Lines = append(page.Lines, r.lineOf(next))
		setPosition(page.Cursor, next.id, next.line.Next)
		size += len(next.line.Text) + lineOverhead
		advance(next)
	}
	page.More = len(sources) > 0
	return page, nil
}

func (r *Runner) runsAskedFor(req adminapi.OutputRequest) (ids []runID) {
	for _, f := range r.site.folders.list() {
		if req.Within != nil && !req.Within.Covers(f.tables) || !(job.Scope{Teams: req.Teams}).HasTeam(f.team) {
			continue
		}
		if id := f.id; id.Task.Job == req.Job && id.Epoch >= req.FirstEpoch && (req.Task == nil || *req.Task == id.Task.Index) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *Runner) tail(req adminapi.OutputRequest) adminapi.OutputPage {
	ids, lines := r.runsAskedFor(req), []adminapi.OutputLine{}
	slices.SortFunc(ids, func(a, b runID) int { return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), a.Task.Index-b.Task.Index) })
	for _, id := range ids[:min(len(ids), tailRuns)] {
		for _, line := range output.Tail(r.site.folders.path(id), tailSize) {
			lines = append(lines, r.lineOf(source{id: id, line: line}))
		}
	}
	slices.SortStableFunc(lines, func(a, b adminapi.OutputLine) int { return a.Time.Compare(b.Time) })
	return adminapi.OutputPage{Lines: lines[max(len(lines)-req.Tail, 0):]}
}

func (r *Runner) lineOf(s source) adminapi.OutputLine {
	line := adminapi.OutputLine{
		Time: s.line.Time, Task: s.id.Task.Index, LeaseEpoch: s.id.Epoch, Node: r.site.Node,
		Stream: s.line.Stream.String(), Text: s.line.Text, Missed: s.line.Missed,
	}
	if !utf8.ValidString(line.Text) {
		line.Bytes = []byte(line.Text)
	}
	return line
}
