package membership

import (
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
)

// Hold has the controller, which must run on this node, keep exactly these copies.
func (m *Member) Hold(ctx context.Context, serial uint64, holdings []fleet.Holding) (err error) {
	s := m.cellController.Load()
	if s == nil {
		return errNoController
	}
	for more := true; more && err == nil; {
		err = s.Request(ctx, func(c *controller.Core, now time.Time) (*cell.Delta, error) {
			d, err := c.Hold(now, serial, holdings)
			more = d != nil
			return d, err
		})
	}
	return err
}
