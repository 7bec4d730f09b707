package member

import (
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
)

// alarmAges has when each NOSPACE alarm was first seen, by the member that it names.
type alarmAges struct{ since sync.Map }

// applied follows each request, since an alarm may be ended and raised anew between two looks.
func (a *alarmAges) applied(r *pb.AlarmRequest) {
	if r.GetAlarm() == pb.AlarmType_NOSPACE && r.GetAction() != pb.AlarmRequest_GET {
		a.since.Delete(r.MemberID)
	}
}

// beyond takes a look, and returns the members whose alarms have stood for over that long.
func (a *alarmAges) beyond(age time.Duration, raised []*pb.AlarmMember, now time.Time) (aged []fleet.MemberID) {
	for _, alarm := range raised {
		if alarm.Alarm != pb.AlarmType_NOSPACE {
			continue
		}
		if since, _ := a.since.LoadOrStore(alarm.MemberID, now); now.Sub(since.(time.Time)) > age {
			aged = append(aged, fleet.MemberID(alarm.MemberID))
		}
	}
	return aged
}
