package kubernetes

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/meta"

	"requorum/internal/control/admin"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// adopting is a shop whose object has begun an adoption, and a stand-in for the operators that keeps only its record.
type adopting struct {
	shop
	mu   sync.Mutex
	kept adoption.Record
	// refusal is the answer to a start.
	refusal atomic.Pointer[fleet.Refusal]
}

func startAdopting(t *testing.T, policy, goal string, copied fleet.ClusterUID) *adopting {
	a := &adopting{shop: startShop(t, map[string]any{"deletionPolicy": policy, "adopt": map[string]any{"from": []any{"http://192.0.2.1:2379"}, "goal": goal}})}
	a.bed.See(func(view *api.Overview) { view.Clusters[0].UID = "uid-shop" })
	a.standIn(copied)
	a.work()
	return a
}

func (a *adopting) standIn(copied fleet.ClusterUID) {
	api.StartAdoption.Handle(a.bed.Mux, func(context.Context, api.AdoptRequest) (none rpc.None, _ error) {
		if refusal := a.refusal.Load(); refusal != nil {
			return none, refusal
		}
		a.change(func(r *adoption.Record) { r.UID, r.Stage = copied, adoption.Copying })
		return none, nil
	})
	handle := func(order rpc.Method[fleet.ClusterName, rpc.None], change func(*adoption.Record)) {
		order.Handle(a.bed.Mux, func(context.Context, fleet.ClusterName) (none rpc.None, _ error) {
			a.change(change)
			return none, nil
		})
	}
	handle(api.CutOver, (*adoption.Record).AskCutover)
	handle(api.CallOffCutover, func(r *adoption.Record) { _ = r.CallOff(nil) })
	handle(api.ConfirmOldStopped, func(r *adoption.Record) { _ = r.ConfirmStopped() })
	handle(api.AbortAdoption, func(r *adoption.Record) { _ = r.Abort(nil) })
	api.ListAdoptions.Handle(a.bed.Mux, func(context.Context, []fleet.ClusterName) ([]api.Adoption, error) {
		r := a.now()
		return []api.Adoption{{UID: r.UID, Stage: r.Stage, Cutover: r.Cutover}}, nil
	})
}

func (a *adopting) change(change func(*adoption.Record)) adoption.Record {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.kept)
	return a.kept
}

func (a *adopting) now() adoption.Record { return a.change(func(*adoption.Record) {}) }

// work runs each reconciler a few times, that of the orders last.
func (a *adopting) work() {
	for range 3 {
		for _, step := range []step[*EtcdCluster]{a.tend, a.deleteCluster, a.orderOnce} {
			if a.seen.Store(new(a.world())); !isGone[EtcdCluster](a.server, "shop") {
				_, _ = step(a.t.Context(), a.object()) // the status has each refusal
			}
		}
	}
}

func (a *adopting) respec(change func(*ClusterSpec)) {
	a.edit(func(c *EtcdCluster) {
		c.Generation++
		change(&c.Spec)
	})
	a.work()
}

// delete raises the generation, as the API server does.
func (a *adopting) delete() {
	if remove[EtcdCluster](a.server, "shop"); !isGone[EtcdCluster](a.server, "shop") {
		a.respec(func(*ClusterSpec) {})
	}
}

func TestAnAdoptionsFirstStatusHasItsConditions(t *testing.T) {
	bubble.Run(t, testAnAdoptionsFirstStatusHasItsConditions)
}

func testAnAdoptionsFirstStatusHasItsConditions(t *testing.T) {
	a := startAdopting(t, deleteData, "Follow", "uid-shop")
	a.change(func(r *adoption.Record) { *r = adoption.Record{} })
	a.add(resourceOf("next", map[string]any{"adopt": map[string]any{"from": []any{"http://192.0.2.1:2379"}}}))
	_, err := a.orderOnce(t.Context(), stored[EtcdCluster](a.server, "next"))
	require.NoError(t, err)
	status := stored[EtcdCluster](a.server, "next").Status
	require.EqualValues(t, adoption.Copying, status.Adoption.Stage)
	require.True(t, meta.IsStatusConditionTrue(status.Conditions, "Synced"))
	require.True(t, meta.IsStatusConditionFalse(status.Conditions, "Available"))
}

