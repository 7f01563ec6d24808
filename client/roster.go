package client

// A roster finds pending requests by serial. It is a ring indexed by a serial's
// low bits, which is several times cheaper than a map: requests that are
// answered together were started together, and sit side by side.
type roster struct {
	ring []*request // A power of two long, and at most half full.
	len  int
	last uint64 // The highest serial so far.
}

func (r *roster) slot(serial uint64) **request { return &r.ring[serial&uint64(len(r.ring)-1)] }

// add gives req the next serial whose slot is free.
func (r *roster) add(req *request) {
	if r.len++; 2*r.len > len(r.ring) {
		r.grow()
	}
	for r.last++; *r.slot(r.last) != nil; {
		r.last++
	}
	req.serial, *r.slot(r.last) = r.last, req
}

func (r *roster) grow() {
	old := *r
	r.ring = make([]*request, max(64, 2*len(old.ring)))
	for req := range old.all {
		*r.slot(req.serial) = req
	}
}

// find returns nil if the request has ended.
func (r *roster) find(serial uint64) *request {
	if r.len == 0 {
		return nil
	}
	if req := *r.slot(serial); req != nil && req.serial == serial {
		return req
	}
	return nil
}

func (r *roster) remove(req *request) {
	*r.slot(req.serial) = nil
	r.len--
}

func (r *roster) all(yield func(*request) bool) {
	for _, req := range r.ring {
		if req != nil && !yield(req) {
			return
		}
	}
}
