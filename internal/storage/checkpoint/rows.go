package checkpoint

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const tableFormat = sstable.TableFormatPebblev4

// The first byte of each key in a checkpoint.
const (
	sectionRows        byte = 0x10 // position, key → rowLive or rowDeleted, eval.Row
	sectionDescription byte = 0x20 // → cell.Checkpoint as JSON
)

const (
	rowLive byte = iota
	rowDeleted
)

func rowKey(c eval.Change) []byte {
	return append(codec.AppendWord([]byte{sectionRows}, c.Position), c.Key...)
}

func rowValue(c eval.Change) []byte {
	if c.Deleted {
		return eval.AppendRow([]byte{rowDeleted}, c.Row)
	}
	return eval.AppendRow([]byte{rowLive}, c.Row)
}

func parseRow(key, value []byte) (eval.Change, error) {
	if len(value) == 0 {
		return eval.Change{}, errors.New("a row has no value")
	}
	fields := codec.NewReader(bytes.Clone(key[1:]))
	c := eval.Change{Position: keyspace.Position(fields.Word()), Key: fields.Rest(), Deleted: value[0] == rowDeleted}
	var err error
	c.Row, err = eval.ParseRow(bytes.Clone(value[1:]))
	return c, errors.Join(err, fields.Err())
}

// overlay yields, in order, the stored rows and the last logged change of each key, which replaces any stored row.
func overlay(stored iter.Seq2[eval.Change, error], logged []eval.Change) iter.Seq2[eval.Change, error] {
	last := map[string]eval.Change{}
	for _, c := range logged {
		last[string(rowKey(c))] = c
	}
	return func(yield func(eval.Change, error) bool) {
		keys := slices.Sorted(maps.Keys(last))
		for row, err := range stored {
			if err != nil {
				yield(row, err)
				return
			}
			key := string(rowKey(row))
			for ; len(keys) > 0 && keys[0] < key; keys = keys[1:] {
				if !yield(last[keys[0]], nil) {
					return
				}
			}
			if _, replaced := last[key]; !replaced && !yield(row, nil) {
				return
			}
		}
		for _, key := range keys {
			if !yield(last[key], nil) {
				return
			}
		}
	}
}

// Describe returns what a checkpoint says of itself. A file that cannot be parsed is described as damaged, so that it is
// still listed, and does not keep its node from starting.
func (f Folder) Describe(id string) (c cell.Checkpoint, _ error) {
	if err := f.mustHave(id); err != nil {
		return c, err
	}
	info, err := f.FS.Stat(f.path(id))
	if err != nil {
		return c, err
	}
	var described []byte
	err = f.walk(id, []byte{sectionDescription}, nil, func(_, value []byte) (bool, error) {
		described = bytes.Clone(value)
		return false, nil
	})
	if err != nil || json.Unmarshal(described, &c) != nil {
		c = cell.Checkpoint{Damaged: true}
	}
	c.ID, c.Bytes = id, uint64(info.Size())
	return c, nil
}

// Page returns about size bytes of a checkpoint's rows, and the place of the next page, which is nil after the last.
// The first page has no place. A row is Deleted if the replica's log had deleted it, and its store had yet to.
func (f Folder) Page(id string, place []byte, size int) (rows []eval.Change, next []byte, _ error) {
	const rowOverhead = 128 // So that a page of tiny rows is small as JSON too.
	if err := f.mustHave(id); err != nil {
		return nil, nil, err
	}
	err := f.walk(id, append([]byte{sectionRows}, place...), []byte{sectionRows + 1}, func(key, value []byte) (bool, error) {
		if size <= 0 {
			next = bytes.Clone(key[1:])
			return false, nil
		}
		size -= len(key) + len(value) + rowOverhead
		row, err := parseRow(key, value)
		rows = append(rows, row)
		return true, err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("cannot read %s: %w", f.path(id), err)
	}
	return rows, next, nil
}

// walk lends visit each key from start up to end, until it returns false or fails.
func (f Folder) walk(id string, start, end []byte, visit func(key, value []byte) (more bool, _ error)) (err error) {
	file, err := f.FS.Open(f.path(id))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	it, err := table.NewIter(sstable.NoTransforms, start, end, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()

	for pair := it.SeekGE(start, 0); pair != nil; pair = it.Next() {
		value, _, err := pair.Value(nil)
		if err != nil {
			return err
		}
		if more, err := visit(pair.K.UserKey, value); !more || err != nil {
			return err
		}
	}
	return it.Error()
}
