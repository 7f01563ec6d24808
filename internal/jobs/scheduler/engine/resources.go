package engine

import "github.com/cellstone/cellstone/internal/model/job"

func covers(have, needs job.Resources) bool {
	return have.CPU >= needs.CPU && have.Memory >= needs.Memory
}

func plus(a, b job.Resources) job.Resources {
	return job.Resources{CPU: a.CPU + b.CPU, Memory: a.Memory + b.Memory}
}

func minus(a, b job.Resources) job.Resources { return plus(a, times(b, -1)) }

func times(r job.Resources, count int) job.Resources {
	return job.Resources{CPU: job.CPU(count) * r.CPU, Memory: job.Bytes(count) * r.Memory}
}

// timesIn returns how many tasks fit in some room.
func timesIn(room, needs job.Resources) int {
	return max(0, min(int(room.CPU/needs.CPU), int(room.Memory/needs.Memory)))
}

// shareOf returns the greater of a part's two shares of a whole.
func shareOf(part, whole job.Resources) float64 {
	return max(float64(part.CPU)/float64(max(whole.CPU, 1)), float64(part.Memory)/float64(max(whole.Memory, 1)))
}

func lesser(a, b job.Resources) job.Resources {
	return job.Resources{CPU: min(a.CPU, b.CPU), Memory: min(a.Memory, b.Memory)}
}

func greater(a, b job.Resources) job.Resources {
	return job.Resources{CPU: max(a.CPU, b.CPU), Memory: max(a.Memory, b.Memory)}
}
