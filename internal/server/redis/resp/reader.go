package resp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Redis's own limits. Beyond them, a length is taken for garbage.
const (
	maxCount  = 1 << 20
	maxLength = 512 << 20
)

var (
	// ErrProtocol means that there is no telling where the next command starts.
	ErrProtocol = errors.New("protocol error")

	// ErrSkipped means that a command was read to its end, but not kept.
	ErrSkipped = errors.New("the command was not kept")
)

// A Reader reads commands.
type Reader struct {
	In *bufio.Reader // Its size bounds an inline command.

	// Afford is asked before each argument is kept.
	Afford func(size int) bool

	words     []string
	wasInline bool
	ahead     int // The bytes that were in the buffer when Next was called, less those that it has consumed.
}

// Next returns the words of a command, of which there is at least one. The
// slice is reused by the next call. With ErrSkipped, it has those that were kept.
func (r *Reader) Next() ([]string, error) {
	clear(r.words)
	r.ahead = r.In.Buffered()
	for r.words = r.words[:0]; len(r.words) == 0; {
		line, err := r.line()
		if r.wasInline = len(line) > 0 && line[0] != byte(array); err == nil && len(line) > 0 && !r.wasInline {
			err = r.array(line)
		} else if err == nil {
			err = r.inline(string(line))
		}
		if err != nil {
			return r.words, err
		}
	}
	return r.words, nil
}

// WasBuffered reports whether all of the last command had already been read from the connection when Next was called.
func (r *Reader) WasBuffered() bool { return r.ahead >= 0 }

// WasInline reports whether the last command was a line of text, as a person types it, and not an array.
func (r *Reader) WasInline() bool { return r.wasInline }

func (r *Reader) line() ([]byte, error) {
	line, err := r.In.ReadSlice('\n')
	r.ahead -= len(line)
	if err == bufio.ErrBufferFull {
		return nil, fmt.Errorf("%w: the line is too long", ErrProtocol)
	}
	return bytes.TrimRight(line, "\r\n"), err
}

func length(line []byte, of kind, limit int) (int, error) {
	if len(line) > 1 && line[0] == byte(of) {
		if n, err := strconv.ParseUint(string(line[1:]), 10, 31); err == nil && int(n) <= limit {
			return int(n), nil
		}
	}
	return 0, fmt.Errorf("%w: expected %c and a length, not %.20q", ErrProtocol, of, line)
}

func (r *Reader) array(head []byte) error {
	count, err := length(head, array, maxCount)
	kept := true
	for ; count > 0 && err == nil; count-- {
		kept, err = r.argument(kept)
	}
	if err == nil && !kept {
		return ErrSkipped
	}
	return err
}

func (r *Reader) argument(wanted bool) (kept bool, err error) {
	line, err := r.line()
	if err != nil {
		return false, err
	}
	size, err := length(line, bulk, maxLength)
	if err != nil {
		return false, err
	}
	r.ahead -= size
	if kept = wanted && r.Afford(size); kept {
		err = r.keep(size)
	} else {
		_, err = r.In.Discard(size)
	}
	if err != nil {
		return false, err
	}
	if line, err = r.line(); err == nil && len(line) > 0 {
		err = fmt.Errorf("%w: an argument is longer than it said", ErrProtocol)
	}
	return kept, err
}

func (r *Reader) keep(size int) error {
	var word strings.Builder
	for word.Grow(size); word.Len() < size; {
		part, err := r.In.Peek(min(size-word.Len(), r.In.Size()))
		if err != nil {
			return err
		}
		word.Write(part)
		r.In.Discard(len(part))
	}
	r.words = append(r.words, word.String())
	return nil
}

// inline reads a command as a person would type it.
func (r *Reader) inline(line string) error {
	for line = strings.TrimLeft(line, blanks); line != ""; line = strings.TrimLeft(line, blanks) {
		word, rest, ok := cutWord(line)
		if !ok {
			return fmt.Errorf("%w: a quote is not closed, or not at the end of its word", ErrProtocol)
		}
		if !r.Afford(len(word)) {
			return ErrSkipped
		}
		r.words, line = append(r.words, word), rest
	}
	return nil
}

const blanks = " \t"

// cutWord reads a word by Redis's rules. A quote may open anywhere in it, and must close at its end.
func cutWord(line string) (word, rest string, ok bool) {
	end := strings.IndexAny(line, blanks+`'"`)
	if end < 0 {
		return line, "", true
	}
	word, rest, ok = line[:end], line[end:], true
	if quote := rest[0]; quote == '\'' || quote == '"' {
		var quoted string
		quoted, rest, ok = unquote(rest[1:], quote)
		word += quoted
	}
	return word, rest, ok && (rest == "" || strings.Contains(blanks, rest[:1]))
}

// unquote reads up to a closing quote. Between single quotes, only such a quote can be escaped.
func unquote(text string, quote byte) (word, rest string, ok bool) {
	var out []byte
	for text != "" && text[0] != quote {
		b, tail := text[0], text[1:]
		if b == '\\' && tail != "" && (quote == '"' || tail[0] == quote) {
			b, tail = unescape(tail)
		}
		out, text = append(out, b), tail
	}
	rest, ok = strings.CutPrefix(text, string(quote))
	return string(out), rest, ok
}

// unescape reads what follows a backslash. A character that has no meaning there stands for itself.
func unescape(text string) (b byte, rest string) {
	if text[0] == 'x' && len(text) >= 3 {
		if value, err := strconv.ParseUint(text[1:3], 16, 8); err == nil {
			return byte(value), text[3:]
		}
	}
	if i := strings.IndexByte("nrtba", text[0]); i >= 0 {
		return "\n\r\t\b\a"[i], text[1:]
	}
	return text[0], text[1:]
}
