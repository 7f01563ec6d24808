package mutants

// Unguarded are builds with a protection turned off. They give no wrong answer; they
// are what the drills of overload and of slow nodes must be able to tell from ours.
var Unguarded = []Bug{
	{
		Name:  "no-admission",
		Story: "nodes serve all classes alike, in order of arrival and whatever the deadline, and refuse only when a queue is full",
		edits: []edit{
			{file: "internal/replication/admission/queue.go", old: "q.Class == System || len(line) == 0 ||", new: "true || len(line) == 0 ||"},
			{file: "internal/replication/admission/queue.go", old: "if cmd.Timeout > 0 {", new: "if false {"},
			{file: "internal/replication/admission/queue.go", old: "\tif q.Class == System {\n", new: "\tif true {\n"},
			{file: "internal/replication/admission/flight.go", old: "case q.Class == System:", new: "case true:"},
			{file: "internal/replication/admission/flight.go", old: "if q.Class == Adopted {", new: "if false {"},
			{file: "internal/replication/admission/flight.go", old: "if q.Class == System || q.Class == Standby {", new: "if true {"},
			{file: "internal/replication/admission/gate.go", old: "return g.now < g.overloadedUntil", new: "return false"},
			{file: "internal/replication/admission/gate.go", old: "return g.now < g.pressedUntil", new: "return false"},
			{file: "internal/replication/admission/gate.go", old: "return g.now < g.crowdedUntil", new: "return false"},
			{file: "internal/multicell/backfill/throttle.go", old: "minPace = 64 << 10", new: "minPace = 16 << 20"},
		},
	},
	{
		Name:  "late-rerun",
		Story: "the scheduler waits for three leases, and not for one, before it runs a lost task again",
		edits: []edit{{file: "internal/jobs/scheduler/engine/node.go", old: "b.now >= l.renewed+job.LeaseWait:", new: "b.now >= l.renewed+3*job.LeaseWait:"}},
	},
	{
		Name:  "late-election",
		Story: "a peer must be silent for ten times as long as it should before its ranges elect other leaders",
		edits: []edit{{file: "internal/replication/liveness/liveness.go", old: "patience{base: silence}", new: "patience{base: 10 * silence}"}},
	},
	{
		Name:  "slow-is-dead",
		Story: "a node that falls silent is dead at once, and its replicas are rebuilt with no brake",
		edits: []edit{
			{file: "internal/control/controller/health.go", old: "h.isAccused(now, p):\n\t\treturn placement.Suspect", new: "h.isAccused(now, p):\n\t\treturn placement.Dead"},
			{file: "internal/control/placement/repair.go", old: "brake.Level = Slowed", new: "brake.Level = Released"},
		},
	},
}
