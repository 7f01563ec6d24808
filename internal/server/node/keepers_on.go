//go:build keepers

package node

// NamesKeepers opens the gate of directory.Config.Keepers.
const NamesKeepers = true
