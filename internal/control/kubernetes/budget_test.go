package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/core/maintenance"
	"requorum/internal/core/message"
)

func TestOnlyAPlaceThatIsReadyAndSafeIsFreeOfTheBudget(t *testing.T) {
	p, w := pod("m", "machine", "new"), worldWith(message.Healthy, "192.0.2.1")
	w.Maintenance = &fleet.Maintenance{Place: "a1", Machines: []fleet.MachineID{"z0r0m0"}}
	ready, busy, unsafe := &maintenance.Standing{}, &maintenance.Standing{Busy: []fleet.ClusterName{"shop"}}, &maintenance.Standing{Unsafe: &fleet.Refusal{}}
	require.Equal(t, evictionFree, evictionOf(p, w, ready, true))
	require.Empty(t, evictionOf(p, w, busy, false), "it still has a leader")
	p.Labels[evictionLabel] = evictionFree
	require.Equal(t, evictionFree, evictionOf(p, w, busy, true), "a neighbour that has just stopped is busy for a moment")
	require.Empty(t, evictionOf(p, w, unsafe, true), "a voter elsewhere has failed")
	require.Empty(t, evictionOf(p, unseen, nil, false))
	w.machines[0].Rack = "a2"
	require.Empty(t, evictionOf(p, w, ready, false), "it has moved to another node")
}

func TestAMachineIsHeldWhileOneOfItsClustersCanSpareNoVoter(t *testing.T) {
	s := newServer(t, "etcd")
	s.add(pod("m", "machine", "new", corev1.PodReady))
	labelIn := func(w world) string {
		w.pods = []*corev1.Pod{stored[corev1.Pod](s, "m")}
		require.NoError(t, s.controller().budget(t.Context(), w, time.Now()))
		return stored[corev1.Pod](s, "m").Labels[evictionLabel]
	}
	short := func(members int, host string) world {
		w := worldWith(message.Degraded, host)
		w.clusters["shop"] = message.Summary{State: message.Degraded, Members: members, Voters: members - 1}
		return w
	}
	require.Equal(t, evictionHeld, labelIn(short(3, "192.0.2.1")))
	require.Equal(t, evictionHeld, labelIn(unseen))
	require.Empty(t, labelIn(short(5, "192.0.2.1")))
	require.Empty(t, labelIn(short(3, "192.0.2.2")))
}

func TestAMachineThatRunsIsHeldBeforeItIsReadyUnlessItIsToBeReplaced(t *testing.T) {
	for revision, want := range map[string]string{"new": evictionHeld, "rolled-back": ""} {
		s, w := newServer(t, "etcd"), worldWith(message.Degraded, "192.0.2.1")
		s.add(pod("m", "machine", revision, corev1.ContainersReady))
		s.add(&appsv1.StatefulSet{ObjectMeta: s.named("set"), Status: appsv1.StatefulSetStatus{UpdateRevision: "new"}})
		w.clusters["shop"] = message.Summary{State: message.Degraded, Members: 3, Voters: 2}
		w.pods = []*corev1.Pod{stored[corev1.Pod](s, "m")}
		require.NoError(t, s.controller().budget(t.Context(), w, time.Now()))
		require.Equal(t, want, stored[corev1.Pod](s, "m").Labels[evictionLabel])
	}
}

func TestAMachineIsHeldBeforeAnUnreadyOneGivesTheBudgetBack(t *testing.T) {
	stopped := pod("other", "machine", "new", corev1.ContainersReady)
	stopped.Status.Conditions = append(stopped.Status.Conditions, notRejoined(upgradeStopped, ""))
	for name, c := range map[string]struct {
		other *corev1.Pod
		want  string
	}{
		"its container may restart":      {pod("other", "machine", "new", rejoined), evictionHeld},
		"its gate is about to open":      {pod("other", "machine", "new", corev1.ContainersReady), evictionHeld},
		"it has yet to start":            {pod("other", "machine", "new"), ""},
		"a rollback must be able to act": {stopped, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, w := newServer(t, "etcd"), worldWith(message.Degraded, "192.0.2.1")
			w.clusters["shop"] = message.Summary{State: message.Degraded, Members: 3, Voters: 2}
			machine := w.machines[0]
			machine.ID, machine.Host, c.other.Status.PodIP = "other", "192.0.2.2", "192.0.2.2"
			s.add(pod("m", "machine", "new", corev1.PodReady))
			w.machines, w.pods = append(w.machines, machine), []*corev1.Pod{stored[corev1.Pod](s, "m"), c.other}
			require.NoError(t, s.controller().budget(t.Context(), w, time.Now()))
			require.Equal(t, c.want, stored[corev1.Pod](s, "m").Labels[evictionLabel])
		})
	}
}
