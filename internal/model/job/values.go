package job

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cellstone/cellstone/internal/model/bytesize"
)

// CPU counts thousandths of a core. It is written in cores, as in 0.5.
type CPU int64

// Core is one whole core.
const Core CPU = 1000

func (c CPU) String() string { return strconv.FormatFloat(float64(c)/float64(Core), 'f', -1, 64) }

// Type implements pflag.Value.
func (c *CPU) Type() string { return "cores" }

// Set implements pflag.Value.
func (c *CPU) Set(text string) error {
	cores, err := strconv.ParseFloat(text, 64)
	if err != nil || !(cores == 0 || cores >= 0.001 && cores <= 1e9) {
		return fmt.Errorf("%q is not a number of cores, such as 2 or 0.5", text)
	}
	*c = CPU(math.Round(cores * float64(Core)))
	return nil
}

// MarshalJSON implements json.Marshaler.
func (c CPU) MarshalJSON() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (c *CPU) UnmarshalJSON(data []byte) error { return c.Set(unquote(data)) }

// UnmarshalText lets YAML hold one.
func (c *CPU) UnmarshalText(text []byte) error { return c.Set(string(text)) }

// Bytes is an amount of memory. It is written as a number, or as in 512MiB.
type Bytes int64

func (b Bytes) String() string { return humanize.IBytes(uint64(b)) }

// Type implements pflag.Value.
func (b *Bytes) Type() string { return "size" }

// Set implements pflag.Value.
func (b *Bytes) Set(text string) error {
	var n bytesize.Size
	if err := n.Set(text); err != nil {
		return err
	}
	*b = Bytes(n)
	return nil
}

// UnmarshalJSON implements json.Unmarshaler. A whole number is a program's, and is bytes however small it is.
func (b *Bytes) UnmarshalJSON(data []byte) error {
	if n, err := strconv.ParseUint(string(data), 10, 63); err == nil {
		*b = Bytes(n)
		return nil
	}
	return b.Set(unquote(data))
}

// UnmarshalText lets YAML hold one.
func (b *Bytes) UnmarshalText(text []byte) error { return b.Set(string(text)) }

func unquote(data []byte) string {
	var text string
	if json.Unmarshal(data, &text) != nil {
		return string(data)
	}
	return text
}

// A Duration is written as in 1m30s.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a length of time, such as 10s", text)
	}
	*d = Duration(parsed)
	return nil
}

// A Mode is a file's permissions. It is written in octal, as chmod takes it.
type Mode uint32

// MarshalText implements encoding.TextMarshaler.
func (m Mode) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%04o", m), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mode) UnmarshalText(text []byte) error {
	bits, err := strconv.ParseUint(string(text), 8, 9)
	if err != nil {
		return fmt.Errorf("%q is not a mode from 0000 to 0777", text)
	}
	*m = Mode(bits)
	return nil
}

// A Command is a program and its arguments. In YAML, one string stands for a
// line of shell.
type Command []string

// Args are a program's arguments. They are always a list, since one string could be meant as several.
type Args []string

// A List of one item needs no brackets in YAML.
type List[T ~string] []T
