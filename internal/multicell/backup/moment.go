package backup

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A Moment is what some tables held at one time, as a chain of backups shows it. Close it afterwards.
type Moment struct {
	// Manifest is that of the first backup at or after the time, with the Date and the totals of the moment.
	*Manifest

	chain   chain
	final   int        // That backup's place in the chain.
	through kv.Version // The moment has the changes up to this.
	overlay *overlay   // Nil if no change is needed.
	sources []source

	// laterNotices counts those of dropped changes in the backups after the final one. More may come, and change the moment.
	laterNotices int
}

// A source gives some of a moment's rows, in the order of a file.
type source struct {
	File
	read func(ctx context.Context, take func(block) error) error
}

// OpenMoment verifies all that the moment o.At rests on. It fails unless the backups show that moment whole.
func OpenMoment(ctx context.Context, store Store, o Options) (*Moment, error) {
	c, err := loadChain(ctx, store)
	if err != nil {
		return nil, err
	}
	m, err := c.momentOf(o)
	if err != nil {
		return nil, err
	}
	if err := c[:m.final+1].checkRestorable(ctx, m.Tables); err != nil {
		return nil, err
	}
	for _, table := range slices.Sorted(maps.Keys(storedTables(m.Tables))) {
		if err = m.add(ctx, table); err != nil {
			break
		}
	}
	if err == nil {
		err = m.count(ctx, o)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close frees the moment's temporary files.
func (m *Moment) Close() {
	if m.overlay != nil {
		_ = m.overlay.close() // Nothing in them is needed.
		m.overlay = nil
	}
}

func (m *Moment) isACut() bool { return m.through == m.Cut }

func errNotCovered(format string, args ...any) *adminapi.Error {
	return adminapi.Errorf(adminapi.Invalid, CodeNotCovered, format, args...)
}

// timeText is how errors show a time. A user can give it back to --at.
func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// momentOf finds the backup that ends the moment's history, and the tables that are wanted.
func (c chain) momentOf(o Options) (*Moment, error) {
	m := &Moment{chain: c, final: len(c) - 1}
	if !o.At.IsZero() {
		m.final = slices.IndexFunc(c, func(link *Manifest) bool { return !link.Time().Before(o.At) })
	}
	if m.final < 0 || !o.At.IsZero() && o.At.Before(c[0].Time()) {
		return nil, errNotCovered("the backups reach from %s to %s, and not to %s", timeText(c[0].Time()), timeText(c[len(c)-1].Time()), timeText(o.At))
	}
	m.Manifest = new(*c[m.final])
	m.through = m.Cut
	if o.At.IsZero() || o.At.Equal(m.Time()) {
		return m, m.narrow(o)
	}
	before, after := new(*c[m.final-1]), m.Manifest
	lacking, lackingLater := before.narrow(o), after.narrow(o)
	if lacking != nil && lackingLater != nil {
		return nil, lacking
	}
	why := "it was created or dropped between them"
	if lacking == nil && lackingLater == nil {
		why = whyNotBetween(before, after)
	}
	if why != "" {
		return nil, errNotCovered("%s lies between the backups of %s and %s, and %s", timeText(o.At), timeText(before.Time()), timeText(after.Time()), why).
			Advise("Give --at one of those two times, or restore less with --table or --inventory.")
	}
	// A write takes several versions only within one grain.
	m.through = kv.TimestampOf(o.At.Truncate(changefeed.Grain))
	m.Date = m.through
	return m, nil
}

// whyNotBetween returns "" if two backups in a row show their tables at every time between them.
func whyNotBetween(before, after *Manifest) string {
	if before.Date != 0 || after.Date != 0 || before.Skewed || after.Skewed {
		return "the fleet's clocks had jumped ahead or drifted apart, so its versions do not tell the time"
	}
	for _, spec := range slices.Concat(before.Tables, after.Tables) {
		i, j := indexOf(before.Tables, spec.Name), indexOf(after.Tables, spec.Name)
		if i < 0 || j < 0 || before.Tables[i].Drops != after.Tables[j].Drops || before.Tables[i].Group != after.Tables[j].Group {
			return fmt.Sprintf("table %s was created or dropped between them", spec.Name)
		}
		if !after.continues(spec.StoredIn()) {
			return fmt.Sprintf("table %s had no feed then, or its feed had a gap", spec.Name)
		}
	}
	return ""
}

// history returns the backups that go on from one copy of a table's rows, and the place of the final one among those.
func (m *Moment) history(table string) (links chain, final int, _ error) {
	end := m.final + 1
	first, err := m.chain[:end].lastCopyOf(table)
	if err != nil {
		return nil, 0, err
	}
	for end < len(m.chain) && m.chain[end].continues(table) {
		end++
	}
	undoer, holds := m.chain[m.final:].doubter(table), "may hold"
	confirms := func(link *Manifest) bool { return link.confirms(table, 0, math.MaxUint64) }
	if end < len(m.chain) && slices.Contains(m.chain[end].Undone, table) && !slices.ContainsFunc(m.chain[first:end], confirms) {
		undoer, holds = m.chain[end], "holds"
	}
	if undoer != nil {
		return nil, 0, errNotCovered("the copy of table %s from %s %s writes that a failover then dropped", table, timeText(m.chain[first].Time()), holds).
			Advise("Restore an earlier time, or one from %s on. To have those writes all the same, move %s, the later backups and the file %q away.",
				timeText(undoer.Time()), undoer.store, latestFile)
	}
	return m.chain[first:end], m.final - first, nil
}

// add works out one stored table.
func (m *Moment) add(ctx context.Context, table string) error {
	links, final, err := m.history(table)
	if err != nil {
		return err
	}
	notices, later := links.notices(table), len(links[final+1:].notices(table)) // A failover shows only in the backup after it.
	exact := final == 0 || m.isACut() && later == 0
	if final > 0 {
		m.laterNotices += later
	}
	for i, link := range links[:final+1] {
		isLost := func(c *changefeed.Change) bool {
			return slices.ContainsFunc(notices, func(n lossNotice) bool {
				return n.covers(keyspace.PositionOf(c.Key), c) && (n.link <= final || !links[i:n.link].confirms(table, c))
			})
		}
		for _, file := range link.changeFiles(table) {
			if file.Dropped != nil {
				notices = notices[1:]
			} else if err := m.applyFile(ctx, link, table, file, isLost); err != nil {
				return err
			}
		}
		for _, file := range link.Files {
			if file.Table == table {
				m.addFile(link, file, i == final, exact)
			}
		}
	}
	return nil
}

func (m *Moment) applyFile(ctx context.Context, link *Manifest, table string, file ChangeFile, isLost func(*changefeed.Change) bool) error {
	changes, err := file.read(ctx, link.store)
	changes = slices.DeleteFunc(changes, func(c changefeed.Change) bool { return c.Version > m.through || isLost(&c) })
	if err == nil && len(changes) > 0 && m.overlay == nil {
		m.overlay, err = newOverlay(vfs.Default)
	}
	if err != nil || len(changes) == 0 {
		return err
	}
	return m.overlay.apply(ctx, table, changes)
}

// addFile adds the sources for one file of rows and own IDs.
//
// Only the final backup's IDs count. Unless they are exact, some are of writes that the moment lacks, so a retry of any is
// answered as unknown. None is ever applied twice.
func (m *Moment) addFile(link *Manifest, file File, final, exact bool) {
	hasKeys := !link.continues(file.Table)
	m.sources = append(m.sources, source{file, func(ctx context.Context, take func(block) error) error {
		return file.read(ctx, link.store, func(b block) (err error) {
			keys, ids := b.rows[:b.keys()], b.rows[b.keys():] // IDs follow keys.
			if !final {
				ids = nil
			}
			for i := 0; i < len(ids) && !exact; i++ {
				ids[i] = ids[i].WithOwnIDLapsed()
			}
			if m.overlay != nil && len(keys) > 0 {
				if keys, err = m.overlay.unchanged(file.Table, keys); err != nil {
					return err
				}
			}
			b.rows = append(keys, ids...)
			return take(b)
		})
	}})
	if hasKeys {
		m.sources = append(m.sources, source{File{Table: file.Table}, func(_ context.Context, take func(block) error) error {
			if m.overlay == nil {
				return nil
			}
			return m.overlay.read(&file, take)
		}})
	}
}

// count reads every source once, which verifies the files, and puts the totals in the manifest.
func (m *Moment) count(ctx context.Context, o Options) error {
	if m.overlay == nil {
		m.sources = slices.DeleteFunc(m.sources, func(s source) bool { return s.Name == "" })
	}
	wanted := map[string]bool{}
	for _, spec := range m.Tables {
		wanted[spec.Name] = true
	}
	err := verifySources(ctx, m.sources, func(storedTable string, b block) (keys int) {
		for _, row := range b.rows[:b.keys()] { // Those of a group can be another table's.
			if table, _ := sharedtable.Unwrap(storedTable, row.Key); wanted[table] {
				keys++
			}
		}
		return keys
	}, o)
	m.Files, m.Feeds = nil, nil
	for _, s := range m.sources {
		m.Files = append(m.Files, s.File)
	}
	return err
}

// ReadRows passes each of a table's rows to take.
func (m *Moment) ReadRows(ctx context.Context, table string, take func(eval.Keyed)) error {
	for _, s := range m.sources {
		if i := indexOf(m.Tables, table); i >= 0 && s.Table == m.Tables[i].StoredIn() {
			if err := s.read(ctx, rowsOf(s.Table, table, take)); err != nil {
				return err
			}
		}
	}
	return nil
}
