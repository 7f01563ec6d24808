package inventory

import (
	"strings"
	"testing"
)

// A caller cannot tell a durable shard that is about to open from one that waits for its old cell.
func TestADurableShardsErrorLeavesTheAdviceToStatus(t *testing.T) {
	text := Layout{Durable: true}.errClosed(Shard{Cell: "east-1"}).Error()
	if strings.Contains(text, "accept-loss") || strings.Contains(text, "is back") || !strings.Contains(text, "`cellstone status`") {
		t.Errorf("a closed shard says %q", text)
	}
}
