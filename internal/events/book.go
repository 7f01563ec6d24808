// Package events keeps the log of dangerous actions.
//
// It rests on no quorum, because the actions that matter most are taken when
// quorums are missing. A node writes an event to its own disk before it acts, and
// hands it to the keepers: the members of its cell's group, and the directory's
// nodes. Keepers compare their books with each other, so every cell soon has all.
package events

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/durable"
)

const (
	// maxKept bounds the events about jobs, and all the others, apart. However many
	// jobs are submitted, they push no failover out.
	maxKept = 5000

	header = `{"format":1}`
)

// A book is the newest events that a node knows of, and a file with a line for each.
type book struct {
	path string

	writing sync.Mutex // Held for the file, so that a hung disk holds up no reader.
	lines   int        // In the file. Zero if it must be written afresh.

	mu     sync.Mutex
	events map[string]admin.Event // By ID.
}

// openBook passes over damaged lines. The keepers have what they held.
func openBook(path string) (*book, error) {
	b := &book{path: path, events: map[string]admin.Event{}}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	}
	var found []admin.Event
	for lines := bufio.NewScanner(bytes.NewReader(data)); lines.Scan(); {
		var line struct {
			admin.Event
			Format int `json:"format"`
		}
		if json.Unmarshal(lines.Bytes(), &line) == nil && line.Format > 1 {
			return nil, fmt.Errorf("%s has format %d, and this build reads 1", path, line.Format)
		}
		found = append(found, line.Event)
	}
	b.merge(found)
	return b, err
}

// merge returns the events that were news.
func (b *book) merge(events []admin.Event) (news []admin.Event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range events {
		if old, known := b.events[e.ID]; e.ID != "" && (!known || old.Outcome == admin.OutcomeStarted && e.Outcome != old.Outcome) {
			b.events[e.ID], news = e, append(news, e)
		}
	}
	if len(news) > 0 && len(b.events) > maxKept {
		b.trim()
	}
	return news
}

func (b *book) trim() {
	kept := map[bool]int{}
	for _, e := range slices.Backward(slices.SortedFunc(maps.Values(b.events), byTime)) {
		aboutJob := strings.HasPrefix(e.Action, "job ")
		if kept[aboutJob]++; kept[aboutJob] > maxKept {
			delete(b.events, e.ID)
		}
	}
}

func byTime(a, b admin.Event) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) }

// all returns the events in order of time.
func (b *book) all() []admin.Event {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.SortedFunc(maps.Values(b.events), byTime)
}

// save returns once some news is on disk.
func (b *book) save(news []admin.Event) (err error) {
	if len(news) == 0 {
		return nil
	}
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.lines == 0 || b.lines > 6*maxKept {
		news, b.lines = b.all(), 1
		err = durable.Replace(b.path, appendLines([]byte(header+"\n"), news), 0o600)
	} else {
		err = durable.Append(b.path, appendLines(nil, news))
	}
	if b.lines += len(news); err != nil {
		b.lines = 0
	}
	return err
}

func appendLines(text []byte, events []admin.Event) []byte {
	for _, e := range events {
		line, _ := json.Marshal(e) // Plain data.
		text = append(append(text, line...), '\n')
	}
	return text
}
