package job

import (
	"cmp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // For machines that have no time zones of their own.
	"unicode"

	"github.com/robfig/cron/v3"
)

// A Schedule has a batch job run again and again.
type Schedule struct {
	Cron    string  `json:"cron"`
	Zone    string  `json:"zone,omitempty"`    // By default, UTC.
	Overlap Overlap `json:"overlap,omitempty"` // By default, Skip.
}

// An Overlap says what becomes of a run that is due while the last has not ended.
type Overlap string

const (
	Skip Overlap = "skip"
	Wait Overlap = "wait" // It starts when that has ended, unless a later one is due by then.
)

// A Timetable gives the times of a valid Schedule.
type Timetable struct {
	cron cron.Schedule
	zone *time.Location
}

// Timetable returns a *FieldError if the schedule is not valid.
func (s Schedule) Timetable() (t Timetable, err error) {
	// A machine has other files beside its zones, such as localtime, which the next machine may read otherwise.
	ownToMachine := s.Zone == "Local" || s.Zone != "" && !unicode.IsUpper(rune(s.Zone[0]))
	if t.zone, err = time.LoadLocation(s.Zone); err != nil || ownToMachine {
		return t, require(false, "schedule.zone", "%.80q is no time zone; write it as in Europe/Paris or UTC", s.Zone)
	}
	if strings.Contains(s.Cron, "TZ=") || strings.Contains(s.Cron, "@every") || len(s.Cron) > 256 {
		return t, require(false, "schedule.cron", "it is five fields, as in \"0 2 * * *\", or a word such as @daily")
	}
	if t.cron, err = cron.ParseStandard(s.Cron); err != nil {
		return t, require(false, "schedule.cron", "%v", err)
	}
	return t, cmp.Or(
		require(!t.cron.Next(time.Unix(0, 0).UTC()).IsZero(), "schedule.cron", "there is no such date"),
		require(s.Overlap == "" || s.Overlap == Skip || s.Overlap == Wait, "schedule.overlap", "it is %s or %s, not %.80q", Skip, Wait, s.Overlap))
}

// After returns the first time after another. It goes by the zone's clocks, so a time that they show twice comes once.
// One that they skip comes as much later as they have jumped. As in cron, a schedule for every hour takes no notice of jumps.
func (t Timetable) After(last time.Time) time.Time {
	const everyHour = 1<<24 - 1
	if t.cron.(*cron.SpecSchedule).Hour&everyHour == everyHour {
		return t.firstShownAfter(last)
	}
	const longestJump = 3 * time.Hour
	var first time.Time
	for shown := clockOf(last.In(t.zone)).Add(-longestJump); ; {
		if shown = t.cron.Next(shown); shown.IsZero() { // The library looks five years ahead, and leap days can be eight apart.
			return t.After(last.AddDate(4, 0, 0))
		}
		at := t.momentOf(shown)
		if at.After(last) && (first.IsZero() || at.Before(first)) {
			first = at
		}
		if at.After(last) && clockOf(at.In(t.zone)).Equal(shown) {
			return first.UTC()
		}
		if !first.IsZero() && shown.Sub(clockOf(first.In(t.zone))) > longestJump {
			return first.UTC()
		}
	}
}

// firstShownAfter returns the first moment at which the zone's clocks show a time of the schedule. The library would lose a day
// that has no midnight, so it searches each stretch between two jumps with that stretch's fixed offset.
func (t Timetable) firstShownAfter(last time.Time) time.Time {
	for from := last.Truncate(time.Second).Add(time.Second).In(t.zone); ; {
		_, end := from.ZoneBounds()
		if end.IsZero() {
			end = from.AddDate(4, 0, 0) // Within what the library searches.
		} else if !end.After(from) { // ZoneBounds leaves out the last day of some leap years.
			end = from.Add(time.Hour)
		}
		next := t.cron.Next(from.Add(-time.Second).In(time.FixedZone(from.Zone())))
		if !next.IsZero() && next.Before(end) {
			return next.UTC()
		}
		from = end
	}
}

// clockOf returns what a clock shows, as a time in UTC, which has no jumps.
func clockOf(t time.Time) time.Time {
	_, offset := t.Zone()
	return t.UTC().Add(time.Duration(offset) * time.Second)
}

func (t Timetable) momentOf(shown time.Time) time.Time {
	at := time.Date(shown.Year(), shown.Month(), shown.Day(), shown.Hour(), shown.Minute(), 0, 0, t.zone)
	return at.Add(max(0, shown.Sub(clockOf(at)))) // For a time that is skipped, Date may go back.
}

const (
	maxAfter     = 16
	maxTimeLimit = Duration(366 * 24 * time.Hour)
)

func (s Spec) validateTiming() (err error) {
	if s.Schedule != nil {
		_, err = s.Schedule.Timetable()
	}
	badName := slices.IndexFunc(s.After, func(name string) bool { return CheckName(name) != nil })
	const batchOnly = "only a batch job can have it"
	return cmp.Or(err,
		require(s.Kind == Batch || s.Schedule == nil, "schedule", batchOnly),
		require(s.Kind == Batch || len(s.After) == 0, "after", batchOnly),
		require(s.Kind == Batch || s.TimeLimit == 0, "time_limit", batchOnly),
		require(len(s.After) <= maxAfter && badName < 0, "after", "it lists the names of up to %d jobs", maxAfter),
		require(!slices.Contains(s.After, s.Name), "after", "a job cannot wait for itself"),
		between("time_limit", s.TimeLimit, 0, maxTimeLimit))
}
