package cell

import "time"

// A Boot names one process of a node, and orders that node's processes: a later one has a higher Boot.
//
// Its high bits number the node's disks, so every process on a later disk outranks every process on an earlier disk,
// even one that starts afterwards. Its low bits are the microseconds of the wall clock when the process started, unless
// that would not outrank an earlier process. The clock is only a first guess, for a node that has nobody to ask.
type Boot int64

const (
	// bootTimeBits hold the microseconds from 1970 until 2112.
	bootTimeBits = 52

	// latestBootTime leaves room for 16 million more starts after one whose clock was beyond the year 2103.
	latestBootTime = 1<<bootTimeBits - 1<<48

	// maxBootStep bounds the random step of Boot.Next. Two copies of a disk that start from the same Boot take the same
	// step once in 16 million times.
	maxBootStep = 1 << 24

	// MaxDisk is the highest disk number that a Boot can hold.
	MaxDisk = 1<<(63-bootTimeBits) - 1
)

// NewBoot returns the Boot of a process that starts on a disk at a time.
func NewBoot(disk int, now time.Time) Boot {
	return Boot(disk)<<bootTimeBits | Boot(min(max(now.UnixMicro(), 1), latestBootTime))
}

// Disk returns how many times the node's data folder had been replaced before this process.
func (b Boot) Disk() int { return int(b >> bootTimeBits) }

// Time returns about when the process began, by its node's clock.
func (b Boot) Time() time.Time { return time.UnixMicro(int64(b) & (1<<bootTimeBits - 1)) }

// Next returns a higher Boot on the same disk.
func (b Boot) Next(random uint64) Boot { return b + 1 + Boot(random%maxBootStep) }

// A Process is one run of a node, and the address at which it listens.
type Process struct {
	Boot Boot   `json:"boot"`
	Addr string `json:"addr"`
}

// Processes holds the latest known process of each node.
//
// Raft counts one vote for each node, so two processes of one node must never both be counted. A machine that was cut
// off, replaced and then reconnected would otherwise form a majority with one peer while its replacement forms one with
// another (journal 700). So a node reads nothing from a process once it knows of a later one. A later process votes only
// after package rejoin has had answers from enough peers that every majority includes one of them, and each of those
// has learned of that process by answering it.
//
// A peer must not forget this when it restarts. So it answers a process only once its disk has that process (journal
// 875). In case that disk is old or empty, it is also sent the Processes of every node that connects to it, before
// anything else. So it has them from the very peers whose answers let it vote again.
type Processes map[NodeID]Process

// Note records a process unless a later one of its node is known. It reports whether that changed anything.
func (ps Processes) Note(node NodeID, p Process) bool {
	if ps.Superseded(node, p.Boot) || ps[node] == p {
		return false
	}
	ps[node] = p
	return true
}

// Superseded reports whether a later process of the node is known.
func (ps Processes) Superseded(node NodeID, boot Boot) bool { return boot < ps[node].Boot }

// Process returns the process that the map records for the node.
func (n Node) Process() Process { return Process{Boot: n.Boot, Addr: n.Addr} }
