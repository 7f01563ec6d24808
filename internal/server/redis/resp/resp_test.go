package resp

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

// readAll keeps no argument that is longer than 40 bytes.
func readAll(input string) (seen []string) {
	r := Reader{In: bufio.NewReaderSize(iotest.OneByteReader(strings.NewReader(input)), 32), Afford: func(size int) bool { return size <= 40 }}
	for {
		switch words, err := r.Next(); {
		case err == nil:
			seen = append(seen, fmt.Sprintf("%q", words))
		case errors.Is(err, ErrSkipped):
			seen = append(seen, "skipped")
		case errors.Is(err, io.EOF):
			return seen
		default:
			return append(seen, "garbage")
		}
	}
}

var long = strings.Repeat("x", 40)

var inputs = map[string]string{
	"*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n":               `["GET" "a\r\nb"]`,
	"*2\r\n$0\r\n\r\n$40\r\n" + long + "\r\n":           `["" "` + long + `"]`,
	"*0\r\n\r\n  \r\nPING\n":                            `["PING"]`,
	`set  "a\x00 \"b" 'c d'` + "\r\n":                   `["set" "a\x00 \"b" "c d"]`,
	"*2\r\n$41\r\n" + long + "y\r\n$1\r\nz\r\nPING\r\n": `skipped ["PING"]`,

	// Quotes and escapes are Redis's, and not Go's.
	`'men\'s' "men\'s" 'a\n'` + "\n": `["men's" "men's" "a\\n"]`,
	`"\/\f\101\xZ\t" s="X L"` + "\n": `["/f101xZ\t" "s=X L"]`,

	// A command that is cut short is no command.
	"*2\r\n$3\r\nDEL\r\n$2\r\na": "",
	"*1\r\n$4\r\nPING":           "",
	"DEL a":                      "",

	"*-2\r\n":                         "garbage",
	"*99999999\r\n":                   "garbage",
	"*1\r\n$-1\r\n":                   "garbage",
	"*1\r\n$99999999999999999999\r\n": "garbage",
	"*1\r\n:1\r\n":                    "garbage",
	"*1\r\n$1\r\nab\r\n":              "garbage",
	"get \"a\r\n":                     "garbage",
	"get 'a'b\r\n":                    "garbage",
	long + "\r\n":                     "garbage",
}

func TestReading(t *testing.T) {
	for input, want := range inputs {
		if got := strings.Join(readAll(input), " "); got != want {
			t.Errorf("%q reads as %s, not %s", input, got, want)
		}
	}
}

func FuzzReadingEnds(f *testing.F) {
	for input := range inputs {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		if seen := readAll(input); len(seen) > strings.Count(input, "\n")+1 {
			t.Fatalf("%q reads as more commands than it has lines: %v", input, seen)
		}
	})
}

func TestWriting(t *testing.T) {
	reply := Array(OK, Errorf("ERR %s", "a\r\n+OK"), Int(-1), Bulk(""), Null, NullArray, Map(Bulk("k"), Bool(true)))
	for version, want := range map[int]string{
		2: "*7|+OK|-ERR a  +OK|:-1|$0||$-1|*-1|*2|$1|k|:1|",
		3: "*7|+OK|-ERR a  +OK|:-1|$0||_|_|%1|$1|k|:1|",
	} {
		var out strings.Builder
		w := bufio.NewWriter(&out)
		reply.Write(w, version)
		w.Flush()
		if got := strings.ReplaceAll(out.String(), "\r\n", "|"); got != want {
			t.Errorf("version %d has %s, not %s", version, got, want)
		}
	}
}
