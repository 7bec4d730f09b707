package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// rejoined is a readiness gate of the operators' and machines' pods. Their disruption budgets count
// a new pod only once the fleet could spare the next.
const rejoined corev1.PodConditionType = group + "/rejoined"

// pace opens the gates of the pods that have rejoined, and replaces one that is out of date. The
// StatefulSets don't do that themselves, since each zone's would go at the same time.
func (c *Controller) pace(ctx context.Context, w world) (failures error) {
	var sets appsv1.StatefulSetList
	if err := c.kube.List(ctx, &sets, client.InNamespace(c.Namespace)); err != nil {
		return err
	}
	pods := slices.DeleteFunc(slices.Clone(w.pods), func(p *corev1.Pod) bool { return len(p.Spec.ReadinessGates) == 0 })
	outdated := outdatedAmong(pods, pointers(sets.Items))
	for _, pod := range pods {
		if has(pod, rejoined) || pod.DeletionTimestamp != nil {
			continue
		}
		ahead := len(outdated) > 0 && !slices.Contains(outdated, pod)
		if ahead {
			c.tellCrash(pod)
		}
		failures = errors.Join(failures, about(pod.Name, c.openGate(ctx, pod, w, ahead && isMachine(pod))))
	}
	return errors.Join(failures, c.evict(ctx, nextToReplace(pods, pointers(sets.Items), w)))
}

// openGate sets a pod's condition. One that is on trial runs a release that others have yet to get.
func (c *Controller) openGate(ctx context.Context, pod *corev1.Pod, w world, onTrial bool) (err error) {
	was := conditionOf(pod, rejoined)
	is := was
	if onTrial {
		is, err = c.trial(ctx, pod, w)
	} else if hasRejoined(pod, w) && was.Reason != upgradeStopped {
		is = corev1.PodCondition{Type: rejoined, Status: corev1.ConditionTrue}
	}
	is.LastTransitionTime, is.ObservedGeneration = was.LastTransitionTime, was.ObservedGeneration
	if is == was {
		return err
	}
	next := pod.DeepCopy()
	is.LastTransitionTime = metav1.Now()
	next.Status.Conditions = append(slices.DeleteFunc(next.Status.Conditions, func(c corev1.PodCondition) bool { return c.Type == rejoined }), is)
	if err = c.kube.Status().Update(ctx, next); err == nil && is.Reason == upgradeStopped {
		slog.Error("the upgrade has stopped", "pod", pod.Name, "why", is.Message)
		c.tell(next, true, upgradeStopped, is.Message)
	}
	return err
}

// evict respects the budget, and so a drain that is under way. The pod may be nil.
func (c *Controller) evict(ctx context.Context, pod *corev1.Pod) error {
	if pod == nil {
		return nil
	}
	ask := func() error {
		return c.kube.SubResource("eviction").Create(ctx, pod, &policyv1.Eviction{DeleteOptions: metav1.NewPreconditionDeleteOptions(string(pod.UID))})
	}
	err := ask()
	// Two pods that don't run overspend their budget, and each would then wait for the other for good.
	if apierrors.IsTooManyRequests(err) && !has(pod, corev1.ContainersReady) {
		if !isMachine(pod) {
			err = c.kube.Delete(ctx, pod.DeepCopy(), client.Preconditions{UID: &pod.UID, ResourceVersion: &pod.ResourceVersion})
		} else if err = c.label(ctx, pod, evictionFree); err == nil {
			err = ask()
		}
	}
	if err == nil {
		slog.Info("replacing a pod that is out of date", "pod", pod.Name)
	} else if apierrors.IsTooManyRequests(err) {
		return nil
	}
	return about(pod.Name, err)
}

func conditionOf(pod *corev1.Pod, kind corev1.PodConditionType) (none corev1.PodCondition) {
	if i := slices.IndexFunc(pod.Status.Conditions, func(c corev1.PodCondition) bool { return c.Type == kind }); i >= 0 {
		return pod.Status.Conditions[i]
	}
	return none
}

