package rowfile

import (
	"bufio"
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

type csvWriter struct{ *ColumnWriter }

func newCSVWriter(w io.Writer, f Format) csvWriter {
	return csvWriter{f.NewColumnWriter(w, columnNames[:escapedColumn]...)}
}

func (w csvWriter) Write(row Row) error {
	return w.ColumnWriter.Write(row.Key, string(row.Value), row.expiry())
}

func readCSV(r io.Reader, yield func(Row) bool) error {
	return readRecords(r, parseHeader, (*header).parseRow, yield)
}

// readRecords gives the first record of a file to parseHeader, and each later one to parseRow.
func readRecords[Header, Row any](
	r io.Reader, parseHeader func([]field, byte) (*Header, error), parseRow func(*Header, []field) (Row, error), yield func(Row) bool,
) error {
	records := recordReader{text: bufio.NewReaderSize(r, 64<<10)}
	var columns *Header
	for {
		record, line, err := records.next()
		var row Row
		switch {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case isBlank(record):
		case columns == nil && record[0].text == "sep=": // Some programs name their separator above the header.
		case columns == nil && strings.HasPrefix(record[0].text, "#TYPE "): // PowerShell names the rows' class there.
		case columns == nil:
			columns, err = parseHeader(record, records.separator)
		default:
			if row, err = parseRow(columns, record); err == nil && !yield(row) {
				return nil
			}
		}
		if err != nil {
			return &LineError{line, err}
		}
	}
}

func isBlank(record []field) bool {
	return !slices.ContainsFunc(record, func(f field) bool { return f.text != "" && (f.quoted || strings.TrimSpace(f.text) != "") })
}

// isRowNumber reports whether a field may be what pandas and R write in a first column with no name.
func isRowNumber(field string) bool { return strings.Trim(field, "0123456789") == "" }

func isBinary(field string) bool { return !utf8.ValidString(field) || strings.Contains(field, "\x00") }

// A header is what the first line says of the rows.
type header struct {
	dialect
	columns  []int // Which column each field of a record is, or -1 for a field with no name.
	required int   // So many of the first columns must be in every record.
}

// indexOf returns -1 if no column has the name.
func indexOf(columns []string, name string) int {
	return slices.IndexFunc(columns, func(known string) bool { return strings.EqualFold(known, name) })
}

func parseHeader(record []field, separator byte) (*header, error) {
	return headerOf(record, separator, columnNames[:], expiresColumn, "key, value and perhaps expires")
}

// headerOf reads a first line that has only some known names. So many of those are required.
func headerOf(record []field, separator byte, names []string, required int, wanted string) (*header, error) {
	h := &header{dialect: dialectOf(record, separator, names), required: required}
	for _, f := range record {
		column := indexOf(names, f.text)
		switch {
		case column < 0 && f.text != "":
			return nil, fmt.Errorf("the first line must name the columns %s, and %.40q is none of them", wanted, f.text)
		case column >= 0 && slices.Contains(h.columns, column):
			return nil, fmt.Errorf("two columns are called %s", names[column])
		}
		h.columns = append(h.columns, column)
	}
	for column := range required {
		if !slices.Contains(h.columns, column) {
			return nil, fmt.Errorf("the first line must name the columns %s", strings.Join(names[:required], " and "))
		}
	}
	return h, nil
}

// readFields puts the texts of a record in the order of the header's names.
func (h *header) readFields(fields []string, record []field) (err error) {
	if err := h.checkIsData(record); err != nil {
		return err
	}
	for i, f := range record {
		if i < len(h.columns) && h.columns[i] >= 0 {
			fields[h.columns[i]], err = h.textOf(f, i)
		} else if f.text != "" && !(i == 0 && isRowNumber(f.text)) {
			err = fmt.Errorf("field %d is in no column; put quotes around a value that holds the separator", i+1)
		}
		if err != nil {
			return err
		}
	}
	for _, missing := range h.columns[min(len(record), len(h.columns)):] {
		if 0 <= missing && missing < h.required {
			return fmt.Errorf("it has no %s", h.names[missing])
		}
	}
	return nil
}

func (h *header) parseRow(record []field) (_ Row, err error) {
	var fields [columnCount]string
	if err := h.readFields(fields[:], record); err != nil {
		return Row{}, err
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
