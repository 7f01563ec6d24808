package output

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"
)

func readAll(dir string, from Position) (lines []Line) {
	r := NewReader(dir, from)
	defer r.Close()
	for line, ok := r.Next(); ok; line, ok = r.Next() {
		lines = append(lines, line)
	}
	return lines
}

func texts(lines []Line) (all []string) {
	for _, line := range lines {
		all = append(all, line.Text)
	}
	return all
}

func TestOddLines(t *testing.T) {
	dir, long := t.TempDir(), strings.Repeat("x", maxLine)
	NewWriter(dir, 1<<20).Copy(Stderr, strings.NewReader("a b\n\n\x00\xff\n"+long+"tail\nno newline"))
	lines := readAll(dir, Position{})
	if want := []string{"a b", "", "\x00\xff", long, "tail", "no newline"}; !slices.Equal(texts(lines), want) || lines[0].Stream != Stderr {
		t.Errorf("got %.50q", texts(lines))
	}
}

func TestALineIsNotHeldBackByHalfOfTheNext(t *testing.T) {
	dir := t.TempDir()
	reader, writer := io.Pipe()
	done := make(chan struct{})
	go func() { NewWriter(dir, 1<<20).Copy(Stdout, reader); close(done) }()
	io.WriteString(writer, "whole\nha")
	for len(readAll(dir, Position{})) == 0 {
		time.Sleep(time.Millisecond)
	}
	io.WriteString(writer, "lf\n")
	writer.Close()
	if <-done; !slices.Equal(texts(readAll(dir, Position{})), []string{"whole", "half"}) {
		t.Errorf("got %q", texts(readAll(dir, Position{})))
	}
}

func TestAReaderKeepsItsPlaceAndCountsWhatItMissed(t *testing.T) {
	dir := t.TempDir()
	w := NewWriter(dir, 1000)
	write := func(from, to int) {
		for i := from; i < to; i++ {
			w.Copy(Stdout, strings.NewReader(fmt.Sprintf("%04d\n", i)))
		}
	}
	var offset Position
	var record int64
	for i := 0; i < 200; i += 20 {
		write(i, i+20)
		lines := readAll(dir, offset)
		if len(lines) != 20 || lines[0].Text != fmt.Sprintf("%04d", i) || lines[0].Missed != 0 {
			t.Fatalf("from %d, got %v", i, lines)
		}
		offset, record = lines[19].Next, lines[1].Next.Offset-lines[0].Next.Offset
	}
	write(200, 400)
	lines := readAll(dir, offset)
	if kept := int64(len(lines)); kept*record > 1100 || lines[0].Missed != (200-kept)*int64(len("0000\n")) || lines[kept-1].Text != "0399" {
		t.Errorf("got %v", lines)
	}
}

func TestWhatTheDiskRefusesIsDropped(t *testing.T) {
	dir := t.TempDir()
	w := NewWriter(dir, 1<<20)
	w.Copy(Stdout, strings.NewReader("before\n"))
	w.file.Close()
	w.file, _ = os.Open(os.DevNull)
	w.Copy(Stdout, strings.NewReader("refused\n"))
	w.Copy(Stdout, strings.NewReader("after\n"))
	if lines := readAll(dir, Position{}); !slices.Equal(texts(lines), []string{"before", "after"}) || lines[1].Missed != int64(len("refused\n")) {
		t.Errorf("got %v", lines)
	}
}

func TestATailHasOnlyWholeLines(t *testing.T) {
	const record = int64(len("1234567890123456 1 1 1 0000\n"))
	dir := t.TempDir()
	w := NewWriter(dir, 1000)
	for i := range 100 {
		w.Copy(Stdout, strings.NewReader(fmt.Sprintf("1 1 %04d\n", i))) // Its end could pass for a record.
	}
	all := texts(readAll(dir, Position{}))
	for size := range 40 * record {
		if got, want := texts(Tail(dir, size)), all[max(len(all)-int(size/record), 0):]; !slices.Equal(got, want) {
			t.Fatalf("the last %d bytes are %q, not %q", size, got, want)
		}
	}
}

func TestALongLineIsBrokenBetweenCharacters(t *testing.T) {
	for shift := range utf8.UTFMax {
		dir, long := t.TempDir(), strings.Repeat("x", shift)+strings.Repeat("€😀", maxLine/2)
		NewWriter(dir, 1<<20).Copy(Stdout, strings.NewReader(long+"\n"))
		got := texts(readAll(dir, Position{}))
		if strings.Join(got, "") != long || slices.ContainsFunc(got, func(line string) bool { return !utf8.ValidString(line) || len(line) > maxLine }) {
			t.Errorf("shifted by %d, the line came back as %d broken parts", shift, len(got))
		}
	}
}

func TestALineOfTheLongestLengthGainsNoEmptyOne(t *testing.T) {
	dir, long := t.TempDir(), strings.Repeat("x", maxLine)
	NewWriter(dir, 1<<20).Copy(Stdout, strings.NewReader(long+"\n"+long+long+"\n"))
	if got := texts(readAll(dir, Position{})); !slices.Equal(got, []string{long, long, long}) {
		t.Errorf("got %.10q", got)
	}
}

func TestFilesThatDoNotSayWhatWasPrintedAreRead(t *testing.T) {
	dir := t.TempDir()
	for name, record := range map[string]string{"output-v1-0000000000000100": "1 1 one\n", "output-v1-0000000000000108": "2 2 two\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(record), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if lines := readAll(dir, Position{}); !slices.Equal(texts(lines), []string{"one", "two"}) || lines[0].Missed != 100 || lines[1].Missed != 0 {
		t.Errorf("got %v", lines)
	}
}
