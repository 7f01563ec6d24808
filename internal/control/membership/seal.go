package membership

import (
	"errors"
	"io/fs"

	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

// SaveSeal writes the seal of a node that is stopping.
func (m *Member) SaveSeal(seal *rejoin.Seal) error { return m.folder.write(sealFile, seal) }

// SavedSeal returns the seal of the node's last planned stop, or nil. Without one, replicas only wait for more witnesses.
func (m *Member) SavedSeal() *rejoin.Seal {
	seal := new(rejoin.Seal)
	if err := m.folder.read(sealFile, seal); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			m.log.Warn("cannot read the record of the last planned stop", "file", sealFile)
		}
		return nil
	}
	return seal
}
