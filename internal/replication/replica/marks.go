package replica

import pb "go.etcd.io/raft/v3/raftpb"

// A mark is one bit in the context of an append or a vote, to which Raft gives no meaning. The context is one byte, or empty.
type mark byte

// The values are part of the wire format.
const (
	markNeeded    mark = 1 << iota // See Needed.
	markFarBehind                  // See FarBehind.
	markWarm                       // The sender is warm.
)

func marksOf(m *pb.Message) mark {
	if len(m.GetContext()) == 0 {
		return 0
	}
	return mark(m.Context[0])
}

func (k mark) isOn(m *pb.Message) bool { return marksOf(m)&k != 0 }

func (k mark) putOn(m *pb.Message) {
	marks := marksOf(m) | k
	m.Context = contexts[marks : marks+1 : marks+1]
}

// contexts has every set of marks, so that no append allocates one.
var contexts = [...]byte{0, 1, 2, 3, 4, 5, 6, 7}
