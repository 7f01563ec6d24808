// Package sharedtable lets many of a fleet's tables share one set of spans and ranges.
//
// The shared tables of one policy form a group, which is stored as one ordinary table. A node puts the table's name before each
// key as a client's command arrives, and takes it off in the answer. Replication, streams, leases and failovers see only the
// group, so none of them grows with the number of tables. See journal/3502-tables-that-share-ranges.md.
package sharedtable

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const groupPrefix = "(shared-"

// GroupName returns the name of the group for a policy with some hash. No user's table can have it.
func GroupName(policy uint32) string { return fmt.Sprintf("%s%08x)", groupPrefix, policy) }

// IsGroup reports whether a stored table is a group of shared tables.
func IsGroup(table string) bool { return strings.HasPrefix(table, groupPrefix) }

// incarnationMark comes between a name and its incarnation. No table's name has it.
const incarnationMark = "~"

// StoredName returns what a table's stored keys begin with. A group's feed, its retired copies and its backups outlast a table
// that is dropped, so the next table of that name must not have the same. See fleet.SharedTable.Incarnation.
//
// A fleet runs out of numbers for shared tables before an incarnation needs more than the four digits for which keys have room.
func StoredName(table string, incarnation uint32) string {
	if incarnation == 0 {
		return table
	}
	return table + incarnationMark + strconv.FormatUint(uint64(incarnation), 36)
}

// A stored key is its table's StoredName, one of these bytes, and the rest. Clients route by the position of the key that they
// know, so each form keeps that position. They are part of the disk format.
const (
	formTagged  = ':' // KEY, which has a tag in braces.
	formWrapped = '=' // {KEY}, if the key is its own tag.
	formPlaced  = '@' // {TAG}KEY, if the key is its own tag but has a '}'. TAG is another with the same position.
)

// AppendKey appends the key under which a table's key is stored.
func AppendKey(b []byte, storedName string, key []byte) []byte {
	b = append(b, storedName...)
	if _, tagged := keyspace.BracedTag(key); tagged {
		return append(append(b, formTagged), key...)
	}
	if bytes.IndexByte(key, '}') < 0 {
		return append(append(append(b, formWrapped, '{'), key...), '}')
	}
	tag := keyspace.TagAt(keyspace.PositionOf(key))
	b = append(append(b, formPlaced, '{'), tag[:]...)
	return append(append(b, '}'), key...)
}

// ParseKey returns a stored key's table and key as users know them. The results alias stored.
func ParseKey(stored []byte) (table, key []byte, ok bool) {
	storedName, key, ok := splitKey(stored)
	table, _, _ = bytes.Cut(storedName, []byte(incarnationMark))
	return table, key, ok
}

// KeyIn undoes AppendKey. It reports false for a key of another table, even of an earlier one with the same name.
func KeyIn(storedName string, stored []byte) (key []byte, ok bool) {
	found, key, ok := splitKey(stored)
	return key, ok && string(found) == storedName
}

// IncarnationOf returns the incarnation of a row's table. It is zero unless the stored table is a group.
func IncarnationOf(storedTable string, storedKey []byte) uint32 {
	if !IsGroup(storedTable) {
		return 0
	}
	storedName, _, _ := splitKey(storedKey)
	_, digits, _ := bytes.Cut(storedName, []byte(incarnationMark))
	incarnation, _ := strconv.ParseUint(string(digits), 36, 32) // Zero if there are none.
	return uint32(incarnation)
}

func splitKey(stored []byte) (storedName, key []byte, ok bool) {
	i := bytes.IndexAny(stored, string(formTagged)+string(formWrapped)+string(formPlaced))
	if i < 0 {
		return nil, nil, false
	}
	storedName, key = stored[:i], stored[i+1:]
	switch stored[i] {
	case formWrapped:
		key, ok = keyspace.BracedTag(key)
	case formPlaced:
		_, key, ok = bytes.Cut(key, []byte("}"))
	default:
		ok = true
	}
	return storedName, key, ok
}

// Unwrap returns a row's table and key as users know them. The stored table need not be a group.
func Unwrap(storedTable string, storedKey []byte) (table string, key []byte) {
	if IsGroup(storedTable) {
		if table, key, ok := ParseKey(storedKey); ok {
			return string(table), key
		}
	}
	return storedTable, storedKey
}
