package history

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

var alarming = regexp.MustCompile(`(?i)\bpanic|fatal error|assert|invariant|SIGSEGV|DATA RACE|diverge|inconsisten|replicas differ|differs from|^goroutine \d+ \[running`)

// alarmingLines returns the lines of the local fleets' logs that tell of a crash, or of a check that failed.
func alarmingLines(dir string) (lines []string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*", "logs", "*.log"))
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		lines = append(lines, AlarmingIn(filepath.Base(path), string(text))...)
	}
	return lines
}

func AlarmingIn(name, text string) (lines []string) {
	for line := range strings.Lines(text) {
		if !strings.Contains(line, " INFO ") && alarming.MatchString(line) {
			lines = append(lines, name+": "+strings.TrimSpace(line))
		}
	}
	return lines
}
