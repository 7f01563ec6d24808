package jobhistory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
)

// A successClaim is a statement, in a job's status, that one of its tasks has succeeded.
type successClaim struct {
	task taskID
	at   time.Duration // When the status was returned.

	// epoch is the lease that is said to have succeeded. It is zero if the status spoke only of the whole job, and
	// then any lease of the task will do.
	epoch uint64
}

func (claim successClaim) isAbout(id canary.Identity) bool {
	sameTask := claim.task == taskID{id.Job, id.Task}
	return sameTask && !id.Child && (claim.epoch == 0 || claim.epoch == id.Epoch)
}

func (claim successClaim) String() string {
	lease := "some lease"
	if claim.epoch != 0 {
		lease = fmt.Sprint("epoch ", claim.epoch)
	}
	return fmt.Sprintf("at %.3f s, status said that task %s/%d had succeeded with %s",
		claim.at.Seconds(), claim.task.job, claim.task.index, lease)
}

// checkSuccesses demands an earlier report of completion for each success that status showed.
func (c *checker) checkSuccesses(j *Job) {
	for _, s := range j.Successes {
		c.checkClaim(successClaim{task: taskID{j.Name, s.Task}, at: s.Returned, epoch: s.Epoch})
	}
	for _, look := range j.Looks {
		if look.State != Succeeded {
			continue
		}
		for index := range j.Tasks {
			c.checkClaim(successClaim{task: taskID{j.Name, index}, at: look.Returned})
		}
	}
}

// checkClaim finds a claim either true, or false, or true but unreported. The last is a fault of the probe or the
// observer and not of the fleet, but it fails the run too.
func (c *checker) checkClaim(claim successClaim) {
	var evidence []string
	reportedLater := false
	for _, p := range c.byTask[claim.task] {
		switch {
		case !claim.isAbout(p.Identity):
		case !p.done():
			evidence = append(evidence, fmt.Sprintf("%v never reported that it had finished", p))
		case p.Finished < claim.at:
			return
		default:
			reportedLater = true
			evidence = append(evidence, fmt.Sprintf("%v finished only at %.3f s", p, p.Finished.Seconds()))
		}
	}
	if len(evidence) == 0 {
		evidence = append(evidence, "no such process reached the observer")
	}

	unrelated := func(r canary.Receipt) bool { return !claim.isAbout(r.Identity) }
	receipts := slices.DeleteFunc(slices.Clone(c.Receipts), unrelated)
	if len(receipts) == 0 {
		evidence = append(evidence, "there is no receipt, so it was killed or never started, or ran in a container")
	}
	check := FalseSuccess
	for _, r := range receipts {
		if r.Error != "" {
			evidence = append(evidence, fmt.Sprintf("the receipt of epoch %d says that it failed: %s", r.Epoch, r.Error))
			continue
		}
		evidence = append(evidence, fmt.Sprintf("the receipt of epoch %d says that it exited with code 0", r.Epoch))
		if !reportedLater {
			check = ReportLost
		}
	}
	c.Findings.Add(check, "%v; %s", claim, strings.Join(evidence, "; "))
}
