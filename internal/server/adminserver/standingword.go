package adminserver

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// wordPatience is how long the live nodes are given to save a standing word. They look for one every 2 s.
	wordPatience = 6 * time.Second

	// A word names at most so many nodes in each of so many other cells, as witnesses of the time.
	wordWitnessNodes, wordWitnessCells = 3, 4
)

// standingWord serves adminapi.MethodStandingWord. Each cell keeps the word in its own map, and so does the directory.
func (d *Server) standingWord(ctx context.Context, req adminapi.WordRequest) ([]adminapi.WordStatus, error) {
	if err := adminapi.CheckWordTerm(req.For); err != nil && !req.Off {
		return nil, err
	}
	_, cells := d.surveyBuilds(ctx)
	given := d.cfg.Now().UTC()
	words, failures := make([][]adminapi.WordStatus, len(cells)), make([]error, len(cells))
	var telling sync.WaitGroup
	for i, name := range cells {
		var word *cell.StandingWord
		if !req.Off {
			others := slices.Concat(cells[i+1:], cells[:i])
			word = &cell.StandingWord{By: access.From(ctx).Name, Given: given, Until: given.Add(req.For), Witnesses: d.wordWitnesses(others)}
		}
		telling.Go(func() { words[i], failures[i] = d.tellWord(ctx, name, word) })
	}
	telling.Wait()
	return slices.Concat(words...), d.wordError(cells, failures)
}

func (d *Server) wordWitnesses(cells []string) (witnesses []string) {
	for _, name := range cells[:min(len(cells), wordWitnessCells)] {
		_, addrs := d.Resolve(name)
		witnesses = append(witnesses, addrs[:min(len(addrs), wordWitnessNodes)]...)
	}
	return witnesses
}

// tellWord returns once the cell's live nodes have saved the word, or have had the time to.
func (d *Server) tellWord(ctx context.Context, name string, word *cell.StandingWord) ([]adminapi.WordStatus, error) {
	_, addrs := d.Resolve(name)
	finding, cancel := context.WithTimeout(ctx, slowPatience)
	defer cancel()
	node, status, err := adminapi.Finder{Addrs: addrs, Token: d.cfg.Token, HTTP: d.http, Scope: adminapi.OwnCell}.Find(finding)
	if err != nil || len(status.Cells) != 1 || status.Cells[0].Name != name || !status.HasQuorum() {
		return nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeCellUnreachable, "the metadata range of %s does not answer", name)
	}
	if err := adminapi.MethodTakeWord.Do(ctx, node, adminapi.CellWord{Word: word}); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(wordPatience); ; time.Sleep(200 * time.Millisecond) {
		status, err = adminapi.MethodStatus.Call(ctx, node, adminapi.StatusRequest{Scope: adminapi.OwnCell})
		if err != nil || !awaitsLiveNode(status) || time.Now().After(deadline) {
			return status.StandingWords, err
		}
	}
}

func awaitsLiveNode(status adminapi.Status) bool {
	return len(status.StandingWords) > 0 && slices.ContainsFunc(status.Nodes, func(n adminapi.NodeStatus) bool {
		return n.State == adminapi.Live && slices.Contains(status.StandingWords[0].NotSavedBy, n.Name)
	})
}

// wordError excuses the cells that have been failed over.
func (d *Server) wordError(cells []string, failures []error) error {
	if len(cells) == 1 {
		return failures[0]
	}
	var reasons []string
	for i, err := range failures {
		if member, _ := d.knownMap().Cell(cells[i]); err != nil && member.Duty != fleet.Failed {
			reasons = append(reasons, cells[i]+": "+err.Error())
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return adminapi.Errorf(adminapi.Unknown, "not_finished", "not every cell has confirmed that (%s)", strings.Join(reasons, "; ")).
		Advise("Any other cell has. Restore no disk before the word's end, and run this again once all answer.")
}
