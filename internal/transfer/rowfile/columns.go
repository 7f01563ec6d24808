package rowfile

import (
	"io"
	"iter"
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
