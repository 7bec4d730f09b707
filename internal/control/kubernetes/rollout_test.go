package kubernetes

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/tools/events"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/interceptor"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
)

// startRoll returns a shop with a member on the machine "new", which has a release that "old" has yet to get, and a pass over those pods.
func startRoll(t *testing.T) (shop, func(world) corev1.PodCondition) {
	s := startShop(t, map[string]any{})
	fresh, old := pod("new", "machine", "new", corev1.ContainersReady), pod("old", "machine", "old", corev1.ContainersReady, corev1.PodReady, rejoined)
	old.Status.PodIP = "192.0.2.2"
	for _, p := range []*corev1.Pod{fresh, old} {
		p.Spec.ReadinessGates = []corev1.PodReadinessGate{{ConditionType: rejoined}}
		s.add(p)
	}
	s.add(&appsv1.StatefulSet{ObjectMeta: s.named("set"), Spec: appsv1.StatefulSetSpec{Replicas: new(int32(2))}, Status: appsv1.StatefulSetStatus{UpdateRevision: "new"}})
	return s, func(w world) corev1.PodCondition {
		w.pods = s.world().pods
		require.NoError(t, s.pace(t.Context(), w))
		return conditionOf(stored[corev1.Pod](s.server, "new"), rejoined)
	}
}

func TestARollGoesOnOnceAMachinesOwnMembersAreBack(t *testing.T) {
	bubble.Run(t, testARollGoesOnOnceAMachinesOwnMembersAreBack)
}

func testARollGoesOnOnceAMachinesOwnMembersAreBack(t *testing.T) {
	_, pass := startRoll(t)
	require.Equal(t, awaitingMembers, pass(worldWith(message.Degraded, "192.0.2.1")).Reason)
	require.Equal(t, corev1.ConditionTrue, pass(worldWith(message.Healthy, "192.0.2.1")).Status)
}

func TestARollStopsThoughTheClustersHaveRegrownElsewhere(t *testing.T) {
	bubble.Run(t, testARollStopsThoughTheClustersHaveRegrownElsewhere)
}

func testARollStopsThoughTheClustersHaveRegrownElsewhere(t *testing.T) {
	s, pass := startRoll(t)
	pass(worldWith(message.Degraded, "192.0.2.1"))
	record, err := s.bed.Store.Get(t.Context(), "shop")
	require.NoError(t, err)
	lost := record.Members[0].Volume
	record.Setbacks = record.Setbacks.WithMember(lost, "z0r0m0", time.Now())
	record.Members[0] = fleet.Member{Volume: fleet.NewVolumeID("shop", 4), ID: fleet.NewMemberID(1, 4), Role: fleet.Voter, Machine: "z0r0m1"}
	_, err = s.bed.Store.Put(t.Context(), record, nil)
	require.NoError(t, err)
	for range 2 {
		require.Equal(t, upgradeStopped, pass(worldWith(message.Healthy, "192.0.2.2")).Reason)
	}
	told := s.events.(*events.FakeRecorder).Events
	require.Len(t, told, 1)
	require.Contains(t, <-told, "UpgradeStopped The member "+string(lost))
}

func TestARollWaitsForAFullClustersVoter(t *testing.T) {
	require.True(t, unsettled(message.Summary{State: message.Full, Voters: 2, Members: 3}))
	require.False(t, unsettled(message.Summary{State: message.Full, Voters: 3, Members: 3}))
}

func TestAnOverspentBudgetKeepsOnlyThePodsThatRun(t *testing.T) {
	s := newServer(t, "etcd")
	c := s.controller()
	c.kube = interceptor.NewClient(s, interceptor.Funcs{SubResourceCreate: func(ctx context.Context, _ client.Client, _ string, pod, _ client.Object, _ ...client.SubResourceCreateOption) error {
		if stored[corev1.Pod](s, pod.GetName()).Labels[evictionLabel] != evictionFree {
			return apierrors.NewTooManyRequests("the budget is spent", 0)
		}
		return s.Delete(ctx, pod)
	}})
	for _, p := range []*corev1.Pod{pod("a", "machine", "bad"), pod("b", "operator", "bad"), pod("c", "machine", "bad", corev1.ContainersReady), pod("d", "operator", "bad", corev1.ContainersReady)} {
		s.add(p)
		require.NoError(t, c.evict(t.Context(), p))
		require.Equal(t, !has(p, corev1.ContainersReady), isGone[corev1.Pod](s, p.Name), p.Name)
	}
}

