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

// A node that has just started has no map of the fleet, and so would not know whom to ask in other cells. It keeps their
// addresses in a file, one on each line. They are only hints, so the file may be lost.

func (w *Manager) contactsPath() string { return filepath.Join(w.cfg.Dir, "contacts") }

func (w *Manager) loadContacts() []string {
	text, _ := os.ReadFile(w.contactsPath())
	return strings.Fields(string(text))
}

func (w *Manager) saveContacts(circle gossip.Circle) {
	addrs := slices.Concat(slices.Collect(maps.Values(circle.Cells))...)
	if slices.Sort(addrs); len(addrs) == 0 || slices.Equal(addrs, w.loadContacts()) {
		return
	}
	if err := atomicfile.Replace(w.contactsPath(), []byte(strings.Join(addrs, "\n")+"\n"), 0o600); err != nil {
		w.cfg.Logger.Warn("cannot save the addresses of other cells", "error", err)
	}
}
