package raftlog

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/storage/durable"
)

// damageMark is an empty file. It keeps the news of damage through a restart, since Open removes the damage itself.
const damageMark = "damaged"

// Damaged reports whether the log is known to have lost batches that were synced. Damage to the very last batch looks
// like a torn write, and is not reported.
func (l *Log) Damaged() bool { return l.damaged }

// ForgetDamage is for when every replica has caught up. It returns the work on the disk, which may run on any goroutine.
func (l *Log) ForgetDamage() (work func() error) {
	l.damaged = false
	return func() error {
		l.options.FS.Remove(l.damageMarkPath()) // A mark that stays only makes the next process cautious.
		return nil
	}
}

func (l *Log) damageMarkPath() string { return l.options.FS.PathJoin(l.options.Dir, damageMark) }

// noteDamage does not fail, because a node must start on a full disk.
func (l *Log) noteDamage() {
	if l.damaged {
		return
	}
	l.damaged = true
	file, err := l.options.FS.Create(l.damageMarkPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Close(), durable.SyncDir(l.options.FS, l.options.Dir))
	}
	if err != nil {
		l.options.Logger.Warn("cannot record that the log was damaged", "error", err)
	}
}

// hasBatchAfter reports whether a whole batch follows the place where a segment stops making sense. Batches are written
// one at a time, so that was then no torn write. The bad batch's size may be wrong too, so it also searches nearby.
func hasBatchAfter(contents []byte, bad location) bool {
	const (
		reach   = 1 << 20
		largest = 256 << 10
	)
	sizeAt := func(offset int) int {
		if offset+batchHeaderSize > len(contents) {
			return 0
		}
		return int(binary.BigEndian.Uint32(contents[offset:]))
	}
	isWhole := func(offset int) bool {
		return sizeAt(offset) > 0 && batchAt(contents, location{bad.segment, uint32(offset)}) != nil
	}
	start := int(bad.offset)
	if isWhole(start + batchHeaderSize + sizeAt(start)) {
		return true
	}
	budget := 256 << 20 // Of bytes to checksum. A reused file is full of numbers that pass for sizes.
	for offset := start + 1; offset < min(start+reach, len(contents)) && budget > 0; offset++ {
		if size := sizeAt(offset); size <= largest && offset+size < len(contents) {
			if budget -= size; isWhole(offset) {
				return true
			}
		}
	}
	return false
}
