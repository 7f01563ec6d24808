package mutants

import "slices"

// NextRelease is no bug. It stands for a later release, for the tests of rolling upgrades: its protocol has a new kind of log
// entry, at which today's build halts. It logs the first that it applies, so that a drill can tell that the format has changed.
var NextRelease = Bug{
	Name:  "next-release",
	Story: "once the next protocol is active, every write is a new kind of log entry",
	edits: nextRelease("release.IsActive(release.Newest)"),
}

// UngatedRelease is NextRelease with the mistake that the drill of upgrades must catch.
var UngatedRelease = Bug{
	Name:  "ungated-release",
	Story: "a new build writes a new kind of log entry before the upgrade is finalized",
	edits: nextRelease("release.IsActive(release.Oldest)"),
}

func nextRelease(gate string) []edit {
	const apply, serve = "internal/replication/replica/apply.go", "internal/replication/replica/serve.go"
	readers := []edit{
		{"internal/model/release/release.go", "Newest Protocol = ", "Newest Protocol = 1 + "},
		{apply, "import (", "import (\n\tonce \"sync\""},
		{apply, "type Use uint8", "type Use uint8\n\nvar announce = once.OnceFunc(func() { println(\"applied an entry of the next release\") })"},
		{apply, "case entryEffects:", "case entryEffects, 200:\n\t\tif entry.Data[0] == 200 {\n\t\t\tannounce()\n\t\t}"},
		{apply, "entry.Data[0] == entryEffects", "(entry.Data[0] == entryEffects || entry.Data[0] == 200)"},
	}
	writer := []edit{
		{serve, "import (", "import (\n\t\"github.com/cellstone/cellstone/internal/model/release\""},
		{serve, "r.env.entry = entry //", "if " + gate + " {\n\t\t\tentry[0] = 200\n\t\t}\n\t\tr.env.entry = entry //"},
	}
	return slices.Concat(readers, writer)
}
