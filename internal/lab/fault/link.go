package fault

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// MaxLinks is enough for every pair of 45 cells.
const MaxLinks = 1000

// A Link is the quality of the network between two places, the same each way.
type Link struct {
	Delay time.Duration `json:"delay_ns,omitempty"` // One way: half of the round trip.
	Loss  Loss          `json:"loss,omitempty"`
	Rate  Rate          `json:"rate,omitempty"` // For all connections together. Zero for no cap.

	// Queue is how much of a capped link's time its queue holds, for all connections together and in their order of
	// arrival. With zero the queue is short, and a new connection hardly waits.
	Queue time.Duration `json:"queue_ns,omitempty"`
}

// A Linkage puts a Link between two sets of nodes.
type Linkage struct {
	Link
	Nodes [2][]string `json:"nodes"`
}

// direction returns the end that traffic leaves from, if it crosses this link.
func (l Linkage) direction(sender, receiver string) (from int, crosses bool) {
	for from := range 2 {
		if sender != receiver && slices.Contains(l.Nodes[from], sender) && slices.Contains(l.Nodes[1-from], receiver) {
			return from, true
		}
	}
	return 0, false
}

// A Loss is the share of packets that are lost, from 0 to below 1. It is a flag's
// value, written as a percentage.
type Loss float64

func (l Loss) String() string { return strconv.FormatFloat(float64(l)*100, 'f', -1, 32) + "%" }

// Set reads "1%" or "0.1%".
func (l *Loss) Set(text string) error {
	number, marked := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if err != nil || !(percent >= 0 && percent < 100) || !marked && percent != 0 {
		return fmt.Errorf("want a percentage below 100, such as 1%% or 0.1%%")
	}
	*l = Loss(percent / 100)
	return nil
}

// Type names the value in help.
func (*Loss) Type() string { return "percent" }

// A Rate is in bits a second. It is a flag's value, written as tc writes it.
type Rate uint64

// MinRate sends one packet in about a second and a half.
const MinRate Rate = 8000

var rateUnits = []struct {
	name string
	size Rate
}{{"gbit", 1e9}, {"mbit", 1e6}, {"kbit", 1e3}, {"bit", 1}}

func (r Rate) String() string {
	for _, unit := range rateUnits {
		if r >= unit.size {
			return strconv.FormatFloat(float64(r)/float64(unit.size), 'f', -1, 64) + unit.name
		}
	}
	return "0"
}

// Set reads "1mbit" or "2.5gbit", or "0" for no cap.
func (r *Rate) Set(text string) error {
	if text == "0" {
		*r = 0
		return nil
	}
	for _, unit := range rateUnits {
		number, ok := strings.CutSuffix(strings.ToLower(text), unit.name)
		n, err := strconv.ParseFloat(number, 64)
		if n *= float64(unit.size); ok && err == nil && n >= float64(MinRate) && n <= 1e12 {
			*r = Rate(math.Round(n))
			return nil
		}
	}
	return fmt.Errorf("want a rate from %v to 1000gbit, such as 500kbit or 1mbit", MinRate)
}

// Type names the value in help.
func (*Rate) Type() string { return "rate" }

func (r Rate) bytesIn(d time.Duration) int { return int(float64(r) / 8 * d.Seconds()) }

func (r Rate) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8 / float64(r) * float64(time.Second))
}
