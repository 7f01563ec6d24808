package canary

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// ReceiptsVariable is the environment variable that names the folder for receipts.
const ReceiptsVariable = "PROBE_RECEIPTS"

// A Receipt is a file in which a probe says how it is about to exit. A probe that was killed, or is in a container, leaves none.
//
// It depends neither on the connection to the observer nor on the node. So if a task is said to have succeeded and the
// observer has no report of that, the receipt shows which of the two is wrong.
type Receipt struct {
	Identity
	Error string `json:"error,omitempty"` // Why it exits with a failure. Empty if it exits with code 0.
}

func writeReceipt(id Identity, ending error) {
	dir := os.Getenv(ReceiptsVariable)
	if dir == "" || id.Child {
		return
	}
	receipt := Receipt{Identity: id}
	if ending != nil {
		receipt.Error = ending.Error()
	}
	text, _ := json.Marshal(receipt) // Plain data always encodes.

	// The receipt only explains a failed check, so a probe that cannot write it still exits as it would have.
	err := os.WriteFile(filepath.Join(dir, id.Instance), text, 0o644)
	if err != nil {
		fmt.Fprintln(os.Stderr, "cannot write a receipt:", err)
	}
}

// ReadReceipts returns the receipts in a folder. It leaves out any whose probe was killed while writing it.
func ReadReceipts(dir string) []Receipt {
	var receipts []Receipt
	entries, _ := os.ReadDir(dir) // Without receipts, every check still holds.
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			continue
		}
		var receipt Receipt
		err = json.Unmarshal(text, &receipt)
		if err == nil {
			receipts = append(receipts, receipt)
		}
	}
	return receipts
}
