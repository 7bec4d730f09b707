package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

func onLostNode() (*corev1.Pod, world) {
	p := pod("requorum-operator-a-0", "operator", "new", rejoined, corev1.ContainersReady)
	p.UID, p.Spec.NodeName = "first", "lost"
	w := world{machines: []hosts.MachineState{{Machine: hosts.Machine{Zone: "a"}}}}
	w.Operators = []fleet.OperatorID{"operator-b", "operator-c"}
	return p, w
}

func TestOnlyAnOperatorThatANewPodWouldBringBackIsReplaced(t *testing.T) {
	for why, change := range map[string]func(*corev1.Pod, *world){
		"it works":                func(_ *corev1.Pod, w *world) { w.Operators = append(w.Operators, "operator-a") },
		"a rescue may need it":    func(_ *corev1.Pod, w *world) { w.Operators = w.Operators[:1] },
		"its whole zone is dead":  func(_ *corev1.Pod, w *world) { w.machines[0].Silent = true },
		"it crashes":              func(p *corev1.Pod, _ *world) { p.Status.Conditions = p.Status.Conditions[:1] },
		"it is still catching up": func(p *corev1.Pod, _ *world) { p.Status.Conditions = p.Status.Conditions[1:] },
		"it holds tenants' data":  func(p *corev1.Pod, _ *world) { p.Labels[partLabel] = "machine" },
		"its node answers the API": func(p *corev1.Pod, _ *world) {
			p.Status = pod("", "", "", rejoined, corev1.ContainersReady, corev1.PodReady).Status
		},
	} {
		p, w := onLostNode()
		require.Same(t, p, stuckOperator([]*corev1.Pod{p}, 3, w))
		change(p, &w)
		require.Nil(t, stuckOperator([]*corev1.Pod{p}, 3, w), why)
	}
}

func TestAnOperatorThatStaysStuckLosesItsPodAndItsClaim(t *testing.T) {
	kube := newServer(t, "etcd")
	c := kube.controller()
	p, w := onLostNode()
	kube.add(p)
	kube.add(&corev1.PersistentVolumeClaim{ObjectMeta: kube.named("data-" + p.Name)})
	now := time.Now()
	goneAfter := func(d time.Duration, w world) bool {
		now = now.Add(d)
		require.NoError(t, c.reseat(t.Context(), []*corev1.Pod{p}, w, now))
		gone := isGone[corev1.Pod](kube, p.Name)
		require.Equal(t, gone, isGone[corev1.PersistentVolumeClaim](kube, "data-"+p.Name))
		return gone
	}
	require.False(t, goneAfter(0, w))
	require.False(t, goneAfter(reseatAfter, world{}), "the ledger has no quorum, and the wait begins again")
	require.False(t, goneAfter(time.Second, w))
	require.False(t, goneAfter(reseatAfter-time.Second, w))
	require.True(t, goneAfter(time.Second, w))
}
