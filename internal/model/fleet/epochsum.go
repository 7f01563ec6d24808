package fleet

// An EpochSum says how many epochs a map knows of, and in which era. It is how a stream
// finds out that its home has spans which its own map lacks: before a span opens, all
// the ranges that it will share a stream with are given the home's EpochSum, and they
// repeat it in every answer. Later ones are greater.
type EpochSum uint64

// EpochSum sums the spans' epochs. A move, a failover, a split and a new table each
// raise that, and within an era nothing lowers it.
func (m *Map) EpochSum() EpochSum {
	var sum Revision
	for _, s := range m.orEmpty().Spans {
		sum += Revision(s.Epoch)
	}
	for _, drop := range m.orEmpty().Drops {
		sum += Revision(drop.Epochs)
	}
	return EpochSum(sum.In(m.orEmpty().Era))
}

// Knows reports whether the map has all the epochs that a cell had counted. A
// directory that has since been restarted may have forgotten some, or overruled them.
func (m *Map) Knows(c EpochSum, of string) bool {
	own, theirs := Revision(m.EpochSum()), Revision(c)
	return own.Count() >= theirs.Count() || own.Era() > theirs.Era() && m.Hears(of)
}
