package credentials

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/platform/atomicfile"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// A node that has just started has no map of its cell or of the fleet, and so would not know whom to ask. It keeps their
// addresses in a file, one on each line. They are only hints, so the file may be lost.

const (
	firstPartners = 5   // How many of its cell a node asks as it starts.
	morePartners  = 256 // How many others it asks if none of the first was up.
)

// partnersAtStart returns whom a node asks what it has missed, and whom it asks if they cannot say.
func (w *Manager) partnersAtStart() (first, rest []string) {
	circle, contacts := w.fleet.Circle(), w.loadContacts()
	first = distinct(gossip.Pick(circle.Cell, firstPartners), circle.Directory, gossip.Pick(contacts, 2*firstPartners))
	rest = slices.DeleteFunc(distinct(circle.Cell, contacts), func(addr string) bool { return slices.Contains(first, addr) })
	return first, gossip.Pick(rest, morePartners)
}

// distinct returns all that is in some lists, once and in order.
func distinct(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (w *Manager) contactsPath() string { return filepath.Join(w.cfg.Dir, "contacts") }

func (w *Manager) loadContacts() []string {
	text, _ := os.ReadFile(w.contactsPath())
	return strings.Fields(string(text))
}

func (w *Manager) saveContacts(circle gossip.Circle) {
	addrs := distinct(append(slices.Collect(maps.Values(circle.Cells)), circle.Cell)...)
	if circle.CellsUnknown || circle.UnmappedCell != "" || slices.Equal(addrs, w.loadContacts()) {
		return
	}
	if err := atomicfile.Replace(w.contactsPath(), []byte(strings.Join(addrs, "\n")+"\n"), 0o600); err != nil {
		w.cfg.Logger.Warn("cannot save the addresses of other cells", "error", err)
	}
}
