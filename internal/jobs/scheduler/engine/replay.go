package engine

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file decides what the replay of a provisional request, which folder format 6 stored, does at its job's home.
// Usually it does nothing, because that home has had the request all along. See provisional.go in package scheduler.

// A Request is an accepted submission, scaling or stop. It is a stop if it has neither Submit nor Count.
type Request struct {
	Name   string                  `json:"name"`
	Submit *adminapi.SubmitRequest `json:"submit,omitempty"`
	Count  *int                    `json:"count,omitempty"`
	Caller job.TableAccess         `json:"caller,omitzero"`

	// Session names the opening of the job shard that accepted it. At rises with each request of a session, or of a job.
	Session uint64       `json:"session"`
	At      kv.Timestamp `json:"at"`

	// Guests are the shards to which that one was likely to pass the job's tasks. They end those tasks when they hear of a
	// later job of the same name.
	Guests []ShardID `json:"guests,omitempty"`
}

// IsStop reports whether the request is neither a submission nor a scaling.
func (r Request) IsStop() bool { return r.Submit == nil && r.Count == nil }

// A receipt says that a job shard has had a session's requests up to a time. It outlasts the records of their jobs.
type receipt struct {
	Session uint64       `json:"session"`
	Through kv.Timestamp `json:"through"`
}

// maxReceipts keeps the header small, since it is written with every lease.
const maxReceipts = 32

// DateRequest notes that the job shard has just taken a request, so that no replay of an earlier one undoes it.
func (d *Shard) DateRequest(name string, isScaling bool) {
	p := d.parts[name]
	p.date(isScaling, max(d.board.wall, p.Requested+1, p.Scaled+1))
}

func (p *part) noteRequest(r Request) { p.date(r.Count != nil, r.At) }

func (p *part) date(isScaling bool, at kv.Timestamp) {
	if isScaling {
		p.Scaled = at
	} else {
		p.Requested = at
	}
	p.shard.touch(row{p.name(), jobRow})
}

// NoteReceipt records that the job shard has had a request, and all the earlier ones of its session.
func (d *Shard) NoteReceipt(r Request) {
	if d.hasReceipt(r) {
		return
	}
	h := &d.header
	h.Receipts = slices.DeleteFunc(h.Receipts, func(old receipt) bool { return old.Session == r.Session })
	h.Receipts = append(h.Receipts, receipt{r.Session, r.At})
	if len(h.Receipts) > maxReceipts {
		h.DroppedReceipt = max(h.DroppedReceipt, h.Receipts[0].Through)
		h.Receipts = h.Receipts[1:]
	}
	d.touch(headerRow)
}

func (d *Shard) hasReceipt(r Request) bool {
	return slices.ContainsFunc(d.header.Receipts, func(had receipt) bool { return had.Session == r.Session && had.Through >= r.At })
}

// A Verdict says what a replay did.
type Verdict string

// After any of these, the request need not be kept.
const (
	Known    Verdict = "known"    // The job shard had it already.
	Applied  Verdict = "applied"  // It has now taken effect.
	Obsolete Verdict = "obsolete" // A later request has overruled it, or its job has ended.
	TooOld   Verdict = "too_old"  // The job shard cannot tell whether it has had the job, and has forgotten it since.
)

// Replay carries out a request that another history of the job shard may have accepted. Of two requests that
// contradict each other, the later one holds. Stopped says that the job was stopped after a submission, which then starts
// no task. After an error the request must be kept, and replayed again.
func (d *Shard) Replay(r Request, stopped bool) (Verdict, error) {
	p := d.parts[r.Name]
	switch {
	case d.hasReceipt(r) || p != nil && (p.Requested == r.At || p.Scaled == r.At):
		return Known, nil
	case p == nil && r.Submit == nil, p != nil && p.Requested > r.At:
		return Obsolete, nil
	case p == nil && r.At <= d.header.DroppedReceipt:
		return TooOld, nil
	case r.Submit != nil:
		return d.replaySubmission(r, stopped)
	case r.IsStop():
		p.noteRequest(r)
		return Applied, d.Stop(r.Name)
	case p.Scaled > r.At || p.Outcome != "" || p.Spec.Kind != job.Service:
		return Obsolete, nil
	}
	if err := d.authorizeReplay(r); err != nil {
		return "", err
	}
	if err := d.Scale(r.Name, *r.Count); err != nil {
		return "", err
	}
	p.noteRequest(r)
	return Applied, nil
}

// authorizeReplay guards only a running service. The request has been accepted, so an ended job must not hold it up.
func (d *Shard) authorizeReplay(r Request) error {
	if p := d.parts[r.Name]; p == nil || p.Outcome != "" || p.Spec.Kind != job.Service {
		return nil
	}
	return d.Authorize(r.Name, r.Caller)
}

func (d *Shard) replaySubmission(r Request, stopped bool) (Verdict, error) {
	req := *r.Submit
	old := d.parts[r.Name]
	running := old != nil && old.Outcome == ""
	if running && stopped {
		return Obsolete, nil // The stop follows.
	}
	if running && old.Scaled > r.At && req.Spec.Kind == job.Service {
		req.Spec.Count = old.Spec.Count
	}
	if err := d.authorizeReplay(r); err != nil {
		return "", err
	}
	if running {
		old.FileCount = nil // The request was accepted when a file's count replaced that of an earlier scaling.
	}
	isNew := !running && !d.Has(req)
	if _, err := d.Submit(req); err != nil {
		return "", err
	}
	p := d.parts[r.Name]
	p.noteRequest(r)
	if isNew {
		for _, id := range r.Guests {
			if id != d.ID {
				p.addGuest(id)
			}
		}
	}
	if stopped {
		return Applied, d.Stop(r.Name)
	}
	return Applied, nil
}
