package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/util/retry"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// awaitsOrder is true after a deletion too, since that raises the generation.
func (c *EtcdCluster) awaitsOrder() bool {
	return c.isAdopting() && c.Status.Adoption.OrderedGeneration != c.Generation
}

// goal is never a cutover for an object that is being deleted, whose copy would be left with no Service and no Secret.
func (c *EtcdCluster) goal() string {
	switch {
	case c.awaitsDeletion():
		return goalAbort
	case c.Spec.Adopt == nil, c.DeletionTimestamp != nil && c.Spec.Adopt.Goal == goalCutover:
		return ""
	}
	return c.Spec.Adopt.Goal
}

func (c *EtcdCluster) confirmsStop() bool {
	return c.Spec.Adopt != nil && c.Spec.Adopt.ConfirmedStopped
}

// orderOnce gives the fleet the goal of each new spec, and notes the outcome in the status.
func (c *Controller) orderOnce(ctx context.Context, cached *EtcdCluster) (time.Duration, error) {
	if !cached.awaitsOrder() {
		return 0, nil
	}
	// The cache may lack the note of the last order, and a repeat would begin a failed adoption again.
	cluster, err := get[EtcdCluster](ctx, c.live, cached.Namespace, cached.Name)
	if err != nil || cluster.UID != cached.UID || !cluster.awaitsOrder() {
		return 0, client.IgnoreNotFound(err)
	}
	if cluster.DeletionTimestamp == nil && !slices.Contains(cluster.Finalizers, finalizer) {
		if err := c.hold(ctx, cluster, true); err != nil {
			return 0, err
		}
	}
	own, refusal := c.orderAdoption(ctx, cluster)
	return 0, errors.Join(refusal, retry.RetryOnConflict(retry.DefaultRetry, func() error {
		now, err := get[EtcdCluster](ctx, c.live, cluster.Namespace, cluster.Name)
		if err != nil || now.UID != cluster.UID {
			return client.IgnoreNotFound(err)
		}
		if own.Stage != "" {
			now.Status.show(own)
		}
		var problem error
		if refusal != nil {
			now.Status.Adoption.Refusal, problem = wordsOf(refusal), errors.New(wordsOf(refusal))
		} else {
			now.Status.Adoption.Refusal, now.Status.Adoption.OrderedGeneration = "", cluster.Generation
		}
		if len(now.Status.Conditions) == 0 { // this may be its first status
			now.Status = describe(now.Status, message.Summary{}, nil, problem)
		}
		return c.kube.Status().Update(ctx, now)
	}))
}

// orderAdoption returns the adoption that the object holds from now on, if it has begun or joined one.
func (c *Controller) orderAdoption(ctx context.Context, cluster *EtcdCluster) (none api.Adoption, _ error) {
	name, goal := c.nameOf(cluster), cluster.goal()
	was, err := c.adoptionOf(ctx, name)
	leaving := cluster.DeletionTimestamp != nil || cluster.Spec.Adopt == nil
	// These come first, since a start may be slow or refused.
	switch own := cluster.holds(was); {
	case err != nil:
	case !own && was.UID != "" && cluster.ownUID() != "" && !leaving:
		return none, errOtherAdoption
	case own && goal == goalAbort && (was.Stage.Undecided() || !leaving):
		return none, c.orderOwn(ctx, cluster, was, api.AbortAdoption)
	case own && was.Stage == adoption.Opening && cluster.confirmsStop():
		return none, c.orderOwn(ctx, cluster, was, api.ConfirmOldStopped)
	case goal == goalCutover && !was.Stage.Decided() && cluster.confirmsStop(): // or it would count later, with nobody having looked
		return none, fleet.Refuse(fleet.Invalid, "no cutover is waiting for an old member to stop, so take confirmedStopped out until the status asks for it")
	case goal == goalAbort && was.Stage.Undecided() && !leaving:
		return none, fleet.Refuse(fleet.Mismatch, "this EtcdCluster did not begin the adoption of its name. An admin can end that with `requorum adopt abort`")
	case own && goal != goalCutover && was.Cutover:
		err = c.orderOwn(ctx, cluster, was, api.CallOffCutover)
	}
	if err != nil || leaving || goal == goalAbort {
		return none, err
	}
	begun, err := c.startAdoption(ctx, cluster, was)
	if err == nil && goal == goalCutover && begun.Stage.Undecided() {
		err = c.orderOwn(ctx, cluster, begun, api.CutOver)
	}
	return begun, err
}

