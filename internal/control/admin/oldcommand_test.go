package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestACommandFromBeforeRelease01NeitherDeletesNorRestores(t *testing.T) {
	bubble.Run(t, testACommandFromBeforeRelease01NeitherDeletesNorRestores)
}

func testACommandFromBeforeRelease01NeitherDeletesNorRestores(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0"))
	_, err := call(t, bed, pki.Admin, api.Delete, api.DeleteRequest{Cluster: "shop", UID: bed.Record("shop").UID})
	require.ErrorContains(t, err, "install the program of release")
	require.False(t, bed.Record("shop").Deleting)

	_, err = call(t, bed, pki.Admin, rpc.New[message.ClusterRef, message.Restorable]("admin/eras"), message.ClusterRef{Cluster: "shop"})
	require.ErrorContains(t, err, "install the program of release")
}
