//go:build keepers

package node

const namesKeepers = true
