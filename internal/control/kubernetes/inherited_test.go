package kubernetes

import (
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/meta"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAnEtcdClusterFollowsAnInheritedClusterThroughItsRestore(t *testing.T) {
	s := startShop(t, map[string]any{})
	become := func(c fleet.Cluster, state message.State) {
		record, err := s.bed.Store.Get(t.Context(), "shop")
		require.NoError(t, err)
		record.Cluster = c
		_, err = s.bed.Store.Put(t.Context(), record, nil)
		require.NoError(t, err)
		s.bed.Find(message.Assessment{Record: c, Summary: message.Summary{Name: "shop", UID: c.UID, State: state}})
		s.steps(3)
	}
	restored := admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0").Record
	become(fleet.Inherit("lost", restored.Spec, 7, fleet.LeaseBound{}), message.Blocked)
	require.Contains(t, meta.FindStatusCondition(s.object().Status.Conditions, "Blocked").Message, "requorum restore shop --latest")

	become(restored, message.Healthy)
	require.EqualValues(t, restored.UID, s.object().Status.UID)
	require.EqualValues(t, message.Healthy, s.object().Status.State)
	require.NotEmpty(t, s.secret())
}
