//go:build !keepers

package node

// namesKeepers is the gate of directory.Config.Keepers. Build with `-tags keepers` to open it. With keepers, writes that wait
// outlive a dead standby. They are off until an independent test has attacked them; see journal/6310.
const namesKeepers = false
