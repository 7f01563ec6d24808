package scheduler

import "github.com/cellstone/cellstone/internal/model/release"

// The tests run as a new fleet does.
func init() { release.Advance(release.Stage{Active: release.Newest}) }
