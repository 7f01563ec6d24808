package placement

import "github.com/cellstone/cellstone/internal/model/cell"

// A dead node is rebuilt from the nodes that share its ranges, so the time that takes depends on the most that it shares
// with any one of them. Splits stay in their copyset, and would leave a full node with two sources. So two nodes that share
// more than Policy.SplitSize trade a replica with a third, and a node's peers grow with its bytes. See journal/3351.
//
// Bytes only decide which ranges look for a trade. Whether one helps is judged by weights, because estimates of bytes
// wander, and would keep a small cell trading for ever.

const (
	// enoughCopysets bounds the peers that a node is given, however small its ranges are. Each copyset has its own rounds
	// of messages, and is one more set of nodes whose loss would lose data.
	enoughCopysets = 8

	// maxPartnersTried bounds the work of one plan in a cell where few trades are possible.
	maxPartnersTried = 1 << 14
)

// A pair is two nodes, the lower first.
type pair [2]cell.NodeID

func pairOf(a, b cell.NodeID) pair { return pair{min(a, b), max(a, b)} }

// sharing has the bytes, or the weight, that each pair of nodes both hold.
type sharing map[pair]int

func (s sharing) add(voters []cell.NodeID, amount int) {
	for i, id := range voters {
		for _, other := range voters[:i] {
			s[pairOf(id, other)] += amount
		}
	}
}

// move counts an amount as if it were on other voters.
func (s sharing) move(from, to []cell.NodeID, amount int) {
	s.add(from, -amount)
	s.add(to, amount)
}

// among returns the most that any two of some nodes share, and the sum of the squares of what each two do.
func (s sharing) among(nodes []cell.NodeID) (most int, squares float64) {
	for i, id := range nodes {
		for _, other := range nodes[:i] {
			amount := s[pairOf(id, other)]
			most, squares = max(most, amount), squares+float64(amount)*float64(amount)
		}
	}
	return most, squares
}

// sharingOf counts the moves that have been ordered as done.
func (r *round) sharingOf(ranges []Range, amount func(*Range) int) sharing {
	s := sharing{}
	for i := range ranges {
		if m, moving := r.moves[ranges[i].ID]; moving {
			s.add(m.to, amount(&ranges[i]))
		} else {
			s.add(ranges[i].voters(), amount(&ranges[i]))
		}
	}
	return s
}

// isCrowded reports whether two of a range's voters shared too many bytes when this was first asked in the round.
func (r *round) isCrowded(rng *Range) bool {
	if r.sharedBytes == nil {
		r.sharedBytes, r.shareLimit = r.sharingOf(r.Ranges, func(rng *Range) int { return int(rng.Bytes) }), r.policy.SplitSize
		for _, bytes := range r.bytes {
			r.shareLimit = max(r.shareLimit, bytes/(enoughCopysets-1))
		}
	}
	most, _ := r.sharedBytes.among(rng.voters())
	return uint64(most) > r.shareLimit
}

// scatter starts trades that give the nodes of a table more peers, where they share too much.
func (r *round) scatter(table []Range) {
	limit, tried := max(2, r.balanceLimit()), 0
	if !r.policy.followsLoad() || !r.mayBalance() || r.running+2 > min(limit, r.budget) {
		return
	}
	var weights sharing
	for i := range table {
		rng := &table[i]
		if rng.Bytes < min(r.policy.SplitSize, SmallRange)/4 || !r.isCrowded(rng) || !r.mayTrade(rng) {
			continue
		}
		if weights == nil {
			weights = r.sharingOf(table, func(rng *Range) int { return r.weight(rng.Bounds) })
		}
		for j := 1; j < len(table); j++ {
			if tried++; tried > maxPartnersTried || r.running+2 > limit {
				return
			}
			if partner := &table[(i+j)%len(table)]; r.mayTrade(partner) && r.trade(rng, partner, weights) {
				break
			}
		}
	}
}

// mayTrade leaves out a range whose size is not known yet, or is about to change.
func (r *round) mayTrade(rng *Range) bool {
	return rng.Age >= r.policy.SteadyAfter && r.movable(rng) && !r.isTooLarge(rng)
}

// trade has two ranges of like size exchange one node each, and reports whether it did. Each trade clearly lowers the sum
// of the squares of the shared weights, so trading ends.
func (r *round) trade(a, b *Range, weights sharing) bool {
	if a.Bytes > 3*b.Bytes || b.Bytes > 3*a.Bytes {
		return false
	}
	votersOfA, votersOfB := a.voters(), b.voters()
	weightOfA, weightOfB := r.weight(a.Bounds), r.weight(b.Bounds)
	all := append(without(votersOfA, votersOfB...), votersOfB...)
	most, before := weights.among(all)
	for _, x := range without(votersOfA, votersOfB...) {
		for _, y := range without(votersOfB, votersOfA...) {
			toA, toB := append(without(votersOfA, x), y), append(without(votersOfB, y), x)
			if !r.spread(toA) || !r.spread(toB) || !r.staysEven(a, b, x, y) || !r.takes(y, a) || !r.takes(x, b) {
				continue
			}
			weights.move(votersOfA, toA, weightOfA)
			weights.move(votersOfB, toB, weightOfB)
			if _, after := weights.among(all); after < before-0.9*float64(weightOfA)*float64(most) {
				r.startMove(a, toA)
				r.startMove(b, toB)
				return true
			}
			weights.move(toA, votersOfA, weightOfA)
			weights.move(toB, votersOfB, weightOfB)
		}
	}
	return false
}

// staysEven reports whether x can give a to y and take b from it, without giving balance a reason to move either.
func (r *round) staysEven(a, b *Range, x, y cell.NodeID) bool {
	gap := r.gap(a.table(), x, y)
	after := gap + 2*(r.weight(b.Bounds)-r.weight(a.Bounds))
	return max(after, -after) <= max(gap, -gap)+weightNoise
}

func (r *round) takes(id cell.NodeID, rng *Range) bool {
	n := r.node(id)
	return r.receivesUnhurried(n) && r.hasRoom(n, rng)
}
