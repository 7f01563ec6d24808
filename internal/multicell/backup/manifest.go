package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// A format stands for the whole folder.
	plainFormat        = 1
	formatWithGroups   = 2
	formatWithOwnIDs   = 3
	formatOfIncrement  = 4
	formatWithSuffixes = 5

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

	// NewestID is the latest date of a request ID whose write the backup may have. Releases up to 8defe093 did not record it.
	NewestID kv.Timestamp `json:"newest_id,omitempty"`

	// Date is when the ranges passed the Cut, if their clocks were far ahead. A range's clock never goes back, though its cell's time may.
	Date kv.Timestamp `json:"date,omitempty"`

	// Fleet is Layout.Fleet. Releases up to a70e083e did not record it.
	Fleet string `json:"fleet,omitempty"`

	// Skewed says that the ranges' clocks were further apart than a fleet allows, so versions did not tell the time.
	Skewed bool `json:"skewed,omitempty"`

	Previous *Link  `json:"previous,omitempty"` // The backup that this one adds to.
	Feeds    []Feed `json:"feeds,omitempty"`

	// Undone lists the stored tables whose previous copy holds writes that a failover then dropped.
	Undone []string `json:"undone,omitempty"`

	store    Store
	number   int // See Link.
	firstCut time.Time

	hasOwnIDs bool // Known only while the backup is made.
}

// continues reports whether the backup has only the changes and the own IDs of a stored table.
func (m *Manifest) continues(table string) bool {
	feed := feedOf(m.Feeds, table)
	return feed != nil && feed.Continues
}

func (m *Manifest) changeFiles(table string) []ChangeFile {
	if feed := feedOf(m.Feeds, table); feed != nil {
		return feed.Files
	}
	return nil
}

// IsIncrement reports whether the backup lacks the rows of any table.
func (m *Manifest) IsIncrement() bool {
	return slices.ContainsFunc(m.Feeds, func(f Feed) bool { return f.Continues })
}

// InFull returns the tables whose rows the backup has.
func (m *Manifest) InFull() (tables []string) {
	for _, spec := range m.Tables {
		if !m.continues(spec.StoredIn()) {
			tables = append(tables, spec.Name)
		}
	}
	return tables
}

// Changes counts the changes that the backup has.
func (m *Manifest) Changes() (changes int64) {
	for _, feed := range m.Feeds {
		for _, f := range feed.Files {
			changes += f.Changes
		}
	}
	return changes
}

// Time returns the cut, as the fleet's clocks had it.
func (m *Manifest) Time() time.Time { return time.UnixMicro(int64(cmp.Or(m.Date, m.Cut))).UTC() }

// Totals returns the keys, and the bytes that the files take.
func (m *Manifest) Totals() (rows, size int64) {
	for _, f := range m.Files {
		rows, size = rows+f.Rows, size+f.Size
	}
	for _, feed := range m.Feeds {
		for _, f := range feed.Files {
			size += f.Size
		}
	}
	return rows, size
}

type envelope struct {
	Format  int             `json:"format"`
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"content"`
}

func (m *Manifest) save(ctx context.Context, store Store) error {
	content, _ := json.MarshalIndent(m, "", "  ") // It is plain data.
	return store.saveManifest(ctx, fmt.Appendf(nil, "{\"format\": %d, \"sha256\": \"%x\", \"content\": %s}\n", m.format(), sha256.Sum256(content), content))
}

func readManifest(ctx context.Context, store Store) ([]byte, error) {
	if err := store.check(ctx); errors.Is(err, fs.ErrNotExist) {
		return nil, adminapi.Errorf(adminapi.NotFound, codeNotFound, "there is no backup: %v", err)
	} else if err != nil {
		return nil, err
	}
	text, err := readFile(ctx, store, manifestFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, adminapi.Errorf(adminapi.Invalid, CodeIncomplete, "%s has no %s, so it is not a backup that finished", store, manifestFile)
	}
	return text, err
}

func readFile(ctx context.Context, store Store, name string) ([]byte, error) {
	file, err := store.open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func loadManifest(ctx context.Context, store Store) (*Manifest, error) {
	text, err := readManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	var e envelope
	m, where := new(Manifest), store.String()+"/"+manifestFile
	switch err := json.Unmarshal(text, &e); {
	case e.Format < 0 || e.Format > formatWithSuffixes:
		return nil, adminapi.Errorf(adminapi.Invalid, CodeUnknownFormat, "the backup has format %d, and this build reads up to %d", e.Format, formatWithSuffixes).
			Advise("Use the version of cellstone that made it.")
	case err != nil || e.Format == 0 || e.SHA256 != fmt.Sprintf("%x", sha256.Sum256(e.Content)) || json.Unmarshal(e.Content, m) != nil:
		return nil, damaged(where, "its checksum does not match")
	case !m.coversItsTables() || !m.namesOwnChangeFiles():
		return nil, damaged(where, "its files do not cover its tables")
	}
	return m, nil
}

// storedTables returns the names of the tables and groups that hold some tables.
func storedTables(tables []adminapi.TableSpec) map[string]bool {
	names := map[string]bool{}
	for _, table := range tables {
		names[table.StoredIn()] = true
	}
	return names
}

// format returns the earliest format that can hold the backup.
func (m *Manifest) format() int {
	hasNewRows := func(t adminapi.TableSpec) bool { return t.Incarnation != 0 || t.Owners }
	if len(m.Files) > 0 && m.Files[0].Name != fileName(0) || slices.ContainsFunc(m.Tables, hasNewRows) {
		return formatWithSuffixes
	}
	if m.Previous != nil {
		return formatOfIncrement
	}
	if m.hasOwnIDs {
		return formatWithOwnIDs
	}
	if slices.ContainsFunc(m.Tables, func(t adminapi.TableSpec) bool { return t.Group != "" }) {
		return formatWithGroups
	}
	return plainFormat
}

func (m *Manifest) coversItsTables() bool {
	i := 0
	for left := storedTables(m.Tables); len(left) > 0; {
		if i == len(m.Files) || !left[m.Files[i].Table] {
			return false
		}
		table := m.Files[i].Table
		delete(left, table)
		for next, covered := keyspace.Position(0), false; !covered; i++ {
			if i == len(m.Files) {
				return false
			}
			f := m.Files[i]
			name, _, _ := strings.Cut(f.Name, "-")
			if name != fileName(i) || path.Dir(f.Name) != rowsFolder || f.Table != table || f.First != next || f.Last < f.First {
				return false
			}
			next, covered = f.Last+1, f.Last == math.MaxUint64
		}
	}
	return i == len(m.Files)
}

func (m *Manifest) namesOwnChangeFiles() bool {
	isForeign := func(f ChangeFile) bool { return f.Dropped == nil && path.Dir(f.Name) != rowsFolder }
	return !slices.ContainsFunc(m.Feeds, func(feed Feed) bool { return slices.ContainsFunc(feed.Files, isForeign) })
}

func damaged(name, format string, args ...any) error {
	return adminapi.Errorf(adminapi.Invalid, CodeDamaged, "%s is damaged: %s", name, fmt.Sprintf(format, args...))
}
