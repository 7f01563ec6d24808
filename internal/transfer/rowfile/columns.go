package rowfile

import (
	"bufio"
	"encoding/csv"
	"io"
	"iter"
	"slices"
	"strings"
)

// ReadColumns yields what parse makes of each row of a CSV or TSV file that has exactly some columns, in any order.
// It is given the fields in the order of the names. It stops after an error.
func ReadColumns[Row any](r io.Reader, names []string, parse func(fields []string) (Row, error)) iter.Seq2[Row, error] {
	parseHeader := func(record []field, separator byte) (*header, error) {
		return headerOf(record, separator, names, len(names), strings.Join(names, " and "))
	}
	fields := make([]string, len(names))
	parseRow := func(h *header, record []field) (row Row, err error) {
		if err := h.readFields(fields, record); err != nil {
			return row, err
		}
		return parse(fields)
	}
	return rowsOf(r, func(r io.Reader, yield func(Row) bool) error { return readRecords(r, parseHeader, parseRow, yield) })
}

// A ColumnWriter writes CSV or TSV with any columns, and adds the column "escaped". The rows are not all written until Flush.
type ColumnWriter struct {
	records *csv.Writer
	awkward string
	record  []string
}

// NewColumnWriter writes the first line.
func (f Format) NewColumnWriter(to io.Writer, names ...string) *ColumnWriter {
	w := &ColumnWriter{records: csv.NewWriter(bufio.NewWriterSize(to, 64<<10))}
	if f == TSV {
		w.records.Comma, w.awkward = '\t', awkwardBesideTabs
	}
	_ = w.records.Write(slices.Concat(names, columnNames[escapedColumn:])) // It is only buffered.
	return w
}

// Write takes a field for each name.
func (w *ColumnWriter) Write(fields ...string) error {
	w.record = append(append(w.record[:0], fields...), "")
	for i, field := range fields {
		if needsEscape(field, w.awkward) {
			w.record[i], w.record[len(fields)] = escape(field, w.awkward), escapedMark
		}
	}
	return w.records.Write(w.record)
}

// Flush writes the rows that are buffered.
func (w *ColumnWriter) Flush() error {
	w.records.Flush()
	return w.records.Error()
}
