package placement

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/model/bytesize"
)

// A Policy holds the settings by which a cell looks after itself. The controller
// follows its own node's, so give every node the same. A zero field stands for
// its default.
type Policy struct {
	ReportInterval time.Duration // Between a node's reports. Two missed make it suspect.
	DeadAfter      time.Duration // Of silence, before a node's replicas are rebuilt.
	SteadyAfter    time.Duration // Of good health, before a node that faltered is given work.

	InFleet bool // The cell has no tables of its own, only copies. This is no flag.

	// RangesPerNode is how many ranges a table has at least, for each node. Every node then leads an equal share of them.
	// With zero, a table has one range for each copyset, and a copyset has only as many leaders as its load needs.
	RangesPerNode int

	SplitSize uint64 // Bytes.
	SplitLoad int    // Commands a second.

	MovesPerCell int // Replicas being copied at once. Zero scales with the cell.
	MovesPerNode int // Replicas being copied to or from one node at once.
}

// WithDefaults returns p with its zero fields filled in.
func (p Policy) WithDefaults() Policy {
	fill(&p.ReportInterval, time.Second)
	fill(&p.DeadAfter, time.Minute)
	fill(&p.SteadyAfter, 10*time.Second)
	fill(&p.SplitSize, 64<<30)
	fill(&p.SplitLoad, 50_000)
	fill(&p.MovesPerNode, 2)
	return p
}

// followsLoad reports whether the cell keeps as few ranges and leaders as it can.
func (p Policy) followsLoad() bool { return p.RangesPerNode == 0 }

func fill[T comparable](field *T, value T) {
	if *field == *new(T) {
		*field = value
	}
}

// AddFlags binds the policy to flags.
func (p *Policy) AddFlags(flags *pflag.FlagSet) {
	*p = p.WithDefaults()
	flags.DurationVar(&p.ReportInterval, "report-interval", p.ReportInterval, "how often a node reports to the cell controller; two missed reports make it suspect")
	flags.DurationVar(&p.DeadAfter, "dead-after", p.DeadAfter, "how long a node is silent before its replicas are rebuilt")
	flags.DurationVar(&p.SteadyAfter, "steady-after", p.SteadyAfter, "how long a node that was suspect or restarted must be well before it gets leaders back")
	flags.Var((*CountOrAuto)(&p.RangesPerNode), "ranges-per-node", "the fewest ranges that a table has for each storage node, all of which then lead; auto is one range and one leader for each set of replicas, and more under load")
	flags.Var((*bytesize.Size)(&p.SplitSize), "split-size", "split a range that is larger than this, or than an eighth of a disk; two nodes also share no more than this, if the cell is large enough")
	flags.IntVar(&p.SplitLoad, "split-load", p.SplitLoad, "split a range that runs more commands a second than this")
	flags.IntVar(&p.MovesPerCell, "moves-per-cell", p.MovesPerCell, "the most replicas that the cell copies at once (default: one for every 8 storage nodes, and at least 4)")
	flags.IntVar(&p.MovesPerNode, "moves-per-node", p.MovesPerNode, "the most replicas that a node sends or receives at once")
}

// Validate rejects settings under which a cell could not work.
func (p Policy) Validate() error {
	p = p.WithDefaults()
	switch {
	case min(p.ReportInterval, p.DeadAfter, p.SteadyAfter) < 0,
		min(p.RangesPerNode, p.SplitLoad, p.MovesPerCell, p.MovesPerNode) < 0:
		return errors.New("no interval, count or limit may be negative")
	case p.DeadAfter < 2*p.ReportInterval:
		return fmt.Errorf("--dead-after is %v, but must be at least two report intervals (%v)", p.DeadAfter, 2*p.ReportInterval)
	}
	return nil
}

// A CountOrAuto is the value of a flag for which "auto" stands for zero.
type CountOrAuto int

func (c *CountOrAuto) Type() string { return "count" }

func (c *CountOrAuto) String() string {
	if *c == 0 {
		return "auto"
	}
	return strconv.Itoa(int(*c))
}

func (c *CountOrAuto) Set(text string) error {
	n, err := strconv.ParseInt(text, 10, 32)
	if text != "auto" && (err != nil || n <= 0) {
		return errors.New("it must be a positive number, or auto")
	}
	*c = CountOrAuto(n)
	return nil
}
