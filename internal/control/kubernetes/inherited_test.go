package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	"sigs.k8s.io/controller-runtime/pkg/event"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// heirsLosses are those of an inherited cluster that has been restored.
var heirsLosses = fleet.Losses{{Opened: 1, Override: 2}}

func TestAnEtcdClusterFollowsAnInheritedClusterThroughItsRestore(t *testing.T) {
	bubble.Run(t, testAnEtcdClusterFollowsAnInheritedClusterThroughItsRestore)
}

func testAnEtcdClusterFollowsAnInheritedClusterThroughItsRestore(t *testing.T) {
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

	restored.Generation, restored.Losses = 2, heirsLosses
	become(restored, message.Healthy)
	require.EqualValues(t, restored.UID, s.object().Status.UID)
	require.EqualValues(t, message.Healthy, s.object().Status.State)
	require.NotEmpty(t, s.secret())
}

// startHeir returns a shop whose name only the backup store has, and whose object has found that.
func startHeir(t *testing.T, spec map[string]any) *adopting {
	a := &adopting{shop: startShop(t, spec)}
	a.forget()
	lost := &backup.Segment{Last: fleet.Position{Term: 1, Index: 2}, At: time.Now()}
	require.NoError(t, a.bed.Backups.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: "lost"}, lost, backup.Contents{}))
	a.standIn("copy")
	a.work()
	require.True(t, a.bed.Record("shop").Inherited)
	return a
}

// forget deletes the ledger's cluster.
func (s shop) forget() {
	record, err := s.bed.Store.Get(s.t.Context(), "shop")
	require.NoError(s.t, err)
	require.NoError(s.t, s.bed.Store.Delete(s.t.Context(), record))
	s.bed.See(func(view *api.Overview) { view.Clusters = nil })
}

func (s shop) requireNoCluster() {
	_, err := s.bed.Store.Get(s.t.Context(), "shop")
	require.Equal(s.t, fleet.NotFound, fleet.ReasonOf(err), "it has made an empty cluster")
}

func following() map[string]any {
	return map[string]any{"adopt": map[string]any{"from": []any{"http://192.0.2.1:2379"}, "goal": "Follow"}}
}

func TestAnObjectAdoptsOnceItsInheritedClusterIsDeleted(t *testing.T) {
	bubble.Run(t, testAnObjectAdoptsOnceItsInheritedClusterIsDeleted)
}

func testAnObjectAdoptsOnceItsInheritedClusterIsDeleted(t *testing.T) {
	a := startHeir(t, following())
	require.Empty(t, a.now().Stage)
	a.forget()
	before := a.object()
	a.steps(1)
	require.True(t, hasNewOrder(event.UpdateEvent{ObjectOld: before, ObjectNew: a.object()}), "nothing else would wake its adoption")
	a.work()
	a.requireNoCluster()
	require.Equal(t, []any{adoption.Copying, adoption.Copying}, []any{a.now().Stage, a.object().stage()})
}

func TestADeletedInheritedClusterIsNotMadeAgainEmpty(t *testing.T) {
	bubble.Run(t, testADeletedInheritedClusterIsNotMadeAgainEmpty)
}

func testADeletedInheritedClusterIsNotMadeAgainEmpty(t *testing.T) {
	a := startHeir(t, map[string]any{})
	a.forget()
	a.respec(func(s *ClusterSpec) { s.Priority++ })
	a.requireNoCluster()
	require.Contains(t, a.problem(), "delete this EtcdCluster and create it again")

	a.delete()
	a.add(resourceOf("shop", map[string]any{}))
	a.work()
	require.False(t, a.bed.Record("shop").Inherited)
}

func TestANamesakeDoesNotPassForTheRestoreOfAnInheritedCluster(t *testing.T) {
	bubble.Run(t, testANamesakeDoesNotPassForTheRestoreOfAnInheritedCluster)
}

func testANamesakeDoesNotPassForTheRestoreOfAnInheritedCluster(t *testing.T) {
	for _, spec := range []map[string]any{{}, following()} {
		a := startHeir(t, spec)
		a.refusal.Store(fleet.Refuse(fleet.Invalid, "shop exists"))
		a.replace()
		a.work()
		require.NotEmpty(t, a.problem())
		require.True(t, isGone[corev1.Secret](a.server, "shop"))
	}
}

