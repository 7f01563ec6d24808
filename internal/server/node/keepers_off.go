//go:build !keepers

package node

// NamesKeepers is the gate of directory.Config.Keepers. Build with `-tags keepers` to open it. With keepers, writes that wait
// outlive a dead standby. They are off until an independent test has attacked them; see journal/6310.
const NamesKeepers = false
