package sim

import "time"

// changesOfMachines returns the steps in which a hasty operator brings in new machines, or restores the directory.
func (o *hastyOperator) changesOfMachines() []func(*site) {
	backups := []backup{o.directory.backUp()}
	snapshotDirectory := func(*site) {
		o.step("snapshot the directory")
		backups = append(backups, o.directory.backUp())
	}
	restoreDirectory := func(*site) { o.restoreDirectory(pick(o.dice, backups...)) }
	return []func(*site){o.emptyDisk, o.emptyDisk, o.startCell, snapshotDirectory, restoreDirectory, restoreDirectory}
}

// emptyDisk gives one node of a cell a new disk.
func (o *hastyOperator) emptyDisk(s *site) {
	if len(s.those((*machine).up)) < len(s.machines) || !s.sound() {
		return
	}
	m := pick(o.dice, s.machines...)
	o.step("give %v an empty disk", m)
	m.wipe()
	m.start()
}

func (o *hastyOperator) startCell(*site) {
	if len(o.cells) < 4 {
		o.step("start %s", o.addCell().name)
	}
}

// restoreDirectory lets the directory reach every cell before and after. Otherwise the only cells that know of a decision
// could be restored with it, which is outside the assumptions.
func (o *hastyOperator) restoreDirectory(to backup) {
	o.mend(nil)
	o.wait(10 * time.Second)
	o.step("restore the directory")
	o.directory.restore(to)
	o.directory.calm()
	o.wait(10 * time.Second)
}
