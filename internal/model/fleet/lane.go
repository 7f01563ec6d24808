package fleet

import "github.com/cellstone/cellstone/internal/model/inventory"

// A Lane is a class of spans that share streams. All the copies in a stream are as far behind as its slowest, so writes
// that must wait for their standby are kept apart from the bulk of the data.
type Lane uint8

// In the last two lanes, every write on which anybody relies has waited for its standby.
const (
	DataLane Lane = iota
	JobsLane
	StockLane // The homes of inventories' items.
)

// Lane returns the span's.
func (s Span) Lane() Lane {
	if s.System() {
		return JobsLane
	}
	if _, part, _ := inventory.SplitTableName(s.Table); part == inventory.Items {
		return StockLane
	}
	return DataLane
}
