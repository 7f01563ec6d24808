package rowfile

import (
	"bufio"
	"errors"
	"io"
	"strings"
)

// This file does not use encoding/csv, which rewrites the line breaks in a field, and does not say which fields had quotes.

// A field is one of a record, as it was written.
type field struct {
	text          string // Without its quotes and its padding.
	quoted        bool
	before, after string // The spaces around it.
}

// A recordReader divides a file into records, by the quoting of RFC 4180. A quote within an unquoted field is text.
type recordReader struct {
	text      *bufio.Reader
	separator byte // Zero until a line has had one.

	line   int // The number of the last that was read.
	size   int // Of the record so far.
	rest   string
	fields []field
}

// separators has the comma, and what is used where that is the decimal mark, or is common in the data.
const separators = ",;\t|"

var (
	errOpenQuote      = errors.New("a quote is never closed; " + quotingAdvice)
	errTextAfterQuote = errors.New("text follows a closing quote; " + quotingAdvice)
	errBareReturn     = errors.New("it has a bare carriage return outside quotes; save it as CSV in UTF-8, and not for the Macintosh")
)

const quotingAdvice = "put quotes around a value that begins with one, and double those within it"

// next returns the next record, which is valid until the next call, and the line on which it begins. A fault in the file is
// a LineError.
func (r *recordReader) next() (_ []field, line int, err error) {
	r.size, r.fields, line = 0, r.fields[:0], r.line+1
	if err := r.readLine(); err != nil {
		return nil, line, atLine(line, err)
	}
	if i := strings.IndexAny(r.rest, separators); r.separator == 0 && i >= 0 && strings.TrimSpace(r.rest) != "" {
		r.separator = r.rest[i]
	}
	for more := true; more; {
		var f field
		if f, more, err = r.readField(); err != nil {
			return nil, line, atLine(line, err)
		}
		r.fields = append(r.fields, f)
	}
	return r.fields, line, nil
}

// atLine leaves a failure of the reader as it is.
func atLine(line int, err error) error {
	switch err {
	case errOpenQuote, errTextAfterQuote, errBareReturn, errTooLong, errNotUTF8:
		return &LineError{line, err}
	}
	return err
}

// readLine puts a line in r.rest, with its end.
func (r *recordReader) readLine() error {
	var long []byte
	for {
		part, err := r.text.ReadSlice('\n')
		if r.size += len(part); r.size > maxRowText {
			return errTooLong
		}
		if err == bufio.ErrBufferFull {
			long = append(long, part...)
			continue
		}
		r.rest = string(long) + string(part)
		if err != nil && (err != io.EOF || r.rest == "") {
			return err
		}
		if r.line++; isBinary(r.rest) {
			return errNotUTF8
		}
		return nil
	}
}

func (r *recordReader) readField() (f field, more bool, err error) {
	f.before, r.rest = cutSpaces(r.rest)
	if r.rest, f.quoted = strings.CutPrefix(r.rest, `"`); f.quoted {
		if f.text, err = r.readQuoted(); err != nil {
			return f, false, err
		}
	}
	plain := r.rest
	if end := strings.IndexByte(plain, r.separator); end >= 0 {
		plain, r.rest, more = plain[:end], plain[end+1:], true
	} else {
		plain = strings.TrimRight(plain, "\r\n") // Python on Windows ends a line with two carriage returns.
	}
	text := strings.TrimRight(plain, " ")
	switch f.after = plain[len(text):]; {
	case strings.Contains(text, "\r"):
		err = errBareReturn
	case !f.quoted:
		f.text = text
	case text != "":
		err = errTextAfterQuote
	}
	return f, more, err
}

// readQuoted reads up to the closing quote, and past it.
func (r *recordReader) readQuoted() (string, error) {
	var text strings.Builder
	for {
		part, rest, found := strings.Cut(r.rest, `"`)
		text.WriteString(part)
		var doubled bool
		if r.rest, doubled = strings.CutPrefix(rest, `"`); doubled {
			text.WriteByte('"')
		} else if found {
			return text.String(), nil
		} else if err := r.readLine(); err == io.EOF {
			return "", errOpenQuote
		} else if err != nil {
			return "", err
		}
	}
}

func cutSpaces(s string) (spaces, rest string) {
	rest = strings.TrimLeft(s, " ")
	return s[:len(s)-len(rest)], rest
}
