package node

import "time"

const (
	surgeReportEvery = 200 * time.Millisecond

	// surgeReports is enough for the controller to measure a surge, and to order its splits and hand-overs.
	surgeReports = 15
)

// A surgeWatch has a node report often at the start of a load that needs more leaders. The controller learns of the load
// only from reports, and its orders come with their answers.
type surgeWatch struct {
	rate int // Requests a second; see placement.Policy.SplitLoad.

	since    time.Duration
	requests int
	reports  int // In this surge.
}

// note takes the requests of one round, and reports whether a report is due.
func (w *surgeWatch) note(now time.Duration, requests int) (reportDue bool) {
	w.requests += requests
	elapsed := now - w.since
	if elapsed < surgeReportEvery {
		return false
	}
	if w.reports++; w.rate == 0 || float64(w.requests) <= float64(w.rate)*elapsed.Seconds() {
		w.reports = 0
	}
	w.since, w.requests = now, 0
	return w.reports > 0 && w.reports <= surgeReports
}
