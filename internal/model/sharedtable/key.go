// Package sharedtable lets many of a fleet's tables share one set of spans and ranges.
//
// The shared tables of one policy form a group, which is stored as one ordinary table. A node puts the table's name before each
// key as a client's command arrives, and takes it off in the answer. Replication, streams, leases and failovers see only the
// group, so none of them grows with the number of tables. See journal/3502-tables-that-share-ranges.md.
package sharedtable

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const groupPrefix = "(shared-"

// GroupName returns the name of the group for a policy with some hash. No user's table can have it.
func GroupName(policy uint32) string { return fmt.Sprintf("%s%08x)", groupPrefix, policy) }

// IsGroup reports whether a stored table is a group of shared tables.
func IsGroup(table string) bool { return strings.HasPrefix(table, groupPrefix) }

// A stored key is its table's name, one of these bytes, and the rest. Clients route by the position of the key that they
// know, so each form keeps that position. They are part of the disk format.
const (
	formTagged  = ':' // KEY, which has a tag in braces.
	formWrapped = '=' // {KEY}, if the key is its own tag.
	formPlaced  = '@' // {TAG}KEY, if the key is its own tag but has a '}'. TAG is another with the same position.
)

// AppendKey appends the key under which a table's key is stored.
func AppendKey(b []byte, table string, key []byte) []byte {
	b = append(b, table...)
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

// ParseKey undoes AppendKey. The results alias stored.
func ParseKey(stored []byte) (table, key []byte, ok bool) {
	i := bytes.IndexAny(stored, string(formTagged)+string(formWrapped)+string(formPlaced))
	if i < 0 {
		return nil, nil, false
	}
	table, key = stored[:i], stored[i+1:]
	switch stored[i] {
	case formWrapped:
		key, ok = keyspace.BracedTag(key)
	case formPlaced:
		_, key, ok = bytes.Cut(key, []byte("}"))
	default:
		ok = true
	}
	return table, key, ok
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
