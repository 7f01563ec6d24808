package fleet

// NextHome returns the copy that a failover would promote, or the zero Copy. It is the standby, or else the Fallback.
func (s Span) NextHome() Copy {
	if s.Standby != nil {
		return s.Standby.Copy
	}
	for _, r := range s.RetiredCopies {
		if r.Fallback {
			return r.Copy
		}
	}
	return Copy{}
}
