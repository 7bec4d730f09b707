package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// tend takes one EtcdCluster a step further. life outlasts the pass.
func (c *Controller) tend(ctx, life context.Context, cluster *EtcdCluster, w world) error {
	name := fleet.ClusterName(cluster.Name)
	row, exists := w.clusters[name]
	status, problem := cluster.Status, error(nil)
	if status.isNamesake(row) {
		row = message.Summary{State: message.Unknown}
	}
	switch held, wanted := slices.Contains(cluster.Finalizers, finalizer), cluster.Spec.DeletionPolicy == deleteData; {
	case cluster.awaitsDeletion() && exists && status.UID != "":
		c.deleteCluster(life, cluster)
	case cluster.DeletionTimestamp != nil && !held:
		return nil
	case cluster.DeletionTimestamp != nil, held != wanted:
		problem = c.hold(ctx, cluster, !held)
		if problem == nil || apierrors.IsConflict(problem) {
			return nil // the next pass has a newer copy
		}
	case cluster.isAdopting():
		problem = c.adopt(ctx, life, cluster, w, &status)
	default:
		problem = c.sync(ctx, cluster, w, &status)
	}
	var block *fleet.Block
	if row.State == message.Blocked {
		record, err := access.Read(ctx, c.fleet, api.GetRecord, name)
		block = record.Blocked
		if err != nil {
			return err
		}
	}
	return c.report(ctx, cluster, describe(status, row, block, problem))
}

func (s ClusterStatus) isNamesake(row message.Summary) bool {
	return s.UID != "" && row.UID != "" && s.UID != string(row.UID)
}

// sync gives the fleet the spec, and clients their way in.
func (c *Controller) sync(ctx context.Context, cluster *EtcdCluster, w world, status *ClusterStatus) (err error) {
	name := fleet.ClusterName(cluster.Name)
	row, exists := w.clusters[name]
	switch {
	case !exists && status.UID != "":
		// An empty cluster under its name would pass for the old one with its keys gone.
		return fleet.Refuse(fleet.NotFound, "the fleet no longer has this cluster. To make an empty one, delete this EtcdCluster and create it again")
	case status.isNamesake(row):
		// To follow it unasked would put it under this object's deletion policy, and give its keys to the old one's clients.
		return fleet.Refuse(fleet.NotFound, "the fleet no longer has this cluster, but another of its name. To take that over, delete this EtcdCluster and create it again")
	case status.UID == "" && status.ObservedGeneration == cluster.Generation && row.State == message.Blocked: // it is inherited
	case status.ObservedGeneration != cluster.Generation || status.UID == "" || !status.appliedSince(w.rebuilt):
		if err = c.apply(ctx, cluster, status); err == nil {
			status.noteApplied(w.rebuilt)
		}
	}
	if err != nil || !exists || status.UID == "" {
		return err
	}
	return c.expose(ctx, cluster, w.routes[name].Port, status)
}

// reapplied is the condition that names the last rebuild of the ledger since which the spec has been applied.
// A rebuild may bring back an older spec, or none.
const reapplied = "Reapplied"

func sinceRebuild(at time.Time) string {
	return "The spec has been applied since the ledger's rebuild of " + at.UTC().Format(time.RFC3339Nano)
}

func (s ClusterStatus) appliedSince(rebuilt time.Time) bool {
	noted := meta.FindStatusCondition(s.Conditions, reapplied)
	return rebuilt.IsZero() || noted != nil && noted.Message == sinceRebuild(rebuilt)
}

func (s *ClusterStatus) noteApplied(rebuilt time.Time) {
	if !rebuilt.IsZero() {
		s.Conditions = slices.Clone(s.Conditions)
		meta.SetStatusCondition(&s.Conditions, metav1.Condition{Type: reapplied, Status: metav1.ConditionTrue, Reason: "LedgerRebuilt", Message: sinceRebuild(rebuilt)})
	}
}

