// Package percell names the parts of a per-cell table. That is a set of tables with one policy and one role, of which each
// cell has one, called NAME@CELL.
package percell

import "strings"

// Part returns the name of one cell's part of a table.
func Part(table, cell string) string { return table + "@" + cell }

// Split is the inverse of Part. It returns any other table's name as it is.
func Split(name string) (table, cell string, isPart bool) { return strings.Cut(name, "@") }

// Covers reports whether a name stands for a table: it is the table's own, or that of the per-cell table which it is a part of.
func Covers(name, table string) bool {
	whole, _, _ := Split(table)
	return name == table || name == whole
}
