package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A checkedWriter is the standard output of every command. It remembers the first write that failed, so that code which
// formats text need not check each one, and Run reports that failure. Later writes are refused, so that the output is
// always a prefix of what was meant.
type checkedWriter struct {
	to io.Writer

	mu  sync.Mutex
	err error
}

func (w *checkedWriter) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return 0, w.err
	}
	n, err := w.to.Write(b)
	w.note(err)
	return n, w.err
}

// Sync makes the output durable, if it goes to a file. Some file systems report a full disk only then.
func (w *checkedWriter) Sync() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	file, isFile := w.to.(*os.File)
	if w.err != nil || !isFile {
		return w.err
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = file.Sync()
	}
	w.note(err)
	return w.err
}

// isFile reports whether a name leads to where the output goes, as /dev/stdout does.
func (w *checkedWriter) isFile(name string) bool {
	file, isFile := w.to.(*os.File)
	if !isFile {
		return false
	}
	own, _ := file.Stat()
	named, _ := os.Stat(name)
	return os.SameFile(own, named)
}

// Err returns the first failure, if there has been one.
func (w *checkedWriter) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

func (w *checkedWriter) note(err error) {
	if err != nil {
		w.err = fail(exitOutput, codeOutputFailed, "%v", err)
	}
}

// print writes a command's result: object with --json, and otherwise whatever
// text writes. It fails if any of the command's output could not be written.
func (a *app) print(object any, text func(io.Writer)) error {
	a.printed = true
	if !a.json {
		text(a.stdout)
		return a.stdout.Err()
	}
	encoder := json.NewEncoder(a.stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(object)
}

// say is print for a result whose text is one line.
func (a *app) say(object any, format string, args ...any) error {
	return a.print(object, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// progress tells whoever is watching what is going on.
func (a *app) progress(line string) { fmt.Fprintln(a.stderr, a.redact(line)) }

// redact takes the secrets out of a message, which may quote a token that was typed in the wrong place.
func (a *app) redact(message string) string {
	return wire.Redact(message, a.token, os.Getenv("CELLSTONE_TOKEN"), os.Getenv("CELLSTONE_NODE_SECRET"))
}

// fields is a JSON object that needs no type of its own.
type fields map[string]any

// columns writes rows under a heading, lined up.
func columns[T any](w io.Writer, heading string, rows []T, cells func(T) []any) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(heading, " ", "\t"))
	for _, row := range rows {
		var texts []string
		for _, cell := range cells(row) {
			texts = append(texts, fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(texts, "\t"))
	}
	table.Flush()
}

// listed returns a key or a value as one field of a line. It is quoted, as in Go, if it could be taken for more than one, or
// for one that is quoted.
func listed(text string) string {
	isOdd := func(r rune) bool { return r == utf8.RuneError || !unicode.IsGraphic(r) }
	if strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, isOdd) {
		return strconv.Quote(text)
	}
	return text
}

// list keeps an empty list from appearing in JSON as null.
func list[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}

// count returns "1 node" or "2 nodes".
func count[N int | int64 | uint64](n N, thing string) string {
	if n != 1 {
		thing += "s"
	}
	return fmt.Sprintf("%d %s", n, thing)
}

func size(bytes uint64) string {
	if bytes < 1<<10 {
		return fmt.Sprintf("%d B", bytes)
	}
	value, unit := float64(bytes)/1024, 0
	for ; value >= 1024; unit++ {
		value /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", value, "KMGTPE"[unit])
}
