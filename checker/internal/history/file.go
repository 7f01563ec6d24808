package history

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// The files of a record, in the folder of its scene.
const (
	FileName     = "history.gob.gz"
	notesName    = "notes.jsonl"    // Each command of the scene adds a line.
	statusesName = "statuses.jsonl" // Gob would turn a lag of 0 into an unknown one, as it drops pointers to zero.
)

// Save writes a value that Decode reads.
func Save(path string, v any) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, _ := gzip.NewWriterLevel(f, 1)
	return errors.Join(gob.NewEncoder(z).Encode(v), z.Close(), f.Close())
}

func Decode(path string, v any) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	z, err := gzip.NewReader(f)
	if err != nil {
		return err
	}
	return gob.NewDecoder(z).Decode(v)
}

// Load reads a record, with its notes, what was found in its restored backups, and its nodes' logs.
func Load(dir string) (*History, error) {
	h := new(History)
	if err := Decode(filepath.Join(dir, FileName), h); err != nil {
		return nil, err
	}
	restores, _ := filepath.Glob(filepath.Join(dir, "*.restored"))
	for _, path := range restores {
		var r Restore
		if err := Decode(path, &r); err != nil {
			return nil, err
		}
		h.Restores = append(h.Restores, r)
	}
	h.Logs = alarmingLines(dir)
	slices.SortStableFunc(h.Calls, func(a, b Call) int { return cmp.Compare(a.End, b.End) })
	if err := errors.Join(readLines(filepath.Join(dir, notesName), &h.Notes), readLines(filepath.Join(dir, statusesName), &h.Statuses)); err != nil {
		return nil, err
	}
	slices.SortStableFunc(h.Notes, func(a, b Note) int { return cmp.Compare(a.Begin, b.Begin) })
	return h, nil
}

// AddNote adds a command to the record in a folder. Several processes may do so at once.
func AddNote(dir string, n Note) error { return addLine(filepath.Join(dir, notesName), n) }

// AddStatus adds a status to the record in a folder.
func AddStatus(dir string, s Status) error { return addLine(filepath.Join(dir, statusesName), s) }

func addLine(path string, v any) error {
	f, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(f).Encode(v), f.Close())
}

func readLines[T any](path string, list *[]T) error {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for line := range bytes.Lines(text) {
		var v T
		if err := json.Unmarshal(line, &v); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		*list = append(*list, v)
	}
	return nil
}
