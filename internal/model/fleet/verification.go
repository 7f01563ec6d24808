package fleet

// A Verification is a receiver's evidence that a copy or a Keeper's log has not gone back to older disks. The zero one is none.
//
// No failover waits for a keeper to store its fence. One that learns of it, if only from RetiredCopy.Fence, is sealed like a
// standby, so that a power cut afterwards does not close the new home.
type Verification struct {
	// Verified is false from a cold start until the copy has been compared with its home, and while the receiver has yet to
	// look at the ranges of a new member.
	Verified bool `json:"verified,omitempty"`

	// SealedIn is a revision that fenced the span. The copy was Verified then, and confirms nothing while that stands.
	SealedIn Revision `json:"sealed_in,omitempty"`
}

// MayHaveGoneBack reports whether a standby or a keeper may lack anything that it has confirmed to its home, such as an accepted job or
// a write that waited for it. Whatever counts on it to have those must ask this. The revision is the last of the span's
// epoch that the caller knows of. See journal/6030-a-standby-that-may-have-gone-back.md.
func (v Verification) MayHaveGoneBack(last Revision) bool {
	return !v.Verified && (v.SealedIn == 0 || v.SealedIn != last)
}