// apply makes or changes the cluster. It adopts one of that name which an earlier EtcdCluster left.
func (c *Controller) apply(ctx context.Context, cluster *EtcdCluster, status *ClusterStatus) error {
	spec, err := cluster.fleetSpec()
	if err != nil {
		return err
	}
	if _, err := c.fleet.Apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{spec}}); err != nil {
		return err
	}
	record, err := access.Read(ctx, c.fleet, api.GetRecord, spec.Name)
	if err != nil {
		return err
	}
	status.ObservedGeneration = cluster.Generation
	if !record.Inherited { // its restore gives it the UID that lasts
		status.UID = string(record.UID)
	}
	return nil
}

// describe returns the status for a row of the fleet's list, which is zero if it has none yet.
func describe(status ClusterStatus, row message.Summary, block *fleet.Block, problem error) ClusterStatus {
	state := cmp.Or(row.State, message.Creating)
	if fleet.ReasonOf(problem) == fleet.NotFound {
		state = message.Unknown
	}
	status.State, status.Generation, status.Voters = string(state), int64(row.Generation), row.Voters
	status.Plan, status.GuaranteedIndex, status.GuaranteedRevision = "", 0, 0
	var why string
	if block != nil {
		status.Plan, status.GuaranteedIndex, status.GuaranteedRevision, why = block.Plan, int64(block.Guaranteed.Index), int64(block.GuaranteedRevision), block.Why
	}
	status.Conditions = slices.Clone(status.Conditions)
	set := func(kind string, holds bool, reason, text string) {
		is := map[bool]metav1.ConditionStatus{true: metav1.ConditionTrue, false: metav1.ConditionFalse}[holds]
		if state == message.Unknown && kind != "Synced" {
			is = metav1.ConditionUnknown
		}
		meta.SetStatusCondition(&status.Conditions, metav1.Condition{Type: kind, Status: is, Reason: reason, Message: text, ObservedGeneration: status.ObservedGeneration})
	}
	set("Available", (state == message.Healthy || state == message.Degraded) && status.Endpoint != "", string(state), "")
	set("Degraded", state == message.Degraded || state == message.Full, string(state), "")
	set("Recovering", state == message.Recovering, string(state), "")
	set("Blocked", state == message.Blocked || state == message.Disputed, string(state), why)
	set("Disputed", state == message.Disputed, string(state), "")
	if row.Unarchived {
		set("BackedUp", false, "Behind", "Its log is not reaching the backup store.")
	} else {
		set("BackedUp", state != message.Creating, string(state), "")
	}
	if problem != nil {
		set("Synced", false, "Failed", problem.Error())
	} else {
		set("Synced", true, "Applied", "")
	}
	return status
}

// errNoFleet keeps the cause out, since its words change from one pass to the next.
var errNoFleet = errors.New("no operator answers with a quorum of the ledger; the controller's log says more")

func unknown(cluster *EtcdCluster, why error) ClusterStatus {
	s := cluster.Status
	return describe(s, message.Summary{State: message.Unknown, Generation: fleet.Generation(s.Generation)}, nil, why)
}

func (c *Controller) report(ctx context.Context, cluster *EtcdCluster, status ClusterStatus) error {
	was, next := cluster.Status, *cluster
	next.Status = status
	if reflect.DeepEqual(was, status) {
		return nil
	}
	if err := c.clusters.update(ctx, &next, "status"); err != nil {
		return err
	}
	if was.Generation != 0 && status.Generation > was.Generation {
		c.tell(ctx, cluster.TypeMeta, cluster.ObjectMeta, false, "Recovered", fmt.Sprintf("It lost its quorum, and generation %d has begun", status.Generation))
	}
	if was.State != status.State {
		text := fmt.Sprintf("%d of %d voters are running", status.Voters, cluster.Spec.Members)
		if blocked := meta.FindStatusCondition(status.Conditions, "Blocked"); blocked.Message != "" {
			text = blocked.Message
		}
		c.tell(ctx, cluster.TypeMeta, cluster.ObjectMeta, status.State != string(message.Healthy) && status.State != string(message.Creating), status.State, text)
	}
	return nil
}