func (s shop) editRecord(change func(*fleet.Cluster)) {
	record, err := s.bed.Store.Get(s.t.Context(), "shop")
	require.NoError(s.t, err)
	change(&record.Cluster)
	_, err = s.bed.Store.Put(s.t.Context(), record, nil)
	require.NoError(s.t, err)
}

func marked(e fleet.Eviction) func(*fleet.Cluster) {
	return func(c *fleet.Cluster) { c.Members[0].Evict = &e }
}

// replaced gives the first member a successor. With no remains, its volume has been deleted too.
func replaced(remains ...fleet.Retired) func(*fleet.Cluster) {
	return func(c *fleet.Cluster) {
		for _, r := range remains {
			r.Volume, r.Member = c.Members[0].Volume, c.Members[0].ID
			c.Retired = append(c.Retired, r)
		}
		c.Members[0] = fleet.Member{Volume: fleet.NewVolumeID("shop", 4), ID: fleet.NewMemberID(1, 4), Role: fleet.Voter, Machine: "z0r0m1"}
	}
}

func (s shop) markUnwell() { s.editRecord(marked(fleet.Eviction{Unwell: true})) }

func TestOnlyTheReleaseOnWhichAMemberFellSickIsStopped(t *testing.T) {
	bubble.Run(t, testOnlyTheReleaseOnWhichAMemberFellSickIsStopped)
}

func testOnlyTheReleaseOnWhichAMemberFellSickIsStopped(t *testing.T) {
	s, pass := startRoll(t)
	s.markUnwell()
	require.Equal(t, corev1.ConditionTrue, pass(worldWith(message.Healthy, "192.0.2.1")).Status)

	s, pass = startRoll(t)
	pass(worldWith(message.Degraded, "192.0.2.1"))
	s.markUnwell()
	require.Equal(t, upgradeStopped, pass(worldWith(message.Degraded, "192.0.2.1")).Reason)
}

func TestOnlyAMembersOwnFaultStopsARoll(t *testing.T) {
	away, damaged := fleet.Refuse(fleet.OutOfReach, "its place is sick").Error(), fleet.Refuse(fleet.Damaged, "its log can't be read").Error()
	for name, test := range map[string]struct {
		change func(*fleet.Cluster)
		stops  bool
	}{
		"it rejoins after a recovery":       {func(c *fleet.Cluster) { c.Members[0].Role = fleet.Learner }, false},
		"it was out of reach":               {marked(fleet.Eviction{Why: away, Away: true}), false},
		"it is to move, and has no place":   {marked(fleet.Eviction{Why: "dana asked"}), false},
		"it was replaced for being away":    {replaced(fleet.Retired{Why: away}), false},
		"it has moved, and left no volume":  {replaced(), false},
		"it is to be replaced for its data": {marked(fleet.Eviction{Why: damaged}), true},
		"it was replaced for its data":      {replaced(fleet.Retired{Why: damaged}), true},
		"it was replaced for being unwell":  {replaced(fleet.Retired{Unwell: true}), true},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			s, pass := startRoll(t)
			pass(worldWith(message.Degraded, "192.0.2.1"))
			s.editRecord(test.change)
			require.Equal(t, corev1.ConditionFalse, pass(worldWith(message.Degraded, "192.0.2.1")).Status)
			gate := pass(worldWith(message.Healthy, "192.0.2.1"))
			require.Equal(t, test.stops, gate.Reason == upgradeStopped, gate.Message)
			require.Equal(t, !test.stops, gate.Status == corev1.ConditionTrue)
		}))
	}
}

func TestAMemberThatCrashesBeforeItsMachineIsSeenStopsARoll(t *testing.T) {
	bubble.Run(t, testAMemberThatCrashesBeforeItsMachineIsSeenStopsARoll)
}

func testAMemberThatCrashesBeforeItsMachineIsSeenStopsARoll(t *testing.T) {
	s, pass := startRoll(t)
	s.editRecord(func(c *fleet.Cluster) { c.Members[0].Machine = "new-dbfeb4" })
	before, after := worldWith(message.Degraded, "192.0.2.9"), worldWith(message.Healthy, "192.0.2.1")
	before.machines[0].ID, before.machines[0].Host, before.machines[0].Silent = "new-dbfeb4", "192.0.2.9", true
	after.machines[0].ID = "new-dbfeb4"
	pass(before)
	s.markUnwell()
	require.Equal(t, upgradeStopped, pass(after).Reason)
}
