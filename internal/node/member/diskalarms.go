package member

import (
	"bytes"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/core/fleet"
)

// forDiskMark is a field that etcd does not know. It tells an alarm that guards a disk from one for the quota.
var forDiskMark = protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1)

func diskAlarmOf(id fleet.MemberID) *pb.AlarmRequest {
	r := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(id), Alarm: pb.AlarmType_NOSPACE}
	r.ProtoReflect().SetUnknown(bytes.Clone(forDiskMark))
	return r
}

// alarmCauses has, by member, whether its NOSPACE alarm guards its disk. It lacks one that this process did not see raised.
type alarmCauses struct{ forDisk sync.Map }

// applying comes before each request is applied. raised reports whether a member has that alarm so far.
func (a *alarmCauses) applying(r *pb.AlarmRequest, raised func(fleet.MemberID) bool) {
	id := fleet.MemberID(r.GetMemberID())
	switch {
	case r.GetAlarm() != pb.AlarmType_NOSPACE || r.GetAction() == pb.AlarmRequest_GET:
	case r.GetAction() == pb.AlarmRequest_DEACTIVATE:
		a.forDisk.Delete(id)
	case bytes.Equal(r.ProtoReflect().GetUnknown(), forDiskMark):
		a.forDisk.Store(id, true)
	case !raised(id):
		a.forDisk.Store(id, false)
	}
}

func (a *alarmCauses) of(id fleet.MemberID) (forDisk, known bool) {
	cause, known := a.forDisk.Load(id)
	return cause == true, known
}
