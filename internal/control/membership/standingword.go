package membership

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/durable"
)

// wordFile holds an operator's standing word. The plane decides when it may; see rejoin.WordHolder.
const wordFile = "standing-word.json"

// SaveWord writes the standing word, or erases it if that is nil.
func (m *Member) SaveWord(word *cell.StandingWord) error {
	if word == nil {
		return durable.Remove(m.folder.fs, m.folder.fs.PathJoin(m.folder.dir, wordFile))
	}
	return m.folder.write(wordFile, word)
}

// SavedWord returns the standing word on the disk, or nil. One that cannot be read now might be later, so it is erased.
func (m *Member) SavedWord() (*cell.StandingWord, error) {
	word := new(cell.StandingWord)
	switch err := m.folder.read(wordFile, word); {
	case err == nil:
		return word, nil
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	}
	m.log.Warn("cannot read the standing word, and will take it from the cell's map", "file", wordFile)
	return nil, m.SaveWord(nil)
}

// askWordWitnesses brings the plane the time of other cells, whenever it needs that to act on a standing word.
// Any of their nodes answers, because after a power cut of the whole fleet no cell may have a leader.
func (m *Member) askWordWitnesses(ctx context.Context) error {
	const timeout = 3 * time.Second // A new connection to another region takes several round trips.
	ask := func(ctx context.Context, addr string) (g greeting, err error) {
		err = m.peers.call(ctx, timeout, addr, "greet", m.greeting(), &g)
		return g, err
	}
	for m.cfg.Policy.InFleet && sleep(ctx, time.Second) {
		addrs, err := m.plane.WordWitnesses(ctx)
		if err != nil {
			break
		}
		var times []time.Time
		for g := range gather(ctx, addrs, ask) {
			if g.Cell != m.cfg.Cell && !g.CellTime.IsZero() { // Addresses get reused.
				times = append(times, g.CellTime)
			}
		}
		if len(times) > 0 {
			m.plane.HearWordWitnesses(times)
		}
	}
	return nil
}
