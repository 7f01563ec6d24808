package rowfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// No file says which dialect of CSV it is in. This file infers that from the header, and refuses a row that would mean
// something else in another dialect that fits the header too.

// A dialect is what a header shows of the way in which its rows are written.
type dialect struct {
	header    []field
	separator byte
	names     []string // Of all the columns that the file may have.

	padded bool // Some name has spaces around it, as in a file that was typed.

	// mayBeDump says that the file may be a database's dump. Those are separated by tabs or bars, have no quoting, and may
	// have escapes with a backslash. Spreadsheets write the same separators with the rules of CSV.
	mayBeDump bool
}

func dialectOf(header []field, separator byte, names []string) dialect {
	return dialect{
		header: slices.Clone(header), separator: separator, names: names,
		padded:    slices.ContainsFunc(header, func(f field) bool { return f.text != "" && f.before+f.after != "" }),
		mayBeDump: (separator == '\t' || separator == '|') && !header[0].quoted,
	}
}

const unambiguousAdvice = "use commas, or JSON Lines"

// textOf returns what the i-th field of a row means.
func (d dialect) textOf(f field, i int) (string, error) {
	var name field
	if i < len(d.header) {
		name = d.header[i]
	}
	if name.before != "" || f.quoted && d.padded {
		f.before = ""
	}
	if name.after != "" || f.quoted && d.padded {
		f.after = ""
	}
	switch hasSpaces := f.before+f.after != ""; {
	case hasSpaces && f.text == "" && d.padded:
		return "", nil
	case hasSpaces && f.quoted:
		return "", fmt.Errorf("field %d has spaces outside its quotes; remove them, or %s", i+1, quotingAdvice)
	case hasSpaces && d.padded:
		return "", fmt.Errorf("field %d has spaces that may be padding, like the first line's; remove them, or put quotes around it", i+1)
	case !f.quoted && !hasSpaces && f.text == `\N`:
		return "", fmt.Errorf(`field %d is \N, which is a database's NULL; leave the row out, or give it a value`, i+1)
	case d.mayBeDump && f.quoted && !strings.ContainsAny(f.text, "\"\r\n"+separators):
		return "", fmt.Errorf("field %d needs no quotes, so they may be part of it, as in a database's dump; %s", i+1, unambiguousAdvice)
	case d.mayBeDump && !f.quoted && hasBackslashEscape(f.text):
		return "", fmt.Errorf("field %d has a backslash that may be an escape, as in a database's dump; %s", i+1, unambiguousAdvice)
	}
	return f.before + f.text + f.after, nil
}

func hasBackslashEscape(text string) bool {
	for _, after := range strings.Split(text, `\`)[1:] {
		if after == "" || strings.ContainsRune("0bfnrtv", rune(after[0])) {
			return true
		}
	}
	return false
}

// checkIsData refuses a record that may be something else than one row.
func (d dialect) checkIsData(record []field) error {
	first := record[0]
	isRule := func(f field) bool { return !f.quoted && len(f.text) > 1 && strings.Trim(f.text, "-") == "" }
	switch {
	case d.isHeader(record):
		return errors.New("it names the columns again, as where two files were joined; remove it, or import each file by itself")
	case !first.quoted && strings.HasPrefix(first.text, byteOrderMark):
		return errors.New("it begins with a byte order mark, as where two files were joined; import each file by itself")
	case !first.quoted && strings.HasPrefix(first.text, commentMark):
		return errors.New("it looks like a comment; remove it, or put quotes around its first field")
	case len(record) > 1 && isRule(record[0]) && isRule(record[1]):
		return errors.New("it is a rule of dashes; remove it, or put quotes around its fields")
	case d.mayBeDump && slices.ContainsFunc(record, d.spansRows):
		return errors.New("a quote here is closed in a later line, and the lines between look like rows; " + unambiguousAdvice)
	}
	return nil
}

const (
	byteOrderMark = "\ufeff"
	commentMark   = "# "
)

// isHeader reports whether a record is a header. A row with the key "key" and the value "value" differs from one only if
// it has further columns.
func (d dialect) isHeader(record []field) bool {
	named := 0
	for i, f := range record {
		switch {
		case indexOf(d.names, strings.Trim(f.text, byteOrderMark+`"`)) >= 0:
			named++
		case f.text != "" || i < len(d.header) && d.header[i].text != "":
			return false
		}
	}
	return named > 1
}

// spansRows reports whether a field has both a line break and a separator, as it would if it had swallowed the rows of a dump.
func (d dialect) spansRows(f field) bool {
	return strings.Contains(f.text, "\n") && strings.IndexByte(f.text, d.separator) >= 0
}