func TestAnAbortedObjectLeavesALaterAdoptionOfItsNameAlone(t *testing.T) {
	bubble.Run(t, testAnAbortedObjectLeavesALaterAdoptionOfItsNameAlone)
}

func testAnAbortedObjectLeavesALaterAdoptionOfItsNameAlone(t *testing.T) {
	a := startAdopting(t, deleteData, "Follow", "uid-shop")
	a.respec(func(s *ClusterSpec) { s.Adopt.Goal = goalAbort })
	secret := a.secret()
	a.replace()
	for _, stage := range []adoption.Stage{adoption.Following, adoption.Adopted} {
		a.change(func(r *adoption.Record) { r.UID, r.Stage = "namesake", stage })
		a.respec(func(s *ClusterSpec) { s.Priority++ })
		require.Equal(t, stage, a.now().Stage)
		require.Contains(t, a.problem(), "another of its name")
	}
	require.Equal(t, secret, a.secret())
	a.delete()
	require.True(t, isGone[EtcdCluster](a.server, "shop"))
	require.False(t, a.bed.Record("shop").Deleting)
}

func TestADeletedObjectsAdoptionIsNotCutOver(t *testing.T) {
	bubble.Run(t, testADeletedObjectsAdoptionIsNotCutOver)
}

func testADeletedObjectsAdoptionIsNotCutOver(t *testing.T) {
	for policy, stage := range map[string]adoption.Stage{deleteData: adoption.Aborting, "Retain": adoption.Copying} {
		a := startAdopting(t, policy, goalCutover, "yet-to-be-made")
		require.True(t, a.now().Cutover)
		a.delete()
		require.Equal(t, []any{true, false, stage}, []any{isGone[EtcdCluster](a.server, "shop"), a.now().Cutover, a.now().Stage}, policy)
	}
}

func TestACutoverCanBeTakenBack(t *testing.T) {
	bubble.Run(t, testACutoverCanBeTakenBack)
}

func testACutoverCanBeTakenBack(t *testing.T) {
	for _, change := range []func(*ClusterSpec){func(s *ClusterSpec) { s.Adopt.Goal = "Follow" }, func(s *ClusterSpec) { s.Adopt = nil }} {
		a := startAdopting(t, "Retain", goalCutover, "uid-shop")
		require.True(t, a.now().Cutover)
		a.respec(change)
		require.False(t, a.now().Cutover)
	}
}

func TestAnObjectConfirmsThatOldMembersAreOffOnlyWhileItsCutoverWaits(t *testing.T) {
	a := startAdopting(t, "Retain", "Follow", "uid-shop")
	a.respec(func(s *ClusterSpec) { s.Adopt.Goal, s.Adopt.ConfirmedStopped = goalCutover, true })
	require.False(t, a.now().Cutover)
	require.Contains(t, a.problem(), "take confirmedStopped out")

	a.respec(func(s *ClusterSpec) { s.Adopt.ConfirmedStopped = false })
	require.True(t, a.now().Cutover)
	a.change(func(r *adoption.Record) { r.Stage, r.Cutover = adoption.Opening, false })
	a.work()
	require.False(t, a.now().Stranded)
	a.respec(func(s *ClusterSpec) { s.Adopt.ConfirmedStopped = true })
	require.True(t, a.now().Stranded)
}

func TestAnEditReachesACopy(t *testing.T) {
	bubble.Run(t, testAnEditReachesACopy)
}

func testAnEditReachesACopy(t *testing.T) {
	a := startAdopting(t, "Retain", "Follow", "uid-shop")
	a.respec(func(s *ClusterSpec) { s.Priority = 9 })
	require.Empty(t, a.problem())
	require.Equal(t, 9, a.bed.Record("shop").Spec.Priority)
}

func TestALostFleetsClusterIsNotAdoptedAgain(t *testing.T) {
	bubble.Run(t, testALostFleetsClusterIsNotAdoptedAgain)
}

