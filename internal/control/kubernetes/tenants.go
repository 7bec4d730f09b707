package kubernetes

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/labels"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// An EtcdCluster can name no cluster but its own, since its namespace is part of that name. What else a namespace
// may do is on the Namespace, which those who work inside it can't change.
const (
	// fleetLabel has the namespace of the fleet that serves this one.
	fleetLabel = group + "/fleet"
	// mayAdopt lets it have the operators dial, copy and fence any etcd that they can reach.
	mayAdopt = group + "/may-adopt"
	// mayInherit lets it have data that it did not make, such as that of an earlier namespace of its name.
	mayInherit = group + "/may-inherit"
)

// The fleet's labels on a tenant's cluster. The second tells its namespace from a later one of the same name.
const namespaceLabel, ownerLabel = group + "/namespace", group + "/namespace-uid"

// nameOf returns what the fleet calls an EtcdCluster's cluster, or nothing if it can have none.
func (c *Controller) nameOf(cluster *EtcdCluster) fleet.ClusterName {
	name, ok := fleet.InNamespace(cluster.Namespace, cluster.Name)
	if cluster.Namespace == c.Namespace {
		return fleet.ClusterName(cluster.Name)
	} else if !ok || api.CheckName(name) != nil {
		return ""
	}
	return name
}

// serves reports whether an EtcdCluster is this fleet's. One that has its cluster stays with that, whatever its namespace's label says.
func (c *Controller) serves(ctx context.Context, namespaces client.Reader, cluster *EtcdCluster) (bool, error) {
	if cluster.Namespace == c.Namespace {
		return true, nil
	} else if cluster.ownUID() != "" && cluster.Status.Fleet != "" {
		return cluster.Status.Fleet == c.Namespace, nil
	}
	namespace, err := get[corev1.Namespace](ctx, namespaces, "", cluster.Namespace)
	if label := namespace.Labels[fleetLabel]; err != nil || label != "" {
		return label == c.Namespace, err
	}
	return cluster.DeletionTimestamp != nil && cluster.Status.Fleet == c.Namespace, nil // for its finalizer
}

// served has a step pass over the EtcdClusters of other fleets, and of none.
func (c *Controller) served(s step[*EtcdCluster]) reconcile.Reconciler {
	return reconciler(c, func(ctx context.Context, cluster *EtcdCluster) (time.Duration, error) {
		if ours, err := c.serves(ctx, c.kube, cluster); !ours {
			return 0, err
		}
		return s(ctx, cluster)
	})
}

func (c *Controller) clustersIn(ctx context.Context, namespace client.Object) (requests []reconcile.Request) {
	var all list[EtcdCluster]
	_ = c.kube.List(ctx, &all, client.InNamespace(namespace.GetName())) // the cache fails only as it stops
	for _, cluster := range pointers(all.Items) {
		requests = append(requests, reconcile.Request{NamespacedName: client.ObjectKeyFromObject(cluster)})
	}
	return requests
}

// admit returns the spec to give the fleet, unless the EtcdCluster's namespace may not have that.
func (c *Controller) admit(ctx context.Context, cluster *EtcdCluster) (fleet.Spec, error) {
	spec, err := cluster.fleetSpec(c.nameOf(cluster))
	if err != nil || cluster.Namespace == c.Namespace {
		spec.Labels = cluster.withSource(spec.Labels)
		return spec, err
	}
	namespace, err := get[corev1.Namespace](ctx, c.live, "", cluster.Namespace) // the cache may have an earlier one
	switch {
	case err != nil:
		return spec, err
	case spec.Name == "":
		return spec, fleet.Refuse(fleet.Invalid, "its name can't have two hyphens in a row, and with its namespace's it can have 52 characters at most")
	case cluster.isAdopting() && namespace.Annotations[mayAdopt] != "true":
		return spec, needs(mayAdopt, namespace, "an adoption has the operators dial the addresses that it names")
	}
	spec.Labels = cluster.withSource(fleet.Labels(labels.Merge(labels.Set(spec.Labels), labels.Set{namespaceLabel: namespace.Name, ownerLabel: string(namespace.UID)})))
	if namespace.Annotations[mayInherit] == "true" {
		return spec, nil
	}
	foreign, err := c.isForeign(ctx, cluster, spec)
	if foreign {
		return spec, needs(mayInherit, namespace, "the fleet or its backup store has a cluster of this name that this namespace did not make")
	}
	return spec, err
}

// isForeign reports whether a spec would lead to data that its namespace has not had.
func (c *Controller) isForeign(ctx context.Context, cluster *EtcdCluster, spec fleet.Spec) (bool, error) {
	switch record, err := c.record(ctx, spec.Name); {
	case err != nil:
		return false, err
	case record.UID != "":
		return string(record.UID) != cluster.Status.UID && record.Spec.Labels[ownerLabel] != spec.Labels[ownerLabel], nil
	}
	return c.isInherited(ctx, spec)
}

func needs(annotation string, namespace *corev1.Namespace, why string) error {
	return fleet.Refuse(fleet.Denied, "%s. An admin can allow that: kubectl annotate namespace %s %s=true", why, namespace.Name, annotation)
}
