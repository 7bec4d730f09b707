package kubernetes

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// The reasons for which a new machine's pod has not rejoined. With awaitingMembers, the message lists their volumes.
const awaitingMembers, upgradeStopped = "AwaitingMembers", "UpgradeStopped"

// trial follows the members that a machine had when it started on a new release, and returns its pod's next condition.
// That their clusters are whole again proves nothing, since those regrow elsewhere if the members can't start.
func (c *Controller) trial(ctx context.Context, pod *corev1.Pod, w world) (corev1.PodCondition, error) {
	was := conditionOf(pod, rejoined)
	machines := w.machinesOf(pod)
	if was.Reason == upgradeStopped || len(machines) == 0 {
		return was, nil
	}
	awaited := strings.Fields(was.Message)
	if was.Reason != awaitingMembers {
		for _, machine := range machines {
			voters, err := c.votersOn(ctx, machine.ID, w.hosted[machine.Host])
			if err != nil {
				return was, err
			}
			awaited = append(awaited, voters...)
		}
	}
	// They are listed before the machine runs, since a member that crashes is marked within seconds of that.
	if _, answers := w.machineIn(pod); !answers {
		return notRejoined(awaitingMembers, strings.Join(awaited, " ")), nil
	}
	var pending []string
	for _, text := range awaited {
		volume := fleet.VolumeID(text)
		// A record that is asked for alone may be older than the world, and the verdict is final.
		history, err := access.Read(ctx, c.fleet, api.GetHistory, volume.Cluster())
		switch record := history.Record; {
		case err != nil && fleet.ReasonOf(err) != fleet.NotFound:
			return was, err
		case record.UID == "" || record.Deleting:
		case failedSince(record, volume, pod.CreationTimestamp.Time):
			return notRejoined(upgradeStopped, fmt.Sprintf("The member %s did not come back on the new release. %s To go on regardless, delete this pod.", volume, stopped)), nil
		case unsettled(w.clusters[volume.Cluster()]):
			pending = append(pending, text)
		}
	}
	if len(pending) == 0 && hasRejoined(pod, w) {
		return corev1.PodCondition{Type: rejoined, Status: corev1.ConditionTrue}, nil
	}
	return notRejoined(awaitingMembers, strings.Join(pending, " ")), nil
}

// failedSince reports whether a member was given up for a fault of its own. Members also leave because their place is
// silent or sick, or by choice, and a recovery takes their votes for a while. None of that speaks against a release.
func failedSince(c fleet.Cluster, v fleet.VolumeID, since time.Time) bool {
	if m := c.Member(v); m != nil {
		return m.Evict != nil && (m.Evict.Unwell || namesDefect(m.Evict.Why))
	}
	// Only its setback outlasts its volume.
	return slices.ContainsFunc(c.Retired, func(r fleet.Retired) bool { return r.Volume == v && (r.Unwell || namesDefect(r.Why)) }) ||
		slices.ContainsFunc(c.Setbacks, func(s fleet.Setback) bool { return s.Volume == v && s.Until.After(since) })
}

// namesDefect reads the reason with which a stored refusal begins. RolledBack is none, since a stalled machine's
// volume can seem so after a recovery.
func namesDefect(why string) bool {
	reason, _, _ := strings.Cut(why, ":")
	return slices.Contains([]fleet.Reason{fleet.Empty, fleet.Damaged, fleet.Foreign, fleet.Duplicate, fleet.Unchecked, fleet.Diverged}, fleet.Reason(reason))
}

const stopped = "No more pods are replaced: run `helm rollback`, or upgrade to a release that mends it."

func notRejoined(reason, message string) corev1.PodCondition {
	return corev1.PodCondition{Type: rejoined, Status: corev1.ConditionFalse, Reason: reason, Message: message}
}

// votersOn leaves out those that are to be replaced already, for which this release is not to blame.
func (c *Controller) votersOn(ctx context.Context, machine fleet.MachineID, clusters []fleet.ClusterName) (volumes []string, _ error) {
	for _, name := range slices.Compact(slices.Clone(clusters)) {
		record, err := c.record(ctx, name)
		if err != nil {
			return nil, err
		}
		for _, m := range record.Members {
			if m.Machine == machine && m.Role == fleet.Voter && m.Evict == nil {
				volumes = append(volumes, string(m.Volume))
			}
		}
	}
	return volumes, nil
}

// tellCrash says why the roll waits for a new pod, each time that one of its containers has ended.
func (c *Controller) tellCrash(pod *corev1.Pod) {
	for _, container := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
		if crash := fmt.Sprint(pod.UID, container.Name, container.RestartCount); container.RestartCount > 0 && !container.Ready && c.crashes[pod.Name] != crash {
			c.crashes[pod.Name] = crash
			c.tell(pod, true, upgradeStopped, fmt.Sprintf("Its container %s keeps ending on the new release. %s", container.Name, stopped))
		}
	}
}
