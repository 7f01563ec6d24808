package failoverpolicy

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	lookEvery  = 100 * time.Millisecond
	retryAfter = time.Second // A failover that was refused.
)

// A Permit is asked just before a fence is stored, with the order and the facts as they are then. Unless it fails, the
// order that it returns is stored in the same write as the fence.
type Permit func(*Order, Facts, adminapi.Failover) (*Order, error)

// Config is what an Enforcer needs of the directory.
type Config struct {
	Order    func() *Order // As stored, or nil. It must be cheap.
	Facts    func(*actor.Task) Facts
	FailOver func(*actor.Task, adminapi.FailoverRequest, Permit) error

	// Headroom gives the forecasts of a fresh status, or none if it gets no status. It calls done as an actor.World would.
	Headroom func(done func([]adminapi.Forecast))

	Logger *slog.Logger
}

// An Enforcer carries out whatever order is stored, for one leader of the directory.
type Enforcer struct {
	config   Config
	headroom headroom
	attempts map[string]*actor.Task     // The latest for each cell.
	refusals map[string]*adminapi.Error // Of each one's last attempt, in its present silence.
}

// New returns an Enforcer, which does nothing until it is Run.
func New(config Config) *Enforcer {
	return &Enforcer{config: config, attempts: map[string]*actor.Task{}, refusals: map[string]*adminapi.Error{}}
}

// Run never returns. With no order that stands, it sets no timer.
func (e *Enforcer) Run(t *actor.Task) {
	for {
		if order := e.config.Order(); order != nil && order.lapse(e.config.Facts(t)) == nil {
			e.look(t, order)
			t.Sleep(lookEvery)
		} else {
			t.Until(actor.Forever, func() bool { return e.config.Order() != order })
		}
	}
}

func (e *Enforcer) look(t *actor.Task, order *Order) {
	facts := e.config.Facts(t)
	e.headroom.refresh(t, e.config.Headroom)
	for _, home := range facts.Homes {
		switch attempt := e.attempts[home.Name]; {
		case attempt != nil && !attempt.Ended():
		case e.objection(t, order, facts, home) != nil:
			delete(e.refusals, home.Name)
		default:
			e.attempts[home.Name] = t.Go(func(t *actor.Task) { e.attempt(t, order.request(facts.Map, home.Name)) })
		}
	}
}

func (e *Enforcer) objection(t *actor.Task, order *Order, facts Facts, home Home) *adminapi.Error {
	if objection := order.objection(facts, home.Name); objection != nil {
		return objection
	}
	// The cells of a region have their standbys in the same cells, so their loads add up there.
	withRegion := slices.ContainsFunc(facts.Homes, func(h Home) bool { return h.Region == home.Region && h != home && order.outlasts(2*h.Unheard) })
	return e.headroom.objection(t.Now(), home, withRegion)
}

func (e *Enforcer) attempt(t *actor.Task, req adminapi.FailoverRequest) {
	err := e.config.FailOver(t, req, func(order *Order, facts Facts, plan adminapi.Failover) (*Order, error) {
		next, err := order.permit(facts, plan)
		if err == nil {
			e.config.Logger.Warn("fencing a silent cell by a standing order", "cell", req.Cell, "ordered_by", order.By, "possible_loss", plan.Loss)
		}
		return next, err
	})
	e.refusals[req.Cell], _ = errors.AsType[*adminapi.Error](err)
	t.Sleep(retryAfter)
}

// Status describes the order, and says why it leaves any silent cell alone. It returns nil if there is no order.
func (e *Enforcer) Status(t *actor.Task) *adminapi.Policy {
	order := e.config.Order()
	if order == nil {
		return nil
	}
	facts := e.config.Facts(t)
	status := &adminapi.Policy{
		State: adminapi.PolicyActive, By: order.By, Given: timeOf(order.Given), Expires: timeOf(order.Expires),
		After: adminapi.MillisOf(order.After), MaxLoss: adminapi.MillisOf(order.MaxLoss),
	}
	if lapse := order.lapse(facts); lapse != nil {
		status.State = lapse.Code
	}
	for _, f := range order.Fences {
		status.Fences = append(status.Fences, adminapi.PolicyFence{
			Cell: f.Cell, Region: f.Region, Time: timeOf(f.Time), Loss: adminapi.MillisOf(f.PossibleLoss), FailedBack: f.failedBack(facts.Map),
		})
	}
	for _, home := range facts.Homes {
		reason := e.objection(t, order, facts, home)
		if reason == nil {
			reason = e.refusals[home.Name]
		}
		if reason != nil && reason.Code != codeNotYet {
			status.Holds = append(status.Holds, adminapi.PolicyHold{Cell: home.Name, Code: reason.Code, Reason: reason.Message})
		}
	}
	return status
}

func timeOf(t kv.Timestamp) time.Time { return time.UnixMicro(int64(t)).UTC() }
