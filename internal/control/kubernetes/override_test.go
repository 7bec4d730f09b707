package kubernetes

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/interceptor"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestAnOverrideIsAcceptedOnlyIfItselfWasRecorded(t *testing.T) {
	bubble.Run(t, testAnOverrideIsAcceptedOnlyIfItselfWasRecorded)
}

func testAnOverrideIsAcceptedOnlyIfItselfWasRecorded(t *testing.T) {
	s := startShop(t, map[string]any{})
	s.operators, s.authority = []string{s.bed.Address}, s.bed.Authority
	s.bed.Find(admintest.Blocked("shop", fleet.NotFound, "z0r0m0", "z1r0m0", "z2r0m0"))
	// passes returns the outcome after as many as it takes, unless each fails.
	passes := func(name string) string {
		for range 3 {
			o := stored[DataLossOverride](s.server, name)
			if o.Status.Outcome != "" {
				return o.Status.Outcome
			}
			_ = s.give(t.Context(), o) // the next pass tries again
		}
		return ""
	}
	for _, name := range []string{"first", "again"} {
		s.add(&unstructured.Unstructured{Object: map[string]any{
			"apiVersion": group + "/v1alpha1", "kind": "DataLossOverride", "metadata": map[string]any{"name": name},
			"spec": map[string]any{"cluster": "shop", "plan": "p-shop", "reason": "a fire", "author": "dana", "confirmedStopped": true, "revokeLeasesSeconds": int64(30)},
		}})
	}

	away := true
	s.kube = interceptor.NewClient(s.server, interceptor.Funcs{SubResourceUpdate: func(ctx context.Context, c client.Client, _ string, o client.Object, _ ...client.SubResourceUpdateOption) error {
		if away && s.bed.Record("shop").Override != nil {
			return errors.New("the API server is away")
		}
		return c.Status().Update(ctx, o)
	}})
	require.Empty(t, passes("first"))
	record, err := s.bed.Store.Get(t.Context(), "shop")
	require.NoError(t, err)
	require.NotNil(t, record.Override)
	require.Equal(t, 30*time.Second, record.Override.RevokeLeases)
	record.Override, record.Phase = nil, fleet.Open
	_, err = s.bed.Store.Put(t.Context(), record, nil)
	require.NoError(t, err)
	s.bed.Find(admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0"))

	away = false
	require.Equal(t, "Accepted", passes("first"), "it was carried out before its answer was written down")
	require.Equal(t, "Refused", passes("again"))
}
