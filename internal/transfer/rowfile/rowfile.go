// Package rowfile reads and writes files of keys and values, as JSON Lines, CSV or TSV. Any bytes and expiries survive the
// round trip. A file is read rightly or refused with its line. docs/applications/export.md describes the formats.
package rowfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Row is one key of a table.
type Row struct {
	Key     string
	Value   []byte
	Expires time.Time // Zero for never.
}

// A Format is a kind of file.
type Format string

// The values are also the usual extensions.
const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
	TSV       Format = "tsv" // It is read as CSV is, since the first line shows the separator.
)

// IsValid reports whether f is one of the formats.
func (f Format) IsValid() bool { return f == JSONLines || f == CSV || f == TSV }

// FormatOf returns the format that a file's name suggests.
func FormatOf(name string) Format {
	if f := Format(strings.ToLower(strings.TrimPrefix(filepath.Ext(name), "."))); f.IsValid() {
		return f
	}
	return JSONLines
}

// A Writer writes rows. They are not all written until Flush.
type Writer interface {
	Write(Row) error
	Flush() error
}

// NewWriter returns a Writer of the format.
func (f Format) NewWriter(w io.Writer) Writer {
	if f == CSV || f == TSV {
		return newCSVWriter(w, f)
	}
	return newJSONWriter(w)
}

// A Reader is a way to read files.
type Reader interface {
	Read(io.Reader) iter.Seq2[Row, error]
	Check(ctx context.Context, file io.ReaderAt, size int64) error
}

// Read yields the rows of a file, and stops after an error. A table can store each row that it yields.
func (f Format) Read(r io.Reader) iter.Seq2[Row, error] {
	read := readJSON
	if f != JSONLines {
		read = readCSV
	}
	return rowsOf(r, read)
}

// rowsOf yields what a function reads from the text of a file.
func rowsOf[Row any](r io.Reader, read func(io.Reader, func(Row) bool) error) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		text := transform.NewReader(r, unicode.BOMOverride(transform.Nop))
		if err := read(text, func(row Row) bool { return yield(row, nil) }); err != nil {
			yield(*new(Row), err)
		}
	}
}

// A LineError says what is wrong with a file.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// maxRowText bounds the text of one row. An escape takes at most six bytes for one.
const maxRowText = 7 * kv.MaxValueSize

var (
	errNotUTF8 = errors.New("it is not UTF-8 text; save the file as plain text in UTF-8")
	errTooLong = fmt.Errorf("its row goes on for over %d MiB; a quote may be open, or a value too large", maxRowText>>20)
)

// newRow checks the fields of a row.
func newRow(key string, value []byte, expires string) (row Row, err error) {
	row = Row{Key: key, Value: value}
	put := kv.Op{Kind: kv.Put, Key: []byte(key), Value: value}
	if expires != "" {
		if row.Expires, err = parseTime(expires); err != nil {
			return row, fmt.Errorf("expires must be a time with its zone, such as 2030-01-02T15:04:05Z, and not %.40q", expires)
		}
		put.Until = kv.TimestampOf(row.Expires)
	}
	cmd := kv.Command{Ops: []kv.Op{put}}
	return row, cmd.Validate()
}

// parseTime reads RFC 3339, and the forms of it that databases write: with a space for the T, and a shorter zone.
func parseTime(text string) (t time.Time, err error) {
	text = strings.Replace(strings.Replace(text, " UTC", "Z", 1), "T", " ", 1)
	for _, zone := range [...]string{"Z07:00", "Z07", "Z0700", " Z07:00", " Z0700"} {
		if t, err = time.Parse(time.DateTime+zone, text); err == nil {
			break
		}
	}
	return t, err
}

func (r Row) expiry() string {
	if r.Expires.IsZero() {
		return ""
	}
	return r.Expires.UTC().Format(time.RFC3339Nano)
}