func has(pod *corev1.Pod, kind corev1.PodConditionType) bool {
	return conditionOf(pod, kind).Status == corev1.ConditionTrue
}

func isMachine(pod *corev1.Pod) bool { return pod.Labels[partLabel] == "machine" }

func isUnready(pod *corev1.Pod) bool {
	return !has(pod, corev1.PodReady) || pod.DeletionTimestamp != nil
}

// hasRejoined reports whether an operator works, or a machine answers and all of its clusters are at full size.
func hasRejoined(pod *corev1.Pod, w world) bool {
	if !has(pod, corev1.ContainersReady) || pod.DeletionTimestamp != nil {
		return false
	}
	if pod.Labels[partLabel] == "operator" {
		return slices.Contains(w.Operators, fleet.OperatorID("operator-"+pod.Labels[zoneLabel]))
	}
	_, answers := w.machineIn(pod)
	return answers && !slices.ContainsFunc(w.clustersOn(pod), func(name fleet.ClusterName) bool { return unsettled(w.clusters[name]) })
}

// unsettled is false for a cluster that waits for a person, which must not hold every other pod up.
func unsettled(row message.Summary) bool {
	return row.State == message.Degraded || row.State == message.Full && row.Voters < row.Members || lacksQuorum(row)
}

func lacksQuorum(row message.Summary) bool {
	return row.State == message.Recovering || row.State == message.Unknown
}

// nextToReplace returns an outdated pod, operators first, while nothing else is disturbed. A new pod that
// fails stops the roll. Once the release is rolled back or mended, that pod is outdated too, and goes first.
func nextToReplace(pods []*corev1.Pod, sets []*appsv1.StatefulSet, w world) *corev1.Pod {
	wanted, outdated := 0, outdatedAmong(pods, sets)
	for _, set := range sets {
		wanted += int(*set.Spec.Replicas)
	}
	unready := slices.DeleteFunc(slices.Clone(pods), func(p *corev1.Pod) bool { return !isUnready(p) })
	mustStay := func(p *corev1.Pod) bool {
		// One that runs may have members that others depend on, though it has never rejoined.
		spare := !has(p, corev1.ContainersReady) || !has(p, rejoined) && len(unready) == 1 && !w.unseen && !slices.ContainsFunc(w.Clusters, lacksQuorum)
		return !spare || p.DeletionTimestamp != nil || !slices.Contains(outdated, p)
	}
	// A pod that was mended can't rejoin while another that the same release broke has its clusters' other members.
	down := slices.DeleteFunc(slices.Clone(unready), func(p *corev1.Pod) bool { return has(p, corev1.ContainersReady) })
	switch {
	case len(outdated) == 0, len(pods) < wanted:
		return nil
	case len(down) > 0 && !slices.ContainsFunc(down, func(p *corev1.Pod) bool { return mustStay(p) || has(p, rejoined) }):
		outdated = down
	case slices.ContainsFunc(unready, mustStay):
		return nil
	case len(unready) > 0:
		outdated = unready
	case w.unseen, w.Maintenance.Active(time.Now()), slices.ContainsFunc(w.Clusters, unsettled):
		return nil
	}
	return slices.MinFunc(outdated, func(a, b *corev1.Pod) int {
		return cmp.Or(-cmp.Compare(a.Labels[partLabel], b.Labels[partLabel]), cmp.Compare(a.Name, b.Name))
	})
}

func outdatedAmong(pods []*corev1.Pod, sets []*appsv1.StatefulSet) []*corev1.Pod {
	revisions := map[string]string{}
	for _, set := range sets {
		revisions[set.Name] = set.Status.UpdateRevision
	}
	return slices.DeleteFunc(slices.Clone(pods), func(p *corev1.Pod) bool {
		owner := metav1.GetControllerOf(p)
		return owner == nil || revisions[owner.Name] == "" || p.Labels[appsv1.StatefulSetRevisionLabel] == revisions[owner.Name]
	})
}
