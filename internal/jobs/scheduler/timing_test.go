package scheduler

import "testing"

const everyMinute = `schedule: {cron: "* * * * *"`

func TestAJobFailsIfTheScheduleThatItWaitsForIsStoppedBetweenRuns(t *testing.T) {
	s := newStory(t, "found 1 east west", "run name: extract, "+everyMinute+"}, command: [work, 1s]",
		"run name: load, "+everyMinute+"}, after: extract, command: [work, 1s]")
	s.expect(t, "load/0 starts", "pass 75s")
	s.expectNo(t, "load/0 starts", "stop extract", "pass 1m")
	s.expect(t, "it waited for job extract, which was stopped", "status load")
}

func TestAJobFailsWithTheRunOfItsTimeThoughTheNextHasBegun(t *testing.T) {
	for _, load := range []string{"run name: load, " + everyMinute + "},", "run name: load,"} {
		s := newStory(t, "found 1 east west", "run name: extract, "+everyMinute+", overlap: wait}, time_limit: 70s, command: [work, 1h]", "pass 10s",
			load+" after: extract, command: [work, 1s]")
		s.expect(t, "extract/0 ends", "pass 125s")
		if status, err := s.status("load"); err != nil || status.State != "failed" && (len(status.Runs) == 0 || status.Runs[0].State != "failed") {
			t.Errorf("the first run of extract has failed, and load is %s, with the runs %v: %v", status.State, status.Runs, err)
		}
	}
}
