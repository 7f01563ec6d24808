package metrics

import (
	"context"
	"math"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	complete = gauge("scrape_complete", "1 if this part of the fleet's figures could be had in full.", "part")

	cellUp   = gauge("cell_up", "1 if some node of the cell answers.", "cell")
	canLose  = gauge("cell_can_lose", "How many more nodes can fail before a range loses its majority; negative once one has.", "cell")
	homes    = gauge("cell_home_spans", "Spans that the cell is home to.", "cell")
	unleased = gauge("cell_unleased", "1 if the cell answers, but neither the directory nor one of its standbys does.", "cell")
	nodes    = gauge("cell_nodes", "Nodes, by the cell's judgment of them.", "cell", "state")
	busy     = gauge("cell_busy_ratio", "How busy the cell's busiest node is.", "cell")
	logBytes = gauge("keeper_log_bytes", "The largest log that the cell has as a keeper.", "cell")
	logFill  = gauge("keeper_log_fill_ratio", "How much of its room the fullest such log has used. At 1 it confirms no more writes.", "cell")
	problems = gauge("problem", "1 for each kind of problem that the status lists.", "cell", "code")
	room     = gauge("failover_room", "1, with whether the load of a lost cell or region would fit elsewhere: yes, unproven or no.", "lost", "room")

	directoryUp = gauge("directory_up", "1 if the directory answers.")

	lag         = gauge("stream_lag_seconds", "A bound on how far the standby is behind; +Inf if unknown.", "home", "standby")
	loss        = gauge("stream_possible_loss_seconds", "How long a run of writes a failover could drop; +Inf if unknown.", "home", "standby")
	broken      = gauge("stream_broken", "1 if the standby must be backfilled again.", "home", "standby")
	streamBytes = counter("stream_received_bytes", "Compressed bytes that the standby has received.", "home", "standby")

	jobs  = gauge("jobs", "Jobs that the fleet remembers.", "pool", "state")
	tasks = gauge("tasks", "Their tasks.", "pool", "state")

	loanAsked = gauge("loan_asked_nodes", "Nodes that an open loan asks for; zero once it is being returned.", "loan")
	loanLent  = gauge("loan_lent_nodes", "Nodes that work for its borrower now.", "loan")
	loanEnds  = gauge("loan_end_timestamp_seconds", "When it is due back, in Unix time.", "loan")
)

func (s Sources) collectStatus(ctx context.Context, out scrape) {
	status, err := s.Fleet.Status(ctx)
	out.add(complete, oneIf(err == nil), "status")
	if status.Directory != nil {
		out.add(directoryUp, oneIf(status.Directory.Quorum))
	}
	for _, c := range status.Cells {
		out.cell(c)
	}
	out.nodes(status.AllNodes())
	out.problems(status.Problems)
	for _, stream := range status.Streams {
		out.stream(stream)
	}
	for _, forecast := range status.Headroom {
		out.add(room, 1, forecast.Lost, string(forecast.Room))
	}
}

func (s scrape) cell(c adminapi.CellStatus) {
	s.add(cellUp, oneIf(!c.Silent), c.Name)
	s.add(canLose, float64(c.CanLose), c.Name)
	if c.Duty != "" { // A cell that stands alone has no spans.
		s.add(homes, float64(c.Homes), c.Name)
		s.add(logBytes, float64(c.LargestLog), c.Name)
		s.add(logFill, float64(c.LogFill)/100, c.Name)
		s.add(unleased, oneIf(c.Unleased), c.Name)
	}
	if c.Load != nil {
		s.add(busy, c.Load.Busy, c.Name)
	}
}

func (s scrape) nodes(all []adminapi.NodeStatus) {
	counts := tally{}
	for _, n := range all {
		for _, state := range []adminapi.NodeState{adminapi.Live, adminapi.Suspect, adminapi.Dead} {
			counts[pair{n.Cell, string(state)}] += oneIf(n.State == state)
		}
	}
	s.addAll(nodes, counts)
}

func (s scrape) problems(all []adminapi.Problem) {
	kinds := tally{}
	for _, p := range all {
		kinds[pair{p.Cell, p.Code}] = 1
	}
	s.addAll(problems, kinds)
}

func (s scrape) stream(stream adminapi.StreamStatus) {
	s.add(lag, seconds(stream.Lag), stream.Home, stream.Standby)
	s.add(loss, seconds(stream.Loss), stream.Home, stream.Standby)
	if stream.State != adminapi.StreamUnknown {
		s.add(broken, oneIf(stream.State == adminapi.StreamBroken), stream.Home, stream.Standby)
		s.add(streamBytes, float64(stream.Bytes), stream.Home, stream.Standby)
	}
}

// seconds makes an unknown bound infinite, so that every alert on it fires.
func seconds(m *adminapi.Millis) float64 {
	if m == nil {
		return math.Inf(1)
	}
	return m.Duration().Seconds()
}

func (s Sources) collectJobs(ctx context.Context, out scrape) {
	list, err := s.Fleet.Jobs(ctx)
	out.add(complete, oneIf(err == nil && len(list.Silent) == 0), "jobs")
	jobCounts, taskCounts := tally{}, tally{}
	for _, j := range list.Jobs {
		for state, n := range map[adminapi.JobState]int{
			adminapi.Queued: j.Counts.Queued, adminapi.Running: j.Counts.Running, adminapi.StateUnknown: j.Counts.Unknown,
			adminapi.Succeeded: j.Counts.Succeeded, adminapi.Failed: j.Counts.Failed, adminapi.Stopped: j.Counts.Stopped,
		} {
			jobCounts[pair{j.Pool, string(state)}] += oneIf(j.State == state)
			taskCounts[pair{j.Pool, string(state)}] += float64(n)
		}
	}
	out.addAll(jobs, jobCounts)
	out.addAll(tasks, taskCounts)
}

func (s Sources) collectLoans(ctx context.Context, out scrape) {
	loans, err := s.Fleet.Loans(ctx)
	out.add(complete, oneIf(err == nil), "loans")
	for _, l := range loans {
		if l.State != adminapi.Returned {
			out.add(loanAsked, float64(l.Nodes)*oneIf(l.State != adminapi.Returning), l.Name)
			out.add(loanLent, float64(l.Lent), l.Name)
			out.add(loanEnds, float64(l.Ends.Unix()), l.Name)
		}
	}
}

// A tally has a value for each pair of labels.
type (
	tally map[pair]float64
	pair  [2]string
)

func (s scrape) addAll(m metric, t tally) {
	for labels, value := range t {
		s.add(m, value, labels[:]...)
	}
}
