package rowfile

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// This file does not use encoding/json, which would replace a broken escape, or take the last of two keys, in silence.

// A jsonRow has its key and its value as text, or else as base64.
type jsonRow struct {
	Key         *string `json:"key,omitzero"`
	KeyBase64   []byte  `json:"key_base64,omitzero"`
	Value       *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
	Expires     string  `json:"expires,omitzero"`
}

type jsonWriter struct {
	buffer  *bufio.Writer
	encoder *jsontext.Encoder
}

func newJSONWriter(w io.Writer) jsonWriter {
	buffer := bufio.NewWriterSize(w, 64<<10)
	return jsonWriter{buffer, jsontext.NewEncoder(buffer)}
}

func (w jsonWriter) Write(row Row) error {
	line := jsonRow{Expires: row.expiry()}
	line.Key, line.KeyBase64 = textOrBytes(row.Key)
	line.Value, line.ValueBase64 = textOrBytes(string(row.Value))
	return json.MarshalEncode(w.encoder, &line)
}

func (w jsonWriter) Flush() error { return w.buffer.Flush() }

func textOrBytes(s string) (*string, []byte) {
	if utf8.ValidString(s) {
		return &s, nil
	}
	return nil, []byte(s)
}

func readJSON(r io.Reader, yield func(Row) bool) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 64<<10), maxRowText)
	var parser jsonParser
	line := 1
	for ; lines.Scan(); line++ {
		text := bytes.TrimSpace(lines.Bytes())
		if len(text) == 0 {
			continue
		}
		row, err := parser.parse(text)
		if err != nil {
			return &LineError{line, err}
		}
		if !yield(row) {
			return nil
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return &LineError{line, errTooLong}
	}
	return lines.Err()
}

var errNotOneObject = errors.New(`each line must be one JSON object, such as {"key":"a","value":"b"}`)

// A jsonParser keeps its buffers from one line to the next.
type jsonParser struct {
	decoder jsontext.Decoder
	line    bytes.Buffer
	member  []byte
	fields  [expiresColumn + 1][]byte // They have the names of CSV's columns.
	found   [expiresColumn + 1]bool
}

func (p *jsonParser) parse(text []byte) (Row, error) {
	if !utf8.Valid(text) {
		return Row{}, errNotUTF8
	}
	d := &p.decoder
	p.line = *bytes.NewBuffer(text)
	d.Reset(&p.line)
	if open, _ := d.ReadToken(); open.Kind() != '{' {
		return Row{}, errNotOneObject
	}
	clear(p.found[:])
	p.fields[expiresColumn] = p.fields[expiresColumn][:0]
	for d.PeekKind() != '}' {
		value, err := p.readMember()
		if err != nil {
			return Row{}, fmt.Errorf("%w: %w", errNotOneObject, err)
		}
		if err := p.addField(value); err != nil {
			return Row{}, err
		}
	}
	if _, err := d.ReadToken(); err != nil || d.InputOffset() < int64(len(text)) {
		return Row{}, errNotOneObject
	}
	if missing := slices.Index(p.found[:expiresColumn], false); missing >= 0 {
		return Row{}, fmt.Errorf("it has no %q", columnNames[missing])
	}
	return newRow(string(p.fields[keyColumn]), append([]byte(nil), p.fields[valueColumn]...), string(p.fields[expiresColumn]))
}

// readMember leaves the member's name in p.member.
func (p *jsonParser) readMember() (jsontext.Value, error) {
	name, err := p.decoder.ReadValue()
	if err != nil {
		return nil, err
	}
	p.member = appendUnquoted(p.member[:0], name)
	return p.decoder.ReadValue()
}

// appendUnquoted takes a string that the decoder has checked.
func appendUnquoted(b []byte, quoted jsontext.Value) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return append(b, quoted[1:len(quoted)-1]...)
	}
	b, _ = jsontext.AppendUnquote(b, quoted)
	return b
}

// addField takes the value of p.member. One that is not a string stands for its own JSON text, and null for none.
func (p *jsonParser) addField(value jsontext.Value) (err error) {
	name, isBase64 := bytes.CutSuffix(p.member, []byte("_base64"))
	i := slices.Index(columnNames[:len(p.fields)], string(name))
	switch {
	case string(p.member) == "version" || string(p.member) == "found": // `scan --json` lists these, and a write cannot set them.
		return nil
	case i < 0 || i == expiresColumn && isBase64:
		return fmt.Errorf(`%.40q is unknown; a row has "key", "value" and perhaps "expires"`, p.member)
	case value.Kind() == 'n':
		return nil
	case p.found[i]:
		return fmt.Errorf(`it has both "%s" and "%[1]s_base64"`, name)
	case value.Kind() == '"':
		p.fields[i] = appendUnquoted(p.fields[i][:0], value)
	default:
		p.fields[i] = append(p.fields[i][:0], value...)
	}
	if p.found[i] = true; isBase64 {
		if p.fields[i], err = base64.StdEncoding.AppendDecode(nil, p.fields[i]); err != nil {
			return fmt.Errorf("%s: %w", p.member, err)
		}
	}
	return nil
}
