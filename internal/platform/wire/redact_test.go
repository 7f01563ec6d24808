package wire

import "testing"

func TestRedactTakesOutTokensAndLeavesNames(t *testing.T) {
	for text, want := range map[string]string{
		`no token "cellstone-1.ABCDEFGHIJKLMNOPQRSTUVWXYZ.sha256-0a1b"`: `no token "[secret]"`,
		"cut cellstone-1.ABCDEFGHIJKLMNOPQRST...":                       "cut [secret]...",
		"cellstone-1.made-by-a-caller.sha256-0a1b":                      "[secret]",
		"job=cellstone-task-2.eyJjZWxs.0.MII_-x.c2ln count=1":           "job=[secret] count=1",
		"the node correct-horse is short of room":                       "the node [secret] is short of room",
		"cellstone-1.example.com:7400 has sha256-0a1b":                  "cellstone-1.example.com:7400 has sha256-0a1b",
	} {
		if got := Redact(text, "correct-horse", "short", ""); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
