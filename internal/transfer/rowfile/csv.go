package rowfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// The columns of a CSV file. A file that is read needs only the first two, and may have them in any order.
const (
	keyColumn = iota
	valueColumn
	expiresColumn
	escapedColumn
	columnCount
)

var columnNames = [columnCount]string{"key", "value", "expires", "escaped"}

// escapedMark is in the column "escaped" of a row that has an escaped field.
const escapedMark = "yes"

type csvWriter struct{ records *csv.Writer }

func newCSVWriter(w io.Writer) csvWriter {
	records := csv.NewWriter(bufio.NewWriterSize(w, 64<<10))
	_ = records.Write(columnNames[:]) // It is only buffered.
	return csvWriter{records}
}

func (w csvWriter) Write(row Row) error {
	record := [columnCount]string{row.Key, string(row.Value), row.expiry()}
	for _, column := range []int{keyColumn, valueColumn} {
		if needsEscape(record[column]) {
			record[column], record[escapedColumn] = escape(record[column]), escapedMark
		}
	}
	return w.records.Write(record[:])
}

func (w csvWriter) Flush() error {
	w.records.Flush()
	return w.records.Error()
}

func readCSV(r io.Reader, yield func(Row) bool) error {
	limited := &io.LimitedReader{R: r, N: maxRowText}
	text := bufio.NewReader(limited)
	records := csv.NewReader(text)
	records.FieldsPerRecord, records.ReuseRecord = -1, true
	start, err := text.Peek(256)
	if err != nil && err != io.EOF {
		return err
	}
	records.Comma = separatorOf(string(start))
	var columns header
	for line := 1; ; line++ {
		limited.N = maxRowText
		record, err := records.Read()
		malformed, isMalformed := errors.AsType[*csv.ParseError](err)
		switch {
		case err == io.EOF && limited.N > 0:
			return nil
		case isMalformed:
			line, err = malformed.StartLine, malformed.Err
		case err == nil:
			line, _ = records.FieldPos(0)
		case err != io.EOF:
			return err
		}
		var row Row
		switch {
		case limited.N == 0:
			err = errTooLong
		case err != nil || isBlank(record):
		case slices.ContainsFunc(record, isBinary):
			err = errNotUTF8
		case columns == nil && record[0] == "sep=": // Some programs name their separator above the header.
		case columns == nil:
			columns, err = parseHeader(record)
		default:
			if row, err = columns.parseRow(record); err == nil && !yield(row) {
				return nil
			}
		}
		if err != nil {
			return &LineError{line, err}
		}
	}
}

// separatorOf returns the first separator in a file. Spreadsheets use semicolons where the comma is the decimal mark.
func separatorOf(start string) rune {
	if i := strings.IndexAny(start, ",;\t"); i >= 0 {
		return rune(start[i])
	}
	return ','
}

func isBlank(record []string) bool {
	return !slices.ContainsFunc(record, func(field string) bool { return field != "" })
}

func isBinary(field string) bool { return !utf8.ValidString(field) || strings.Contains(field, "\x00") }

// A header says which column each field of a record is, or has -1 for a field with no name.
type header []int

func parseHeader(record []string) (h header, _ error) {
	for _, field := range record {
		name := strings.ToLower(strings.TrimSpace(field))
		column := slices.Index(columnNames[:], name)
		switch {
		case strings.Contains(name, "\r"):
			return nil, errors.New("its lines end with a bare carriage return; save it as CSV in UTF-8, and not for the Macintosh")
		case column < 0 && name != "":
			return nil, fmt.Errorf("the first line must name the columns key, value and perhaps expires, and %.40q is none of them", field)
		case column >= 0 && slices.Contains(h, column):
			return nil, fmt.Errorf("two columns are called %s", name)
		}
		h = append(h, column)
	}
	if !slices.Contains(h, keyColumn) || !slices.Contains(h, valueColumn) {
		return nil, errors.New("the first line must name the columns key and value")
	}
	return h, nil
}

func (h header) parseRow(record []string) (_ Row, err error) {
	var fields [columnCount]string
	for i, field := range record {
		if i < len(h) && h[i] >= 0 {
			fields[h[i]] = field
		} else if field != "" {
			return Row{}, fmt.Errorf("field %d is in no column; put quotes around a value that holds the separator", i+1)
		}
	}
	for _, missing := range h[min(len(record), len(h)):] {
		if missing == keyColumn || missing == valueColumn {
			return Row{}, fmt.Errorf("it has no %s", columnNames[missing])
		}
	}
	switch fields[escapedColumn] {
	case "":
	case escapedMark:
		for _, column := range []int{keyColumn, valueColumn} {
			if fields[column], err = unescape(fields[column]); err != nil {
				return Row{}, err
			}
		}
	default:
		return Row{}, fmt.Errorf("escaped is %s or empty, and not %.40q", escapedMark, fields[escapedColumn])
	}
	return newRow(fields[keyColumn], []byte(fields[valueColumn]), strings.TrimSpace(fields[expiresColumn]))
}
