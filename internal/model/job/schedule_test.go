package job

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestEachTimeComesOnceThroughChangesOfSummerTime(t *testing.T) {
	for _, c := range []struct{ cron, zone, from, want string }{
		{"30 2 * * *", "Europe/Paris", "2027-03-27T00:00:00Z", "03-27T01:30 03-28T01:30 03-29T00:30"},
		{"30 2 * * *", "Europe/Paris", "2027-10-30T00:00:00Z", "10-30T00:30 10-31T01:30 11-01T01:30"},
		{"30 2 * * *", "America/New_York", "2027-03-13T00:00:00Z", "03-13T07:30 03-14T07:30 03-15T06:30"},
		{"30 1 * * *", "America/New_York", "2027-11-06T00:00:00Z", "11-06T05:30 11-07T05:30 11-08T06:30"},
		{"*/30 * * * *", "America/New_York", "2027-03-14T06:10:00Z", "03-14T06:30 03-14T07:00 03-14T07:30 03-14T08:00"},
		{"*/30 * * * *", "America/New_York", "2027-11-07T04:40:00Z", "11-07T05:00 11-07T05:30 11-07T06:00 11-07T06:30 11-07T07:00"},
		{"@hourly", "Europe/Paris", "2027-10-30T23:10:00Z", "10-31T00:00 10-31T01:00 10-31T02:00"},
		{"0 0 29 2 *", "", "2097-01-01T00:00:00Z", "02-29T00:00"},
	} {
		table, err := Schedule{Cron: c.cron, Zone: c.zone}.Timetable()
		if err != nil {
			t.Fatal(err)
		}
		at, _ := time.Parse(time.RFC3339, c.from)
		var got []string
		for range strings.Fields(c.want) {
			at = table.After(at)
			got = append(got, at.Format("01-02T15:04"))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestBadTimingIsRefusedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"schedule:\n  cron: 61 * * * *":                  "line 4: schedule.cron",
		"schedule:\n  cron: 0 0 30 2 *":                  "line 4: schedule.cron: there is no such date",
		"schedule:\n  cron: TZ=x":                        "line 4: schedule.cron",
		"schedule:\n  zone: UTC":                         "line 3: schedule.cron",
		"schedule:\n  cron: '@daily'\n  zone: Mars":      "line 5: schedule.zone",
		"schedule:\n  cron: '@daily'\n  zone: localtime": "line 5: schedule.zone",
		"schedule:\n  cron: '@daily'\n  overlap: allow":  "line 5: schedule.overlap",
		"after: [a]":                    "line 3: after: a job cannot wait for itself",
		"time_limit: 1h\nkind: service": "line 3: time_limit",
	} {
		if _, err := Parse([]byte("name: a\ncommand: x\n" + text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

// A scheduler that got an earlier time would accept runs for ever.
func TestTimesRiseInZonesWithOddJumps(t *testing.T) {
	for _, zone := range []string{"Australia/Lord_Howe", "America/Santiago", "America/Havana", "Africa/Cairo", "Antarctica/Troll", "America/Nuuk"} {
		for cron, perYear := range map[string]int{"0 0 * * *": 365, "30 2 * * *": 365, "*/30 * * * *": 365 * 48} {
			table, err := Schedule{Cron: cron, Zone: zone}.Timetable()
			if err != nil {
				t.Fatal(err)
			}
			count, from := 0, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
			for last, at := from, table.After(from); !at.After(from.AddDate(1, 0, 0)); last, at = at, table.After(at) {
				if count++; !at.After(last) {
					t.Fatalf("%q in %s: %v follows %v", cron, zone, at, last)
				}
			}
			if count != perYear {
				t.Errorf("%q in %s comes %d times in a year", cron, zone, count)
			}
		}
	}
}

func TestAnHourlyScheduleComesInEveryHourOfADayWithAJump(t *testing.T) {
	for _, zone := range []string{"Africa/Cairo", "Asia/Beirut", "America/Santiago", "Australia/Lord_Howe", "Europe/Paris"} {
		for _, day := range []time.Weekday{time.Sunday, time.Friday} {
			table, err := Schedule{Cron: fmt.Sprintf("15 * * * %d", day), Zone: zone}.Timetable()
			if err != nil {
				t.Fatal(err)
			}
			// The end of a leap year that the zone's file does not list is a trap of its own.
			last := time.Date(2039, 12, 1, 0, 0, 0, 0, time.UTC)
			for at := last.Add(15 * time.Minute); at.Year() < 2042; at = at.Add(15 * time.Minute) {
				if shown := at.In(table.zone); shown.Weekday() != day || shown.Minute() != 15 {
					continue
				}
				if last = table.After(last); !last.Equal(at) {
					t.Fatalf("in %s, %v comes in place of %v", zone, last, at)
				}
			}
		}
	}
}
