package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller/controllerutil"

	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// finalizer holds an EtcdCluster whose data is to be deleted with it, or whose adoption must first be stopped.
const finalizer, deleteData = group + "/delete-data", "Delete"

var errCalledOff = errors.New("its EtcdCluster no longer asks for its deletion")

func (c *EtcdCluster) awaitsDeletion() bool {
	return c.DeletionTimestamp != nil && c.Spec.DeletionPolicy == deleteData && slices.Contains(c.Finalizers, finalizer)
}

func (c *EtcdCluster) needsFinalizer() bool {
	return c.Spec.DeletionPolicy == deleteData || c.awaitsOrder() || c.stage().Undecided()
}

// hold puts the finalizer on or takes it off.
func (c *Controller) hold(ctx context.Context, cluster *EtcdCluster, on bool) error {
	next := deepCopy(cluster)
	controllerutil.RemoveFinalizer(next, finalizer)
	if on {
		controllerutil.AddFinalizer(next, finalizer)
	} else if cluster.DeletionTimestamp != nil && cluster.Spec.DeletionPolicy != deleteData && cluster.Status.UID != "" {
		if err := c.callOff(ctx, cluster); err != nil {
			return fmt.Errorf("call its deletion off: %w", err)
		}
	}
	// An update would write each size out in other words, which the API server may refuse.
	if err := c.kube.Patch(ctx, next, client.MergeFromWithOptions(cluster, client.MergeFromWithOptimisticLock{})); client.IgnoreNotFound(err) != nil {
		return fmt.Errorf("change its finalizers: %w", err)
	}
	return nil
}

// callOff voids any order to delete the cluster that an operator has yet to act on. A later order about its
// spec does that, even one that changes nothing. An apply would not do, since it makes a cluster that is gone.
func (c *Controller) callOff(ctx context.Context, cluster *EtcdCluster) error {
	record, err := c.record(ctx, c.nameOf(cluster))
	if string(record.UID) == cluster.Status.UID {
		_, err = access.Change(ctx, c.fleet, api.Prioritize, api.PriorityRequest{Cluster: record.Spec.Name, Priority: record.Spec.Priority})
	}
	return err
}

// deleteCluster deletes the data of an EtcdCluster that waits for that. A cluster that can't be
// backed up stays until a person deletes it with the command, or changes the policy.
func (c *Controller) deleteCluster(ctx context.Context, cluster *EtcdCluster) (time.Duration, error) {
	if !cluster.awaitsDeletion() {
		return 0, nil
	} else if cluster.awaitsOrder() { // or the old cluster could be fenced for a copy that is gone
		return passEvery, nil
	}
	if err := c.backUpAndDelete(ctx, cluster); err != nil && !errors.Is(err, errCalledOff) && !apierrors.IsConflict(err) {
		slog.Warn("a cluster was not deleted", "cluster", c.nameOf(cluster), "error", err)
		c.tell(cluster, true, "NotDeleted", err.Error())
		return passTimeout, nil
	}
	return retryWithin, nil // until tend lets the object go
}

func (c *Controller) backUpAndDelete(ctx context.Context, cluster *EtcdCluster) error {
	ref := message.ClusterRef{Cluster: c.nameOf(cluster), UID: cluster.ownUID()}
	switch record, err := access.Read(ctx, c.fleet, api.GetRecord, ref.Cluster); {
	case err != nil, record.Deleting, ref.UID == "":
		return nil
	case record.UID != ref.UID: // a namesake, which is not this object's to delete
		return c.hold(ctx, cluster, false)
	case record.Opened != 0:
		if _, err = access.Await(ctx, c.fleet, api.BackUp, api.BackUpRequest{ClusterRef: ref, KeepAll: true}); err != nil {
			return err
		}
	}
	// The API server is asked itself, since a watch may be behind. A change of mind that comes after its answer
	// leads to an order with a later ticket: callOff's, or the apply of the next EtcdCluster of this name.
	return c.fleet.Delete(ctx, api.DeleteRequest{Cluster: ref.Cluster, UID: ref.UID}, true, func() error {
		now, err := get[EtcdCluster](ctx, c.live, cluster.Namespace, cluster.Name)
		if apierrors.IsNotFound(err) || err == nil && (now.UID != cluster.UID || !now.awaitsDeletion()) {
			return errCalledOff
		}
		return err
	})
}