func testALostFleetsClusterIsNotAdoptedAgain(t *testing.T) {
	s := startShop(t, map[string]any{})
	lost := &backup.Segment{Last: fleet.Position{Term: 1, Index: 2}, At: time.Now()}
	require.NoError(t, s.bed.Backups.PutSegment(t.Context(), backup.Cluster{Name: "lost", UID: "earlier"}, lost, backup.Contents{}))
	operator := admin.Server{Deps: admin.Deps{Store: s.bed.Store, Authority: s.bed.Authority, Backups: s.bed.Backups}}
	require.ErrorContains(t, operator.CheckAdoptee(t.Context(), fleet.Spec{Name: "lost", Members: 3}, 1), "a lost fleet's cluster")

	api.ListAdoptions.Handle(s.bed.Mux, func(context.Context, []fleet.ClusterName) ([]api.Adoption, error) { return nil, nil })
	s.add(resourceOf("lost", map[string]any{"adopt": map[string]any{"from": []any{"http://192.0.2.1:2379"}, "goal": goalCutover}}))
	s.seen.Store(new(s.world()))
	for _, step := range []step[*EtcdCluster]{s.orderOnce, s.tend, s.tend} {
		_, err := step(t.Context(), stored[EtcdCluster](s.server, "lost"))
		require.NoError(t, err)
	}
	require.True(t, s.bed.Record("lost").Inherited)
}

func TestOnlyTheSameManifestTakesAnAdoptedClusterOver(t *testing.T) {
	bubble.Run(t, testOnlyTheSameManifestTakesAnAdoptedClusterOver)
}

func testOnlyTheSameManifestTakesAnAdoptedClusterOver(t *testing.T) {
	forgotten, unfenced := fleet.Refuse(fleet.NotFound, "shop exists"), fleet.Refuse(fleet.Invalid, "that etcd is not fenced")
	for name, c := range map[string]struct {
		from    string
		refusal *fleet.Refusal
		taken   bool
	}{
		"the old address is silent":  {"http://192.0.2.1:2379", fleet.Refuse(fleet.Mismatch, "this has copied nothing"), true},
		"after a rebuild":            {"http://192.0.2.1:2379", forgotten, true},
		"from another address":       {"http://192.0.2.2:2379", forgotten, false},
		"an etcd takes writes there": {"http://192.0.2.1:2379", unfenced, false},
	} {
		a := startAdopting(t, "Retain", goalCutover, "uid-shop")
		a.change(func(r *adoption.Record) { r.Stage = adoption.Adopted })
		a.refusal.Store(c.refusal)
		a.work()
		a.delete()
		a.add(resourceOf("shop", map[string]any{"adopt": map[string]any{"from": []any{c.from}, "goal": goalCutover}}))
		a.work()
		require.NotEqual(t, adoption.Adopted, a.object().stage(), "%s: nobody could check that", name)
		require.Equal(t, c.taken, a.object().stage() == takenOverStage, name)
		require.Equal(t, c.taken, strings.Contains(a.object().Status.Adoption.Message, "nothing was copied"), name)
		require.Equal(t, c.taken, a.object().Status.UID == "uid-shop", name)
		require.Equal(t, c.taken, a.object().Status.Adoption.Refusal == "", name)
	}
}

func TestAnAdoptedClusterIsTakenOverWithoutItsRetiredSecret(t *testing.T) {
	bubble.Run(t, testAnAdoptedClusterIsTakenOverWithoutItsRetiredSecret)
}

func testAnAdoptedClusterIsTakenOverWithoutItsRetiredSecret(t *testing.T) {
	a := startAdopting(t, "Retain", goalCutover, "uid-shop")
	a.change(func(r *adoption.Record) { r.Stage = adoption.Adopted })
	a.refusal.Store(fleet.Refuse(fleet.NotFound, "shop exists"))
	a.work()
	a.delete()
	a.add(resourceOf("shop", map[string]any{"adopt": map[string]any{"from": []any{"http://192.0.2.1:2379"}, "goal": goalCutover, "secretName": "retired"}}))
	a.work()
	require.Equal(t, takenOverStage, a.object().stage())
	require.NotEmpty(t, a.secret())
}
