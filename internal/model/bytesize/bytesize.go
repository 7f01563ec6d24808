// Package bytesize is a number of bytes that a flag can set.
package bytesize

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

const (
	// largest is what JSON carries exactly.
	largest = 1 << 53

	// A smaller number than this without a unit, such as 512 or 16384, was hardly meant as bytes.
	leastWithoutUnit = 64 << 10
)

// A Size is written like 512MiB.
type Size uint64

// Type implements pflag.Value.
func (s *Size) Type() string { return "size" }

func (s *Size) String() string { return humanize.IBytes(uint64(*s)) }

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	if strings.Contains(text, ",") { // The library would drop it, and read 1,5GiB as 15GiB.
		return fmt.Errorf("%q has a comma; write a size without one, as in 1.5GiB or 1500MiB", text)
	}
	if bare, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && bare > 0 && bare < leastWithoutUnit {
		return fmt.Errorf("%q needs a unit, as in %[2]sMiB or %[2]sB", text, strings.TrimSpace(text))
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || n > largest {
		return fmt.Errorf("%q is not a size, such as 512MiB", text)
	}
	*s = Size(n)
	return nil
}