// orderOwn gives an order only while the object is unchanged, and its name is still that adoption's.
func (c *Controller) orderOwn(ctx context.Context, cluster *EtcdCluster, own api.Adoption, order rpc.Method[fleet.ClusterName, rpc.None]) error {
	_, err := access.ChangeIf(ctx, c.fleet, order, c.nameOf(cluster), func() error {
		now, err := c.adoptionOf(ctx, c.nameOf(cluster))
		if err == nil && now.UID != own.UID {
			return errOtherAdoption
		}
		return cmp.Or(err, c.checkUnchanged(ctx, cluster))
	})
	return err
}

func (c *Controller) startAdoption(ctx context.Context, cluster *EtcdCluster, was api.Adoption) (none api.Adoption, _ error) {
	spec, err := c.admit(ctx, cluster)
	if err != nil {
		return none, err
	}
	adopted := false // from this object's address, before this object could have any part in it
	switch {
	case was.UID == "" && cluster.ownUID() == "":
		if inherited, err := c.isInherited(ctx, spec); err != nil {
			return none, err
		} else if inherited {
			return api.Adoption{Stage: inheritedStage}, nil
		}
		record, err := c.record(ctx, spec.Name)
		if err != nil {
			return none, err
		}
		// A lost fleet's adoption is on no record. A copy has a seed, and the restore of an inherited cluster has none.
		if adopted = record.WasInherited() && record.Spec.Seed == nil && !record.Deleting && sameSource(record.Spec, spec); adopted {
			was = api.Adoption{UID: record.UID, Stage: adoption.Adopted}
		}
	case was.Stage.Undecided() && cluster.ownUID() == "" && cluster.Namespace != c.Namespace:
		if record, err := c.record(ctx, spec.Name); record.UID != was.UID { // only that says which namespace began it
			return none, cmp.Or[error](err, fleet.Refuse(fleet.Busy, "an adoption of this name is under way, and its copy has yet to be made"))
		}
	case was.Stage == adoption.Opening && cluster.holds(was):
		return was, nil
	case was.Stage == adoption.Adopted:
		record, err := c.record(ctx, spec.Name)
		if err != nil {
			return none, err
		}
		adopted = record.UID == was.UID && !record.Deleting && (sameSource(record.Spec, spec) || slices.Contains(was.From, cluster.Spec.Adopt.From[0]))
		if adopted && cluster.holds(was) {
			return was, nil
		}
	}
	source, err := c.sourceOf(ctx, cluster)
	if adopted && apierrors.IsNotFound(err) { // it was retired with the old cluster, whose address must still be looked at
		err = nil
	}
	if err == nil {
		_, err = access.ChangeIf(ctx, c.fleet, api.StartAdoption, api.AdoptRequest{Spec: spec, Source: source}, func() error { return c.checkUnchanged(ctx, cluster) })
		// With NotFound the operators have lost the address with a ledger, and one of release 0.1 gives no refusal.
		if reason := fleet.ReasonOf(err); adopted && (err == nil || reason == fleet.Mismatch || reason == fleet.NotFound) {
			return api.Adoption{UID: was.UID, Stage: takenOverStage}, nil // no etcd was seen to take writes there
		}
	}
	if err != nil {
		return none, err
	}
	return c.adoptionOf(ctx, spec.Name)
}

func (c *Controller) sourceOf(ctx context.Context, cluster *EtcdCluster) (adoption.Source, error) {
	source := adoption.Source{Endpoints: cluster.Spec.Adopt.From}
	if cluster.Spec.Adopt.SecretName == "" {
		return source, nil
	}
	secret, err := get[corev1.Secret](ctx, c.live, cluster.Namespace, cluster.Spec.Adopt.SecretName)
	if err != nil {
		return source, fmt.Errorf("read the old cluster's credentials: %w", err)
	}
	text := func(key string) string { return string(secret.Data[key]) }
	source.Client = adoption.Keys{CA: text("ca.crt"), Cert: text("tls.crt"), Key: text("tls.key")}
	source.Peer = adoption.Keys{CA: text("peer-ca.crt"), Cert: text("peer.crt"), Key: text("peer.key")}
	source.User, source.Password = text("username"), text("password")
	return source, nil
}
