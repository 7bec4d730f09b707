package member

import (
	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// copyUnderWay describes the copy that the member receives, if there is one. Its agent adds the volume and the rate.
func (m *member) copyUnderWay() *activity.Copy {
	from := fleet.MemberID(m.filling.source.Load())
	if a := m.filling.arriving.Load(); a != nil {
		return &activity.Copy{From: from, Bytes: a.written.Load(), Total: a.heading.State.Bytes()}
	}
	if a := m.filling.installing.Load(); a != nil {
		return &activity.Copy{From: from, Bytes: a.written.Load(), Total: a.written.Load(), Installing: true}
	}
	if m.disk.transfer.underWay(api.Now()) { // a snapshot from the leader, which does not say how large it is
		return &activity.Copy{From: from, Bytes: m.disk.receiving.Load()}
	}
	return nil
}
