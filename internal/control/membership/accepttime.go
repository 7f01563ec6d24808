package membership

import (
	"context"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (m *Member) acceptTime(ctx context.Context, req adminapi.TrustRequest) (answer adminapi.AcceptedTime, _ error) {
	if err := m.checkAddressee(req.Node, req.CellID); err != nil {
		return answer, err
	}
	taken, err := m.plane.AcceptTime(ctx)
	if err != nil {
		return answer, err
	}
	if !taken {
		return answer, adminapi.Errorf(adminapi.Refused, "no_say_in_time",
			"%s holds no replica, or has yet to agree on a time with its peers; nothing was changed; name a node that status names", m.cfg.Name)
	}
	now, _ := m.plane.CellTime()
	m.log.Warn("an operator has accepted the time of the cell's clocks", "time", now)
	return adminapi.AcceptedTime{Time: now.UTC()}, nil
}
