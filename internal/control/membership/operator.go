package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// Status describes this node's cell, even when it has no quorum.
func (m *Member) Status(ctx context.Context) (status adminapi.Status, _ error) {
	if m.Map() == nil {
		return status, m.errNotJoined()
	}
	err := m.askController(ctx, m.patienceForEveryRange(), "status", nil, &status)
	if err == nil {
		return status, nil
	}
	if ctx.Err() != nil {
		return status, err // No node could be asked, so a guess would show them all as silent.
	}
	isBusy := make(chan bool, 1)
	go func() { isBusy <- kindOf(err) == adminapi.Unknown && m.controllerHasMajority(ctx) }()
	guess := m.guess(ctx)
	if <-isBusy {
		return guess.BusyStatus(time.Now()), nil
	}
	return guess.Status(time.Now(), false), nil
}

// controllerHasMajority gives the controller longer than it had for the status, since a node that is short of CPU is slow to
// answer anything. It asks again only if the nodes still name a controller.
func (m *Member) controllerHasMajority(ctx context.Context) bool {
	return m.askController(ctx, patience{attempt: guessTimeout, search: briefly.search}, "majority", nil, nil) == nil
}

func (m *Member) ranges(ctx context.Context, _ none) (ranges []adminapi.RangeStatus, _ error) {
	if m.askController(ctx, m.patienceForEveryRange(), "ranges", nil, &ranges) != nil {
		ranges = m.guess(ctx).Ranges(time.Now())
	}
	return ranges, nil
}

// patienceForEveryRange is for a question whose cost can grow with the map. To give up on the controller costs far more.
func (m *Member) patienceForEveryRange() patience {
	const perRange = 20 * time.Microsecond
	return patience{attempt: briefly.attempt + time.Duration(len(m.Map().Ranges))*perRange, search: briefly.search}
}

const guessTimeout = 3 * greetTimeout

// guess does without a controller, by asking the nodes themselves. Those that do
// not answer in time are shown as suspect. Callers at the same time share the answers.
func (m *Member) guess(ctx context.Context) *controller.Core {
	var reports []controller.Report
	if ctx.Err() == nil {
		shared, _, _ := m.guessing.Do("", func() (any, error) { return m.askEveryNode(context.WithoutCancel(ctx)), nil })
		reports = shared.([]controller.Report)
	}
	core := controller.Guess(time.Now(), m.Map(), m.cfg.Policy, reports)
	cellTime, _ := m.plane.CellTime()
	core.SetCellTime(time.Now(), cellTime)
	return core
}

func (m *Member) askEveryNode(ctx context.Context) []controller.Report {
	ctx, cancel := context.WithTimeout(ctx, guessTimeout)
	defer cancel()
	current := m.Map()
	addrs := []string{m.cfg.Addr}
	for _, n := range current.Nodes {
		addrs = append(addrs, n.Addr)
	}
	return slices.Collect(gather(ctx, addrs, func(ctx context.Context, addr string) (r controller.Report, err error) {
		err = m.peers.call(ctx, greetTimeout, addr, inCell(current.CellID, "abridged-report"), nil, &r)
		return r, err
	}))
}

// tables answers from the cached map if the metadata range cannot confirm it.
func (m *Member) tables(ctx context.Context, _ none) ([]adminapi.TableSpec, error) {
	current, err := m.Refresh(ctx)
	if err != nil {
		current = m.Map()
	}
	return specsOf(current), nil
}

func specsOf(current *cell.Map) []adminapi.TableSpec {
	tables := []adminapi.TableSpec{}
	oldestFirst := func(a, b cell.Table) int { return cmp.Compare(a.Changed, b.Changed) }
	for _, t := range slices.SortedStableFunc(slices.Values(current.Tables), oldestFirst) {
		if !t.Copy {
			tables = append(tables, adminapi.SpecOfCellTable(t))
		}
	}
	return tables
}

// createTable returns once the table serves.
func (m *Member) createTable(ctx context.Context, spec adminapi.TableSpec) (none, error) {
	if err := spec.CheckForLoneCell(m.cfg.Cell); err != nil {
		return nil, err
	}
	if spec.PerCell {
		return m.createPerCellTable(ctx, spec)
	}
	return m.provideTable(ctx, "create-table", spec)
}

