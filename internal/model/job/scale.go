package job

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Scale has a service's count follow its load.
type Scale struct {
	Min int     `json:"min"`
	Max int     `json:"max"`
	CPU Percent `json:"cpu"` // How much of its CPU the average task should use.
}

// maxTarget leaves tasks that are held to their CPU the room to show that they need more.
const maxTarget = 85

// Clamp returns the nearest count that the scale allows. A nil Scale allows any.
func (s *Scale) Clamp(count int) int {
	if s == nil {
		return count
	}
	return min(max(count, s.Min), s.Max)
}

func (s Spec) validateScale() error {
	if s.Scale == nil {
		return nil
	}
	return cmp.Or(
		require(s.Kind == Service, "scale", "only a service can have it"),
		require(s.CPU > 0, "scale", "its target is a share of the job's cpu, so state that too"),
		between("scale.min", s.Scale.Min, 1, MaxCount),
		between("scale.max", s.Scale.Max, s.Scale.Min, MaxCount),
		between("scale.cpu", s.Scale.CPU, 5, maxTarget))
}

// A Percent is written as 60% or as 60.
type Percent int64

func (p Percent) String() string { return fmt.Sprintf("%d%%", int64(p)) }

// UnmarshalText lets YAML hold one.
func (p *Percent) UnmarshalText(text []byte) error {
	n, err := strconv.ParseInt(strings.TrimSuffix(string(text), "%"), 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not a whole percentage, such as 60%%", text)
	}
	*p = Percent(n)
	return nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Percent) UnmarshalJSON(data []byte) error { return p.UnmarshalText([]byte(unquote(data))) }
