package engine

import (
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A Precondition is the state of a job when a stop or a scaling was begun. Such a request may be delayed for so long that
// its caller has repeated it elsewhere, and gone on to make later changes.
type Precondition struct {
	Serial      job.LeaseEpoch `json:"serial"`
	LastRequest kv.Timestamp   `json:"last_request"`
}

// CodeJobChanged refuses a request whose Precondition no longer holds.
const CodeJobChanged = "job_changed"

// Precondition returns the present one of a job.
func (d *Shard) Precondition(name string) (Precondition, error) {
	p, err := d.head(name)
	if err != nil {
		return Precondition{}, err
	}
	return Precondition{Serial: p.Serial, LastRequest: max(p.Requested, p.Scaled)}, nil
}

// CheckPrecondition refuses a stop that was meant for an earlier job of the name, and a scaling that another request has
// overtaken. A request with no precondition passes.
func (d *Shard) CheckPrecondition(name string, began *Precondition, isScaling bool) error {
	if began == nil {
		return nil
	}
	now, err := d.Precondition(name)
	if err == nil && (now.Serial != began.Serial || isScaling && now != *began) {
		return adminapi.Errorf(adminapi.Refused, CodeJobChanged, "%s was changed while this request was on its way", name)
	}
	return err
}