// provideTable has a method of the controller make a table, and waits until that serves.
func (m *Member) provideTable(ctx context.Context, method string, spec adminapi.TableSpec) (none, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := m.askForChange(ctx, method, spec, adminapi.CodeNotReady); err != nil {
		return nil, err
	}
	for m.askController(ctx, patiently, "await-table", spec.Name, nil) != nil {
		if ctx.Err() != nil {
			return nil, adminapi.Errorf(adminapi.Unknown, "not_started", "table %s exists, but does not serve yet; `cellstone status` says what it waits for", spec.Name)
		}
	}
	return nil, nil
}

func (m *Member) remove(ctx context.Context, req adminapi.RemoveRequest) (none, error) {
	_, wasMember := m.Map().NodeNamed(req.Node)
	if m.cfg.CheckRemoval != nil {
		if err := m.cfg.CheckRemoval(ctx, req.Node); err != nil {
			return nil, err
		}
	}
	err := m.askForChange(ctx, "remove", req)
	removedUnanswered := wasMember && hasCode(err, "unknown_node") && kindOf(err) == adminapi.Unknown
	if err != nil && !removedUnanswered {
		return nil, err
	}
	if _, err := m.Refresh(ctx); err == nil && m.cfg.Removed != nil {
		m.cfg.Removed(ctx)
	}
	return nil, nil
}

func hasCode(err error, code string) bool {
	var failure *adminapi.Error
	return errors.As(err, &failure) && failure.Code == code
}

// waits lists what trust would end.
func (m *Member) waits(ctx context.Context, req adminapi.TrustRequest) ([]adminapi.Problem, error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return nil, err
	}
	statusReport, err := m.statusPoller.statusReport(ctx)
	if err != nil {
		return nil, err
	}
	return controller.WaitsOf(m.Map(), m.self, statusReport), nil
}

func (m *Member) checkAddressee(node, cellID string) error {
	if node != "" && node != m.cfg.Name || cellID != "" && cellID != m.Map().CellID {
		return adminapi.Errorf(adminapi.Refused, wire.RejectWrongNode,
			"%s of cell %s answers at the address of %s; nothing was changed", m.cfg.Name, m.cfg.Cell, node)
	}
	return nil
}

func (m *Member) trust(_ context.Context, req adminapi.TrustRequest) (none, error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return nil, err
	}
	m.log.Warn("an operator has told this node to trust its disk", "adopt", req.Adopt)
	var adopt []cell.RangeID
	for _, id := range req.Adopt {
		adopt = append(adopt, cell.RangeID(id))
	}
	m.plane.Trust(adopt)
	return nil, nil
}

func (m *Member) vouchForDisk(ctx context.Context, req adminapi.TrustRequest) (none, error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return nil, err
	}
	taken, err := m.plane.VouchForDisk(ctx)
	if err != nil {
		return nil, err
	}
	if !taken {
		return nil, adminapi.Errorf(adminapi.Refused, "disk_not_intact", "the disk of %s was emptied or damaged, and may lack acknowledged writes, "+
			"so it takes no vouch; bring back the nodes that it waits for, or see `cellstone node trust %[1]s --dry-run`", m.cfg.Name)
	}
	m.log.Info("an operator has vouched that this node's disk was not restored")
	return nil, nil
}

func (m *Member) usage(context.Context, none) (adminapi.Usage, error) {
	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil {
		return adminapi.Usage{}, err
	}
	cpu := time.Duration(used.Utime.Nano() + used.Stime.Nano())
	usage := adminapi.Usage{Node: m.cfg.Name, PID: os.Getpid(), CPUSeconds: cpu.Seconds(), RSSBytes: residentBytes()}
	if m.cfg.Stolen != nil {
		usage.StolenSeconds = m.cfg.Stolen().Seconds()
	}
	return usage, nil
}

// residentBytes returns zero where there is no /proc.
func residentBytes() uint64 {
	var size, resident uint64
	statm, _ := os.ReadFile("/proc/self/statm")
	fmt.Sscan(string(statm), &size, &resident)
	return resident * uint64(os.Getpagesize())
}
