package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"requorum/internal/cli/access"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// finalizer holds an EtcdCluster whose data is to be deleted with it.
const finalizer, deleteData = group + "/delete-data", "Delete"

// tend takes one EtcdCluster a step further. life outlasts the pass.
func (c *Controller) tend(ctx, life context.Context, cluster *EtcdCluster, w world) error {
	name := fleet.ClusterName(cluster.Name)
	row, exists := w.clusters[name]
	switch held, wanted := slices.Contains(cluster.Finalizers, finalizer), cluster.Spec.DeletionPolicy == deleteData; {
	case cluster.DeletionTimestamp != nil && held && wanted && exists && cluster.Status.UID != "":
		c.deleteCluster(life, cluster)
		return nil
	case cluster.DeletionTimestamp != nil && !held:
		return nil
	case cluster.DeletionTimestamp != nil, held != wanted:
		return c.hold(ctx, cluster, !held)
	}
	status, problem := cluster.Status, error(nil)
	switch {
	case !exists && status.UID != "":
		// An empty cluster under its name would pass for the old one with its keys gone.
		problem = fleet.Refuse(fleet.NotFound, "the fleet no longer has this cluster. To make an empty one, delete this EtcdCluster and create it again")
	case status.ObservedGeneration != cluster.Generation || status.UID == "":
		problem = c.apply(ctx, cluster, &status)
	}
	if problem == nil && exists {
		problem = c.expose(ctx, cluster, w.routes[name].Port, &status)
	}
	var block *fleet.Block
	if row.State == message.Blocked {
		record, err := access.Read(ctx, c.fleet, api.GetRecord, name)
		if block = record.Blocked; err != nil {
			return err
		}
	}
	return c.report(ctx, cluster, describe(status, row, block, problem))
}

func (c *Controller) hold(ctx context.Context, cluster *EtcdCluster, on bool) error {
	next := *cluster
	if next.Finalizers = slices.DeleteFunc(slices.Clone(next.Finalizers), func(f string) bool { return f == finalizer }); on {
		next.Finalizers = append(next.Finalizers, finalizer)
	}
	return c.clusters.update(ctx, &next)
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
	if err == nil {
		status.ObservedGeneration, status.UID = cluster.Generation, string(record.UID)
	}
	return err
}

// deleteCluster works in the background, since a last backup can take long. A cluster that can't be
// backed up stays until a person deletes it with the command, or changes the policy.
func (c *Controller) deleteCluster(ctx context.Context, cluster *EtcdCluster) {
	if _, begun := c.deleting.LoadOrStore(cluster.UID, true); begun {
		return
	}
	go func() {
		defer c.deleting.Delete(cluster.UID)
		ref := message.ClusterRef{Cluster: fleet.ClusterName(cluster.Name), UID: fleet.ClusterUID(cluster.Status.UID)}
		record, err := access.Read(ctx, c.fleet, api.GetRecord, ref.Cluster)
		switch {
		case err != nil, record.Deleting:
			return
		case record.UID != ref.UID: // a namesake, which is not this object's to delete
			err = c.hold(ctx, cluster, false)
		case record.Opened != 0:
			if _, err = access.Await(ctx, c.fleet, api.BackUp, api.BackUpRequest{ClusterRef: ref, KeepAll: true}); err != nil {
				break
			}
			fallthrough
		default:
			_, err = access.Change(ctx, c.fleet, api.Delete, api.DeleteRequest{Cluster: ref.Cluster, UID: ref.UID})
		}
		if err != nil {
			slog.Warn("a cluster was not deleted", "cluster", cluster.Name, "error", err)
			c.tell(ctx, cluster.TypeMeta, cluster.ObjectMeta, true, "NotDeleted", err.Error())
			select {
			case <-time.After(passTimeout):
			case <-ctx.Done():
			}
		}
	}()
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

var errNoFleet = errors.New("no operator answers with a quorum of the ledger; the controller's log says more")

// unknown keeps the cause out, since its words change from one pass to the next.
func unknown(cluster *EtcdCluster) ClusterStatus {
	s := cluster.Status
	return describe(s, message.Summary{State: message.Unknown, Generation: fleet.Generation(s.Generation)}, nil, errNoFleet)
}

func (c *Controller) report(ctx context.Context, cluster *EtcdCluster, status ClusterStatus) error {
	was, next := cluster.Status, *cluster
	if next.Status = status; reflect.DeepEqual(was, status) {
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
