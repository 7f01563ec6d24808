package rowfile

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A field of a CSV file is escaped if a spreadsheet would run it as a formula, or if a reader could mistake it. It then
// starts with an apostrophe, which spreadsheets take for text, and has %XX for each awkward byte. Only a row that is marked
// as escaped is read so, and an apostrophe in any other is just that.

// awkwardBesideTabs are the characters on which the readers of tab-separated files disagree.
const awkwardBesideTabs = "\t\n\"\\"

func needsEscape(field, awkward string) bool {
	if isBinary(field) || strings.ContainsAny(field, "\r"+awkward) || field == `\N` {
		return true
	}
	for _, start := range [...]string{"'", byteOrderMark, commentMark} {
		if strings.HasPrefix(field, start) {
			return true
		}
	}
	if first, _ := utf8.DecodeRuneInString(field); awkward != "" && unicode.IsSpace(first) { // It would get quotes.
		return true
	}
	visible := strings.TrimLeftFunc(field, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) })
	if first, _ := utf8.DecodeRuneInString(visible); !strings.ContainsRune("=+-@＝＋－＠", first) {
		return false
	}
	_, err := strconv.ParseUint(strings.TrimPrefix(field, "-"), 10, 64) // A negative counter is no formula.
	return err != nil
}

func escape(field, awkward string) string {
	escaped := []byte{'\''}
	for len(field) > 0 {
		r, size := utf8.DecodeRuneInString(field)
		if r < ' ' || r == '%' || strings.ContainsRune(awkward, r) || r == utf8.RuneError && size == 1 {
			escaped = fmt.Appendf(escaped, "%%%02X", field[0])
		} else {
			escaped = append(escaped, field[:size]...)
		}
		field = field[size:]
	}
	return string(escaped)
}

func unescape(field string) (string, error) {
	escaped, isEscaped := strings.CutPrefix(field, "'")
	if !isEscaped {
		return field, nil
	}
	plain, err := url.PathUnescape(escaped)
	if err != nil {
		return "", errors.New("in an escaped field, % must be followed by two hexadecimal digits; write %25 for the sign itself")
	}
	return plain, nil
}
