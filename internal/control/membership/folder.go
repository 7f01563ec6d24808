package membership

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/storage/durable"
)

const (
	identityFile = "identity.json"
	mapFile      = "map.json"
	fleetMapFile = "fleet-map.json"
	fleetIDFile  = "fleet-id.json"
	sealFile     = "seal.json"
)

// An identity says whose data a folder holds. It is on disk before any of that
// data is. The zero identity is that of a node in no cell.
type identity struct {
	CellID string      `json:"cell_id"`
	Node   cell.NodeID `json:"node"`
	Name   string      `json:"name"`
	Cell   string      `json:"cell"`
	Domain string      `json:"domain"`
	Disk   int         `json:"disk,omitempty"` // See cell.Boot.

	cellSettings

	// Founding is set from Init until the metadata range holds the first map. Until
	// then nobody is admitted, so creating the group again can lose nothing.
	Founding bool `json:"founding,omitempty"`
}

func (id identity) check(cfg Config) error {
	switch {
	case id.Node == 0:
		return nil
	case id.Name != cfg.Name || id.Cell != cfg.Cell:
		return fmt.Errorf("%w: %s belongs to node %s of cell %s, not to node %s of cell %s; nothing was changed",
			ErrForeignFolder, cfg.Dir, id.Name, id.Cell, cfg.Name, cfg.Cell)
	}
	if err := id.cellSettings.check(cfg); err != nil {
		return err
	}
	return checkDomain(id.Domain, cfg)
}

// cellSettings are fixed when a cell is founded. The flags of each of its nodes must agree with them.
type cellSettings struct {
	Region  string `json:"region,omitempty"`
	InFleet bool   `json:"in_fleet,omitempty"`
}

func settingsOf(m *cell.Map) cellSettings { return cellSettings{Region: m.Region, InFleet: m.InFleet} }

// check refuses a node that would serve other tables than the rest of its cell, or register it in another region.
func (s cellSettings) check(cfg Config) error {
	switch {
	case s.InFleet && !cfg.Policy.InFleet:
		return fmt.Errorf("%w: cell %s is part of a fleet, so its nodes need --directory; nothing was changed",
			ErrMisconfigured, cfg.Cell)
	case !s.InFleet && cfg.Policy.InFleet:
		return fmt.Errorf("%w: cell %s was founded without --directory, and cannot take its tables into a fleet; "+
			"nothing was changed. Leave out --directory, or found the cell again on empty folders", ErrMisconfigured, cfg.Cell)
	case s.Region != cfg.Region && cfg.Cell != fleet.DirectoryCell: // The directory's nodes are spread over regions.
		return fmt.Errorf("%w: cell %s was founded in region %s, not %s; nothing was changed. Correct --region",
			ErrMisconfigured, cfg.Cell, s.Region, cfg.Region)
	}
	return nil
}

// A node's replicas were placed for its domain, so it cannot take them to another.
func checkDomain(domain string, cfg Config) error {
	if domain != cfg.Domain {
		return fmt.Errorf("%w: the cell knows %s in domain %s, not %s; to move it, drain it, remove it, and start it with an empty data folder",
			ErrMisconfigured, cfg.Name, domain, cfg.Domain)
	}
	return nil
}

// A folder holds a member's files. Each is written whole, and has a checksum.
type folder struct {
	fs  vfs.FS
	dir string
}

type envelope struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"crc32c"`
	Content  json.RawMessage `json:"content"`
}

// identity also returns the folder's format.
func (f folder) identity() (id identity, format int, err error) {
	if format, err = f.readWithFormat(identityFile, &id); errors.Is(err, fs.ErrNotExist) {
		return identity{}, folderFormat, nil
	}
	return id, format, err
}

func (f folder) saveIdentity(id identity) error { return f.write(identityFile, id) }

func (f folder) cachedMap() (*cell.Map, error) {
	m := new(cell.Map)
	return m, f.read(mapFile, m)
}

func (f folder) saveMap(m *cell.Map) error { return f.write(mapFile, m) }

func (f folder) read(name string, content any) error {
	_, err := f.readWithFormat(name, content)
	return err
}

func (f folder) readWithFormat(name string, content any) (format int, _ error) {
	path := f.fs.PathJoin(f.dir, name)
	file, err := f.fs.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return 0, err
	}
	var e envelope
	err = json.Unmarshal(data, &e)
	if err := checkFormat(path, e.Format); e.Format != 0 && err != nil { // Another format may have another checksum, and is no reason to empty the folder.
		return 0, err
	}
	if err != nil || e.Format == 0 || codec.Checksum(0, e.Content) != e.Checksum || len(e.Content) == 0 {
		return 0, fmt.Errorf("%w: %s is damaged; empty the data folder, and the node will be rebuilt from its peers", ErrMisconfigured, path)
	}
	return e.Format, json.Unmarshal(e.Content, content)
}

func encodeEnvelope(content any) ([]byte, error) {
	body, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "{\"format\":%d,\"crc32c\":%d,\"content\":%s}\n", folderFormat, codec.Checksum(0, body), body), nil
}

// write replaces a file atomically.
func (f folder) write(name string, content any) error {
	data, err := encodeEnvelope(content)
	if err != nil {
		return err
	}
	return durable.Replace(f.fs, f.fs.PathJoin(f.dir, name), data)
}

// paddingUnit has room for the processes of about 1,000 nodes, since nodes are often added because disks are full.
const paddingUnit = 64 << 10

// overwrite writes a file in place, which works on a full disk but is not atomic. While there is space, it pads the
// file with blanks to at least twice the size of its content, so that the content can grow once there is none.
// It reports whether it added any. The name of a new file is not durable until the folder is synced.
func (f folder) overwrite(name string, content any) (grew bool, err error) {
	data, err := encodeEnvelope(content)
	if err != nil {
		return false, err
	}
	file, err := f.fs.OpenReadWrite(f.fs.PathJoin(f.dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	size := int(info.Size())
	if wanted := (2*len(data)/paddingUnit + 1) * paddingUnit; size < wanted {
		added, _ := file.WriteAt(blanks(wanted-size), int64(size)) // The content may fit without them.
		size += added
		grew = added > 0
	}
	if _, err := file.WriteAt(append(data, blanks(max(size-len(data), 0))...), 0); err != nil {
		return false, err
	}
	return grew, file.Sync()
}

func blanks(n int) []byte { return bytes.Repeat([]byte(" "), n) }

// sync makes the names of the folder's files durable.
func (f folder) sync() error { return durable.SyncDir(f.fs, f.dir) }
