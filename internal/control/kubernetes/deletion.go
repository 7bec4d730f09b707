package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// finalizer holds an EtcdCluster whose data is to be deleted with it.
const finalizer, deleteData = group + "/delete-data", "Delete"

var errCalledOff = errors.New("its EtcdCluster no longer asks for its deletion")

func (c *EtcdCluster) awaitsDeletion() bool {
	return c.DeletionTimestamp != nil && c.Spec.DeletionPolicy == deleteData && slices.Contains(c.Finalizers, finalizer)
}

// hold puts the finalizer on or takes it off.
func (c *Controller) hold(ctx context.Context, cluster *EtcdCluster, on bool) error {
	finalizers := slices.DeleteFunc(slices.Clone(cluster.Finalizers), func(f string) bool { return f == finalizer })
	if on {
		finalizers = append(finalizers, finalizer)
	} else if cluster.DeletionTimestamp != nil && cluster.Spec.DeletionPolicy != deleteData {
		if err := c.callOff(ctx, cluster); err != nil {
			return fmt.Errorf("call its deletion off: %w", err)
		}
	}
	if err := c.clusters.setFinalizers(ctx, cluster, finalizers); err != nil && !apierrors.IsNotFound(err) {
		return fmt.Errorf("change its finalizers: %w", err)
	}
	return nil
}

// callOff voids any order to delete the cluster that an operator has yet to act on. A later order about its
// spec does that, even one that changes nothing. An apply would not do, since it makes a cluster that is gone.
func (c *Controller) callOff(ctx context.Context, cluster *EtcdCluster) error {
	record, err := access.Read(ctx, c.fleet, api.GetRecord, fleet.ClusterName(cluster.Name))
	if err == nil && string(record.UID) == cluster.Status.UID {
		_, err = access.Change(ctx, c.fleet, api.Prioritize, api.PriorityRequest{Cluster: record.Spec.Name, Priority: record.Spec.Priority})
	}
	if fleet.ReasonOf(err) == fleet.NotFound {
		return nil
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
		if err := c.backUpAndDelete(ctx, cluster); err != nil && !errors.Is(err, errCalledOff) && !apierrors.IsConflict(err) {
			slog.Warn("a cluster was not deleted", "cluster", cluster.Name, "error", err)
			c.tell(ctx, cluster.TypeMeta, cluster.ObjectMeta, true, "NotDeleted", err.Error())
			select {
			case <-time.After(passTimeout):
			case <-ctx.Done():
			}
		}
	}()
}

func (c *Controller) backUpAndDelete(ctx context.Context, cluster *EtcdCluster) error {
	ref := message.ClusterRef{Cluster: fleet.ClusterName(cluster.Name), UID: fleet.ClusterUID(cluster.Status.UID)}
	switch record, err := access.Read(ctx, c.fleet, api.GetRecord, ref.Cluster); {
	case err != nil, record.Deleting:
		return nil // the next pass looks again
	case record.UID != ref.UID: // a namesake, which is not this object's to delete
		return c.hold(ctx, cluster, false)
	case record.Opened != 0:
		if _, err = access.Await(ctx, c.fleet, api.BackUp, api.BackUpRequest{ClusterRef: ref, KeepAll: true}); err != nil {
			return err
		}
	}
	// The API server is asked itself, since a watch may be behind. A change of mind that comes after its answer
	// leads to an order with a later ticket: callOff's, or the apply of the next EtcdCluster of this name.
	_, err := access.ChangeIf(ctx, c.fleet, api.Delete, api.DeleteRequest{Cluster: ref.Cluster, UID: ref.UID}, func() error {
		now, err := c.clusters.get(ctx, cluster.Name)
		if apierrors.IsNotFound(err) || err == nil && (now.UID != cluster.UID || !now.awaitsDeletion()) {
			return errCalledOff
		}
		return err
	})
	return err
}
