package kubernetes

import (
	"context"
	"log/slog"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

// reseatAfter outlasts a node's reboot. A new replica costs one copy of the ledger.
const reseatAfter = 10 * time.Minute

// reseat replaces an operator that is stuck on a lost node, with its disk. Its StatefulSet makes the next in
// the same zone, so no zone gains a replica, and the ledger takes that in as a learner under a new ID.
func (c *Controller) reseat(ctx context.Context, pods []*corev1.Pod, w world, now time.Time) error {
	pod := stuckOperator(pods, len(c.OperatorZones), w)
	if pod == nil || pod.UID != c.stuck.pod {
		c.stuck = (stuck{})
		if pod != nil {
			c.stuck = stuck{pod.UID, now}
		}
		return nil
	}
	if now.Sub(c.stuck.since) < reseatAfter {
		return nil
	}
	// The claim goes first, or the next pod would wait for the lost node to give the disk up.
	claim := &corev1.PersistentVolumeClaim{ObjectMeta: metav1.ObjectMeta{Namespace: pod.Namespace, Name: "data-" + pod.Name}}
	if err := c.kube.Delete(ctx, claim); client.IgnoreNotFound(err) != nil {
		return about(pod.Name, err)
	}
	err := c.kube.Delete(ctx, pod.DeepCopy(), client.GracePeriodSeconds(0), client.Preconditions{UID: &pod.UID})
	if err == nil {
		slog.Warn("replaced an operator that was stuck on a lost node", "pod", pod.Name, "node", pod.Spec.NodeName)
		c.tell(pod, true, "Replaced", "Its node was lost for "+reseatAfter.String()+", so it gets a new disk and a copy of the ledger")
		c.stuck = stuck{}
	}
	return about(pod.Name, err)
}

// stuckOperator returns one that a new pod would bring back, while the ledger can spare its disk. One that
// crashes on a live node would only crash again, and a zone with no live machine may have no node at all.
func stuckOperator(pods []*corev1.Pod, operators int, w world) (first *corev1.Pod) {
	if len(w.Operators) < fleet.Majority(operators) {
		return nil
	}
	for _, pod := range pods {
		zone := pod.Labels[zoneLabel]
		// Only a kubelet changes ContainersReady, and a node's silence ends only Ready.
		lost := has(pod, rejoined) && has(pod, corev1.ContainersReady) && !has(pod, corev1.PodReady) || pod.Spec.NodeName == ""
		alive := slices.ContainsFunc(w.machines, func(m hosts.MachineState) bool { return string(m.Zone) == zone && !m.Silent })
		works := slices.Contains(w.Operators, fleet.OperatorID("operator-"+zone))
		if pod.Labels[partLabel] == "operator" && lost && alive && !works && (first == nil || pod.Name < first.Name) {
			first = pod
		}
	}
	return first
}

// stuck is an operator's pod, and since when every pass has found it so.
type stuck struct {
	pod   types.UID
	since time.Time
}
