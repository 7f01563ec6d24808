// Package jsonyaml reads the YAML and JSON files that people write, and lets a YAML parser read JSON exactly.
//
// JSON is nearly a subset of YAML. But the YAML library lacks the escape \/ and surrogate pairs, refuses some control
// characters, and takes U+0085, U+2028 and U+2029 for line breaks, which it folds into spaces.
package jsonyaml

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// Normalize respells the strings of a JSON document so that YAML gives them the same values. Lines keep their
// numbers. Any other text is returned as it is, but in UTF-8 if it was in UTF-16.
func Normalize(text []byte) ([]byte, error) {
	text, err := fromUTF16(text)
	if err != nil {
		return nil, err
	}
	rest := bytes.TrimPrefix(text, []byte("\ufeff"))
	if !json.Valid(rest) {
		return text, nil
	}
	// In valid JSON, a backslash or a byte beyond ASCII can only be in a string, and every escape is complete.
	out := make([]byte, 0, len(rest))
	for len(rest) > 0 {
		r, size := utf8.DecodeRune(rest)
		switch {
		case r == utf8.RuneError && size == 1:
			return nil, errors.New("the file is not valid UTF-8")
		case r >= 0x7f:
			out = fmt.Appendf(out, `\U%08x`, r)
		case r == '\t': // It is between two tokens, where YAML does not always allow it.
			out = append(out, ' ')
		case r != '\\':
			out = append(out, byte(r))
		case rest[1] == '/':
			size = 2
			out = append(out, '/')
		case utf16.IsSurrogate(codeUnit(rest)):
			size = 2 * escapeSize
			r = utf16.DecodeRune(codeUnit(rest), codeUnit(rest[escapeSize:]))
			if r == utf8.RuneError {
				return nil, fmt.Errorf("%s is half of a surrogate pair", rest[:escapeSize])
			}
			out = fmt.Appendf(out, `\U%08x`, r)
		default:
			size = 2
			out = append(out, rest[:size]...)
		}
		rest = rest[size:]
	}
	return out, nil
}

// fromUTF16 converts a text that begins with a byte order mark of UTF-16, as Windows PowerShell saves it.
func fromUTF16(text []byte) ([]byte, error) {
	var order binary.ByteOrder
	switch {
	case bytes.HasPrefix(text, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case bytes.HasPrefix(text, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		return text, nil
	}
	units := make([]uint16, len(text)/2)
	binary.Decode(text, order, units) // The text is long enough.
	runes := utf16.Decode(units)
	if len(text)%2 != 0 || !slices.Equal(utf16.Encode(runes), units) {
		return nil, errors.New("the file is not valid UTF-16")
	}
	return []byte(string(runes[1:])), nil
}

const escapeSize = len(`\u0000`)

// codeUnit returns the value of the escape \uXXXX with which valid JSON text begins, or zero if it begins otherwise.
func codeUnit(text []byte) rune {
	if !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	n, _ := strconv.ParseUint(string(text[2:escapeSize]), 16, 16)
	return rune(n)
}
