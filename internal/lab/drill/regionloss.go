package drill

var regionLoss = Drill{
	Name: "region-loss", Summary: "Lose a region and one machine more; the rest must serve, and a failover must work",
	Defaults: manyCells(Options{}), hurried: true,
	Scenes: []Scene{
		{Name: "directory-restarts", play: losingARegion(func(s *stage, _ string) {
			leader := s.directoryLeader()
			s.kill(leader)
			s.restart(leader)
		})},
		{Name: "directory-dies", play: losingARegion(func(s *stage, _ string) { s.kill(s.directoryLeader()) })},
		{Name: "cell-leader-dies", play: losingARegion(func(s *stage, survivor string) {
			s.kill(s.cellLeaderAmong(survivor))
		})},
	},
}

// losingARegion returns a scenario that kills every node of a region, the directory's among them,
// and then strikes one more machine. Strike is given one of the cells outside that region.
func losingARegion(strike func(s *stage, survivor string)) func(*stage) {
	return func(s *stage) {
		region := s.regionOf(s.anyHome())
		var lost, survivors []string
		for _, name := range s.cells() {
			if s.regionOf(name) == region {
				lost = append(lost, name)
			} else {
				survivors = append(survivors, name)
			}
		}
		s.kill(s.nodesOf(region)...)
		s.expectDirectoryOutside(region)
		strike(s, pick(s.dice, survivors))

		// By now, only the directory can have renewed the spans whose standbys were in the region.
		s.hold(pastEveryLease)
		s.expectKeysOf(survivors...)
		for _, name := range lost {
			s.failOver(name)
		}
		s.expectKeysOf(s.cells()...)
		for _, name := range lost {
			s.bringBack(name)
		}
	}
}

// expectDirectoryOutside waits until the directory has a leader that is not in a region.
func (s *stage) expectDirectoryOutside(region string) {
	s.cellLeaderAmong(without(s.nodesOf(directory), s.nodesOf(region)...)...)
}
