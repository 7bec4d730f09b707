package liveintake

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
)

func TestStreamsAreBoundedAndOthersLeaveRoomForRenewals(t *testing.T) {
	l := NewLimiter(fleet.Limits{})
	var closed func()
	var err error
	for _, method := range []string{pb.Watch_Watch_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName} {
		for range 60_000 {
			closed, err = l.OpenStream(method)
			require.NoError(t, err)
		}
		_, err = l.OpenStream(method)
		require.ErrorIs(t, err, errTooManyStreams)
	}
	closed()
	_, err = l.OpenStream(pb.Lease_LeaseKeepAlive_FullMethodName)
	require.NoError(t, err)
}
