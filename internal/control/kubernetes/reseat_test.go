package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/dynamic/fake"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

func onLostNode() (*corev1.Pod, world) {
	p := pod("requorum-operator-a-0", "operator", "new", rejoined, corev1.ContainersReady)
	p.TypeMeta, p.UID, p.Spec.NodeName = core("Pod"), "first", "lost"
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
	client := fake.NewSimpleDynamicClient(runtime.NewScheme())
	c := &Controller{
		OperatorZones: []string{"a", "b", "c"}, pods: kindOf[corev1.Pod](client, "etcd", "", "v1", "pods"), events: kindOf[corev1.Event](client, "etcd", "", "v1", "events"),
		claims: kindOf[corev1.PersistentVolumeClaim](client, "etcd", "", "v1", "persistentvolumeclaims"),
	}
	p, w := onLostNode()
	require.NoError(t, c.pods.create(t.Context(), p))
	require.NoError(t, c.claims.create(t.Context(), &corev1.PersistentVolumeClaim{TypeMeta: core("PersistentVolumeClaim"), ObjectMeta: metav1.ObjectMeta{Name: "data-" + p.Name}}))
	now := time.Now()
	goneAfter := func(d time.Duration, w world) bool {
		now = now.Add(d)
		require.NoError(t, c.reseat(t.Context(), []*corev1.Pod{p}, w, now))
		_, podErr := c.pods.get(t.Context(), p.Name)
		_, claimErr := c.claims.get(t.Context(), "data-"+p.Name)
		require.Equal(t, podErr == nil, claimErr == nil)
		return apierrors.IsNotFound(podErr)
	}
	require.False(t, goneAfter(0, w))
	require.False(t, goneAfter(reseatAfter, world{}), "the ledger has no quorum, and the wait begins again")
	require.False(t, goneAfter(time.Second, w))
	require.False(t, goneAfter(reseatAfter-time.Second, w))
	require.True(t, goneAfter(time.Second, w))
}