func TestAnAdoptedClusterThatIsDeletedBeforeItsObjectSawItIsNotMadeAgainEmpty(t *testing.T) {
	bubble.Run(t, testAnAdoptedClusterThatIsDeletedBeforeItsObjectSawItIsNotMadeAgainEmpty)
}

func testAnAdoptedClusterThatIsDeletedBeforeItsObjectSawItIsNotMadeAgainEmpty(t *testing.T) {
	a := &adopting{shop: startShop(t, following())}
	cluster := a.object()
	cluster.Status.show(api.Adoption{UID: "uid-shop", Stage: adoption.Adopted})
	require.NoError(t, a.Status().Update(t.Context(), cluster))
	a.forget()
	a.steps(2)
	a.requireNoCluster()
}

func TestANamesakeThatHasRecoveredDoesNotPassForTheRestore(t *testing.T) {
	for name, change := range map[string]func(*fleet.Cluster){
		"recovering": (*fleet.Cluster).Close,
		"recovered":  func(c *fleet.Cluster) { c.Generation, c.Opened = 2, 2 },
		"restored in place": func(c *fleet.Cluster) {
			c.Generation, c.Opened, c.Losses = 2, 2, fleet.Losses{{Opened: 1, Override: 2, Voters: []fleet.VolumeID{c.Members[0].Volume}}}
		},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			a := startHeir(t, map[string]any{"deletionPolicy": deleteData})
			a.forget()
			namesake := admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
			namesake.Record.UID, namesake.Summary.UID = "namesake", "namesake"
			change(&namesake.Record)
			a.bed.Add(namesake)
			a.work()
			require.Equal(t, declinedUID, a.object().Status.UID)
			require.True(t, isGone[corev1.Secret](a.server, "shop"))
			a.delete()
			require.False(t, a.bed.Record("shop").Deleting)
		}))
	}
}

func TestARestoredAdopteesObjectIsMadeAgain(t *testing.T) {
	bubble.Run(t, testARestoredAdopteesObjectIsMadeAgain)
}

func testARestoredAdopteesObjectIsMadeAgain(t *testing.T) {
	retired, unfenced := fleet.Refuse(fleet.NotFound, "shop exists"), fleet.Refuse(fleet.Invalid, "shop exists")
	for name, c := range map[string]struct {
		change  func(*fleet.Cluster)
		refusal *fleet.Refusal
		taken   bool
	}{
		"restored":                   {func(*fleet.Cluster) {}, retired, true},
		"an etcd takes writes there": {func(*fleet.Cluster) {}, unfenced, false},
		"from another address":       {func(c *fleet.Cluster) { c.Spec.Labels = fleet.Labels{api.SourceLabel: "other"} }, retired, false},
		"made empty from an export":  {func(c *fleet.Cluster) { c.Generation, c.Losses = 1, nil }, retired, false},
		"that, and recovered":        {func(c *fleet.Cluster) { c.Losses = nil }, retired, false},
		"made from a copy's backup":  {func(c *fleet.Cluster) { c.Spec.Seed = new(fleet.Backup) }, retired, false},
		"being deleted":              {func(c *fleet.Cluster) { c.Deleting = true }, retired, false},
	} {
		a := startHeir(t, following())
		restored := admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
		restored.Summary.UID, restored.Record.Generation, restored.Record.Spec.Labels = restored.Record.UID, 2, a.bed.Record("shop").Spec.Labels
		restored.Record.Losses = heirsLosses
		c.change(&restored.Record)
		a.delete()
		a.forget()
		a.bed.Add(restored)
		a.refusal.Store(c.refusal)
		a.add(resourceOf("shop", following()))
		a.work()
		require.Equal(t, c.taken, a.object().Status.UID == string(restored.Record.UID), name)
		require.Equal(t, c.taken, !isGone[corev1.Secret](a.server, "shop"), name)
	}
}
