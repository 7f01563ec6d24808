package cell

// TermsPerTrust is how far `cellstone node trust` raises a range's Raft term. It is more elections than a range holds in
// years of ordinary faults, so all that is written afterwards outranks the writes that the operator gave up.
const TermsPerTrust = 1 << 20

// A TrustCount says how often an operator had given up some of a range's writes when an entry was written.
//
// A node that was given up may return with generations that the range never had. Their numbers are higher than the
// range's own, so they would pass for news, and could drop the replicas that hold every write since. But within one
// history, terms and generations only rise together. So a later generation with a lower TrustCount is from a history
// that was given up. See journal/910.
type TrustCount uint32

// TrustCountOf returns the count for the entries of a Raft term.
func TrustCountOf(term uint64) TrustCount { return TrustCount(term / TermsPerTrust) }
