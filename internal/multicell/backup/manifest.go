package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	format       = 1 // It stands for the whole folder.
	manifestFile = "manifest.json"
	rowsFolder   = "rows"
)

// A Manifest lists what a backup holds. It is written last, so a folder that has
// one was finished.
type Manifest struct {
	ID     string               `json:"id"`
	Cut    kv.Timestamp         `json:"cut"`
	Tables []adminapi.TableSpec `json:"tables"`
	Files  []File               `json:"files"` // They cover each table, in order.
}

// Time returns the cut, as the fleet's clocks had it.
func (m *Manifest) Time() time.Time { return time.UnixMicro(int64(m.Cut)).UTC() }

// Totals returns the keys, and the bytes that their files take.
func (m *Manifest) Totals() (rows, size int64) {
	for _, f := range m.Files {
		rows, size = rows+f.Rows, size+f.Size
	}
	return rows, size
}

type envelope struct {
	Format  int             `json:"format"`
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"content"`
}

// makeFolder claims a folder. Of two backups that try at once, one fails.
func makeFolder(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" }) {
		return adminapi.Errorf(adminapi.Invalid, CodeFolderInUse, "%s is not empty", dir).Advise("Give each backup a folder of its own.")
	}
	if err := syncName(dir); err != nil {
		return err
	}
	return os.Mkdir(filepath.Join(dir, rowsFolder), 0o700)
}

// syncName makes the path to a folder durable. If a folder above cannot be synced, as when it may be entered but not
// listed, the whole file system is.
func syncName(dir string) error {
	path, err := filepath.Abs(dir)
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		err = syncPath(path)
	}
	if err == nil {
		return nil
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(folder.Fd()))), folder.Close())
}

// emptyRows removes the files of a cut that was lost, and keeps the claim to the folder.
func emptyRows(dir string, files int) error {
	for i := range files {
		if err := os.RemoveAll(filepath.Join(dir, fileName(i))); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manifest) save(dir string) error {
	content, _ := json.MarshalIndent(m, "", "  ") // It is plain data.
	path := filepath.Join(dir, manifestFile)
	draft := filepath.Join(dir, rowsFolder, manifestFile)
	if err := os.WriteFile(draft, fmt.Appendf(nil, "{\"format\": %d, \"sha256\": \"%x\", \"content\": %s}\n", format, sha256.Sum256(content), content), 0o600); err != nil {
		return err
	}
	if err := errors.Join(syncPath(draft), syncPath(filepath.Dir(draft))); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, path), syncPath(dir))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func loadManifest(dir string) (*Manifest, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, adminapi.Errorf(adminapi.NotFound, "not_found", "there is no backup: %v", err)
	}
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, adminapi.Errorf(adminapi.Invalid, CodeIncomplete, "%s has no %s, so it is not a backup that finished", dir, manifestFile)
	} else if err != nil {
		return nil, err
	}
	var e envelope
	m := new(Manifest)
	switch err := json.Unmarshal(text, &e); {
	case e.Format != 0 && e.Format != format:
		return nil, adminapi.Errorf(adminapi.Invalid, CodeUnknownFormat, "the backup has format %d, and this build reads %d", e.Format, format).
			Advise("Use the version of cellstone that made it.")
	case err != nil || e.Format == 0 || e.SHA256 != fmt.Sprintf("%x", sha256.Sum256(e.Content)) || json.Unmarshal(e.Content, m) != nil:
		return nil, damaged(manifestFile, "its checksum does not match")
	case !m.coversItsTables():
		return nil, damaged(manifestFile, "its files do not cover its tables")
	}
	return m, nil
}

func (m *Manifest) coversItsTables() bool {
	i := 0
	for _, table := range m.Tables {
		for next, covered := keyspace.Position(0), false; !covered; i++ {
			if i == len(m.Files) {
				return false
			}
			f := m.Files[i]
			if f.Name != fileName(i) || f.Table != table.Name || f.First != next || f.Last < f.First {
				return false
			}
			next, covered = f.Last+1, f.Last == math.MaxUint64
		}
	}
	return i == len(m.Files)
}

func damaged(name, format string, args ...any) error {
	return adminapi.Errorf(adminapi.Invalid, CodeDamaged, "%s is damaged: %s", name, fmt.Sprintf(format, args...))
}
