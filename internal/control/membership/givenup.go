package membership

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A node must stop if its folder is from a history that the cell has lost. It learns so from the controller, from a map that
// lacks it, or from a trust that its own controller missed. It then saves checkpoints of all that it holds, and only after
// that tells the operator to empty the folder. If it is started again before, it finishes the save. See journal/bugs/5083.

// errLostHistory ends a node that would send clients and peers to replicas that the cell never had. See cell.TrustEpoch.
var errLostHistory = fmt.Errorf("%w: the cell has gone on without it", ErrMisconfigured)

// givenUpFile is in the folder of a node whose replica of the metadata range is from a history that was given up.
const givenUpFile = "given-up.json"

// givenUp is the content of givenUpFile. It is also the reason for which such a node ends.
type givenUp struct {
	rivalry
	Saved bool `json:"saved,omitempty"` // Every replica has a checkpoint.
}

func (g givenUp) Unwrap() error { return errLostHistory }

func (g givenUp) Error() string {
	return fmt.Sprintf("%v: its folder is from a history that `cellstone node trust` gave up "+
		"(if you restored it on purpose, see the runbook on restored disks)", errLostHistory)
}

// markGivenUp keeps this folder from ever taking part again, and returns the error that says so.
func (m *Member) markGivenUp(mark givenUp) error {
	if err := m.folder.write(givenUpFile, mark); err != nil {
		m.log.Warn("cannot note in the data folder that it was given up", "error", err)
	}
	return mark
}

// givenUpMark returns the mark of an earlier process, or nil.
func (f folder) givenUpMark() (*givenUp, error) {
	_, err := f.fs.Stat(f.fs.PathJoin(f.dir, givenUpFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var mark givenUp
	if f.read(givenUpFile, &mark) != nil {
		mark = givenUp{} // A damaged mark still counts.
	}
	return &mark, err
}

// replacedAfterTrust is the error of a folder that another has replaced, in a cell that may have given up its writes.
type replacedAfterTrust struct{ error }

func (r replacedAfterTrust) Unwrap() []error { return []error{r.error, errLostHistory} }

// errReplacedAt ends a process whose node has a later folder. That was filled from peers, which had all that this one has
// unless there has been a trust. So the process saves nothing if a member says that there has been none.
func (m *Member) errReplacedAt(ctx context.Context, found *cell.Map, addr string) error {
	own, _ := found.NodeNamed(m.cfg.Name)
	answered, trusted := false, found.LatestTrustEpoch() > 0
	for answer := range m.askPeersAbout(ctx, found, own.ID) {
		answered, trusted = answered || answer.Running, trusted || answer.Trusted
	}
	if answered && !trusted {
		return fmt.Errorf("%w, at %s; to make this machine %s again, stop that one and empty %s", ErrReplaced, addr, m.cfg.Name, m.cfg.Dir)
	}
	return replacedAfterTrust{fmt.Errorf("%w, at %s, and this machine can be %s again only once that one has stopped", ErrReplaced, addr, m.cfg.Name)}
}

// startOnlyToSave is for a process that learns that it must stop before its plane has started.
func (m *Member) startOnlyToSave(ctx context.Context, verdict error) error {
	m.plane.Withdraw()
	if err := m.plane.Start(m.identity.Node, &cell.Map{CellID: m.identity.CellID}, false); err != nil {
		return err
	}
	return m.saveIfGivenUp(ctx, verdict)
}

// saveIfGivenUp takes the error with which the node ends, and returns the one to report.
func (m *Member) saveIfGivenUp(ctx context.Context, verdict error) error {
	if !errors.Is(verdict, errLostHistory) {
		return verdict
	}
	m.log.Warn("this node must stop, and first saves a checkpoint of each replica", "reason", verdict)
	if err := m.plane.SaveAndStop(ctx); err != nil {
		return fmt.Errorf("%w. It may have the only copy of some writes, and %v. Do not empty %s: free some space, "+
			"and start the node again to save them", verdict, err, m.cfg.Dir)
	}
	if mark, ok := errors.AsType[givenUp](verdict); ok {
		mark.Saved = true
		verdict = m.markGivenUp(mark)
	}
	return m.adviseEmptying(verdict)
}

func (m *Member) adviseEmptying(verdict error) error {
	return fmt.Errorf("%w. Its writes are saved for `cellstone node salvage`, so empty %s, all but `checkpoints`, "+
		"and start the node again", verdict, m.cfg.Dir)
}
