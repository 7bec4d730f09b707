package kubernetes

import (
	"context"
	"errors"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/core/maintenance"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// evictionLabel takes a machine's pod out of the budget of one at a time, in which it then counts as unavailable. So it also holds up all that stay in.
// With evictionFree it has no budget, and with evictionHeld one that allows nothing.
const evictionLabel, evictionFree, evictionHeld = group + "/eviction", "free", "held"

// budget tells `kubectl drain` what the fleet knows and the pods' readiness does not show.
func (c *Controller) budget(ctx context.Context, w world, now time.Time) (failures error) {
	var sets appsv1.StatefulSetList
	if err := c.kube.List(ctx, &sets, client.InNamespace(c.Namespace)); err != nil {
		return err
	}
	var place *maintenance.Standing
	if w.Maintenance.Active(now) {
		standing, err := access.Read(ctx, c.fleet, api.SurveyPlace, w.Maintenance.Place)
		if err == nil {
			place = &standing
		} else if fleet.ReasonOf(err) != fleet.NotFound { // a drained node is no place any more
			failures = err
		}
	}
	pods := slices.DeleteFunc(slices.Clone(w.pods), func(p *corev1.Pod) bool { return !isMachine(p) })
	spent, outdated := slices.ContainsFunc(pods, w.staysUnready), outdatedAmong(pods, pointers(sets.Items))
	for _, pod := range pods {
		// Kubernetes lets an unready pod go even from a spent budget, though its members may vote. A rollback depends on that.
		_, answers := w.machineIn(pod)
		slipsThrough := isUnready(pod) && answers && !slices.Contains(outdated, pod)
		err := c.label(ctx, pod, evictionOf(pod, w, place, spent && !slipsThrough))
		failures = errors.Join(failures, about(pod.Name, client.IgnoreNotFound(err)))
	}
	return failures
}

// staysUnready reports whether a pod spends the budget until the next pass at least. One whose gate is open,
// or is about to be, can be ready at any moment.
func (w world) staysUnready(pod *corev1.Pod) bool {
	opens := has(pod, rejoined) || hasRejoined(pod, w) && conditionOf(pod, rejoined).Reason != upgradeStopped
	return pod.DeletionTimestamp != nil || isUnready(pod) && !opens
}

// label sets the evictionLabel of a pod, unless that has changed since it was read.
func (c *Controller) label(ctx context.Context, pod *corev1.Pod, label string) error {
	if label == pod.Labels[evictionLabel] {
		return nil
	}
	next := pod.DeepCopy()
	next.Labels[evictionLabel] = label
	if label == "" {
		delete(next.Labels, evictionLabel)
	}
	return c.kube.Patch(ctx, next, client.MergeFromWithOptions(pod, client.MergeFromWithOptimisticLock{}))
}

// evictionOf returns a machine's evictionLabel. place is nil unless one is in maintenance, and spent is set while the budget allows nothing anyway.
func evictionOf(pod *corev1.Pod, w world, place *maintenance.Standing, spent bool) string {
	was := pod.Labels[evictionLabel]
	machine, _ := w.machineIn(pod)
	// A pod that has been drained to another node has left its rack, though its machine is still listed.
	inside := place != nil && w.Maintenance.Has(machine.ID) && (fleet.Site{Zone: machine.Zone, Rack: machine.Rack, Machine: machine.ID}).In(w.Maintenance.Place)
	switch {
	case inside && place.Unsafe == nil && (len(place.Busy) == 0 || was == evictionFree):
		return evictionFree
	case spent:
		return ""
	case w.unseen && was == evictionHeld, slices.ContainsFunc(w.clustersOn(pod), w.sparesNoVoter):
		return evictionHeld
	}
	return ""
}

func (w world) sparesNoVoter(name fleet.ClusterName) bool {
	row := w.clusters[name]
	return unsettled(row) && row.Voters <= fleet.Majority(row.Members)
}
