package etcddb

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/core/adoption"
)

// The logs and archives of release ddde32ba have such openings, and its members apply any.
func TestAnOpeningInTheLogIsAppliedWhicheverLinkItNames(t *testing.T) {
	be := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	defer be.Close()
	schema.CreateMetaBucket(be.BatchTx())
	noteFollowing(be, &adoption.Copy{Link: 7})
	r := new(pb.InternalRaftRequest)
	_, err := Marked(r, adoption.Mark{Opens: true})
	require.NoError(t, err)
	require.NoError(t, TakeFed(be, r, 1))
	require.True(t, CutOver(be))
}

// Under an alarm the copy would refuse a put that its source took, and take the deletion after it.
func TestAStandbyTakesNothingWhileAnAlarmIsUp(t *testing.T) {
	be := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	defer be.Close()
	schema.CreateMetaBucket(be.BatchTx())
	alarms, full := schema.NewAlarmBackend(zap.NewNop(), be), &pb.AlarmMember{MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
	alarms.CreateAlarmBucket()
	noteFollowing(be, &adoption.Copy{Standby: true, Link: 7})
	r := new(pb.InternalRaftRequest)
	_, err := Marked(r, adoption.Mark{After: 7, Link: 8})
	require.NoError(t, err)
	alarms.MustPutAlarm(full)
	require.ErrorIs(t, TakeFed(be, r, 1), ErrOutOfOrder)
	alarms.MustDeleteAlarm(full)
	require.NoError(t, TakeFed(be, r, 2))
	require.True(t, Following(be).Standby)
}
