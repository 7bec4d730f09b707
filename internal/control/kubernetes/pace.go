package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
)

// rejoined is a readiness gate of the operators' and machines' pods. Their disruption budgets count
// a new pod only once the fleet could spare the next.
const rejoined corev1.PodConditionType = group + "/rejoined"

// pace opens the gates of the pods that have rejoined, and replaces one that is out of date. The
// StatefulSets don't do that themselves, since each zone's would go at the same time.
func (c *Controller) pace(ctx context.Context, w world) (failures error) {
	pods := c.statefulPods()
	for _, pod := range pods {
		if !has(pod, rejoined) && hasRejoined(pod, w) {
			next := pod.DeepCopy()
			next.Status.Conditions = append(next.Status.Conditions, corev1.PodCondition{Type: rejoined, Status: corev1.ConditionTrue, LastTransitionTime: metav1.Now()})
			failures = errors.Join(failures, about(pod.Name, c.pods.update(ctx, next, "status")))
		}
	}
	return errors.Join(failures, c.evict(ctx, nextToReplace(pods, c.sets.all(), w)))
}

func (c *Controller) statefulPods() []*corev1.Pod {
	return slices.DeleteFunc(c.pods.all(), func(p *corev1.Pod) bool { return len(p.Spec.ReadinessGates) == 0 })
}

// evict respects the budget, and so a drain that is under way. The pod may be nil.
func (c *Controller) evict(ctx context.Context, pod *corev1.Pod) error {
	if pod == nil {
		return nil
	}
	err := c.pods.create(ctx, &map[string]any{
		"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]any{"name": pod.Name},
		"deleteOptions": map[string]any{"preconditions": map[string]any{"uid": string(pod.UID)}},
	}, "eviction")
	if err == nil {
		slog.Info("replacing a pod that is out of date", "pod", pod.Name)
	} else if apierrors.IsTooManyRequests(err) {
		return nil
	}
	return about(pod.Name, err)
}

func has(pod *corev1.Pod, condition corev1.PodConditionType) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(c corev1.PodCondition) bool { return c.Type == condition && c.Status == corev1.ConditionTrue })
}

// hasRejoined reports whether an operator works, or a machine answers and all of its clusters are at full size.
func hasRejoined(pod *corev1.Pod, w world) bool {
	if !has(pod, corev1.ContainersReady) || pod.DeletionTimestamp != nil {
		return false
	}
	if pod.Labels[partLabel] == "operator" {
		return slices.Contains(w.Operators, fleet.OperatorID("operator-"+pod.Labels[zoneLabel]))
	}
	if !slices.ContainsFunc(w.machines, func(m hosts.MachineState) bool { return m.Host == pod.Status.PodIP && !m.Silent }) {
		return false
	}
	for name, route := range w.routes {
		here := slices.ContainsFunc(route.Members, func(a fleet.Address) bool {
			host, _, _ := net.SplitHostPort(a.Client) // the driver joined it
			return host == pod.Status.PodIP
		})
		if row := w.clusters[name]; here && unsettled(row) {
			return false
		}
	}
	return true
}

// unsettled is false for a cluster that waits for a person, which must not hold every other pod up.
func unsettled(row message.Summary) bool {
	return row.State == message.Degraded || lacksQuorum(row)
}

func lacksQuorum(row message.Summary) bool {
	return row.State == message.Recovering || row.State == message.Unknown
}

// nextToReplace returns an outdated pod, operators first, while nothing else is disturbed. A new pod that
// fails stops the roll. Once the release is rolled back or mended, that pod is outdated too, and goes first.
func nextToReplace(pods []*corev1.Pod, sets []*appsv1.StatefulSet, w world) *corev1.Pod {
	wanted, revisions := 0, map[string]string{}
	for _, set := range sets {
		wanted, revisions[set.Name] = wanted+int(*set.Spec.Replicas), set.Status.UpdateRevision
	}
	outdated := slices.DeleteFunc(slices.Clone(pods), func(p *corev1.Pod) bool {
		owner := metav1.GetControllerOf(p)
		return owner == nil || revisions[owner.Name] == "" || p.Labels[appsv1.StatefulSetRevisionLabel] == revisions[owner.Name]
	})
	unready := slices.DeleteFunc(slices.Clone(pods), func(p *corev1.Pod) bool { return has(p, corev1.PodReady) && p.DeletionTimestamp == nil })
	mustStay := func(p *corev1.Pod) bool {
		// One that runs may have members that others depend on, though it has never rejoined.
		spare := !has(p, corev1.ContainersReady) || !has(p, rejoined) && len(unready) == 1 && !w.unseen && !slices.ContainsFunc(w.Clusters, lacksQuorum)
		return !spare || p.DeletionTimestamp != nil || !slices.Contains(outdated, p)
	}
	switch {
	case len(outdated) == 0, len(pods) < wanted, slices.ContainsFunc(unready, mustStay):
		return nil
	case len(unready) > 0:
		outdated = unready
	case w.unseen, slices.ContainsFunc(w.Clusters, unsettled):
		return nil
	}
	return slices.MinFunc(outdated, func(a, b *corev1.Pod) int {
		return cmp.Or(-cmp.Compare(a.Labels[partLabel], b.Labels[partLabel]), cmp.Compare(a.Name, b.Name))
	})
}
