package localfleet

import "cmp"

// Adopt returns the fleet in a folder that was copied from elsewhere, perhaps from another machine. Every node gets a
// free port and has no process. Nothing is started, so faults can be set first. Of the Spec, it takes Binary and Tethered.
func Adopt(dir string, spec Spec) (*Fleet, error) {
	f, err := Open(dir)
	if err != nil {
		return nil, err
	}
	f.tethered = spec.Tethered
	return f, f.update(func(s *state) error {
		s.Up, s.Binary, s.Kernel = false, cmp.Or(spec.Binary, s.Binary), kernelState{}
		for i := range s.Nodes {
			node := &s.Nodes[i]
			node.Addr, node.Process, node.Throttler = "", Process{}, Process{}
		}
		if err := f.assignPorts(s); err != nil {
			return err
		}
		return f.liftAll(s)
	})
}
