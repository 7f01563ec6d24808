package rowfile

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// A Catalogue reads CSV or TSV with any columns. One is the key, and the value is a JSON object of the others. Every field
// stays text, since 007 and 1.10 may be no numbers.
type Catalogue struct{ KeyColumn string }

// Read is as for a Format.
func (c Catalogue) Read(r io.Reader) iter.Seq2[Row, error] {
	return rowsOf(r, func(r io.Reader, yield func(Row) bool) error {
		return readRecords(r, c.parseHeader, catalogueRow, yield)
	})
}

// Check is as for a Format.
func (c Catalogue) Check(ctx context.Context, file io.ReaderAt, size int64) error {
	return checkInOrder(ctx, c, file, size)
}

func (c Catalogue) parseHeader(record []field, separator byte) (*header, error) {
	var names []string
	for _, f := range record {
		if f.text != "" {
			names = append(names, f.text)
		}
	}
	key := indexOf(names, c.KeyColumn)
	if key < 0 {
		return nil, fmt.Errorf("no column is called %.40q; the first line names %.40q", c.KeyColumn, names[:min(len(names), 20)])
	}
	return headerOf(record, separator, slices.Concat(names[key:key+1], names[:key], names[key+1:]), 1, "")
}

func catalogueRow(h *header, record []field) (Row, error) {
	fields := make([]string, len(h.names))
	if err := h.readFields(fields, record); err != nil {
		return Row{}, err
	}
	object := []byte{'{'}
	for i := 1; i < len(fields); i++ {
		if i > 1 {
			object = append(object, ',')
		}
		object, _ = jsontext.AppendQuote(object, h.names[i]) // The file is known to be UTF-8.
		object, _ = jsontext.AppendQuote(append(object, ':'), fields[i])
	}
	return newRow(fields[0], append(object, '}'), "")
}
