package kubernetes

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// The goals of an AdoptSpec, besides Follow.
const goalCutover, goalAbort = "Cutover", "Abort"

// orderAgainAfter spaces the tries of an order that failed.
const orderAgainAfter = 10 * time.Second

// AdoptSpec names a running etcd that the cluster is to take over from.
type AdoptSpec struct {
	From       []string `json:"from"`
	SecretName string   `json:"secretName,omitempty"`
	Goal       string   `json:"goal,omitempty"`
}

// AdoptionStatus is a row of `requorum adopt status`, without what changes all the time.
type AdoptionStatus struct {
	// OrderedGeneration is the last spec whose goal the fleet has been given. An adoption that fails is tried again only for a new one.
	OrderedGeneration int64  `json:"orderedGeneration,omitempty"`
	Stage             string `json:"stage,omitempty"`
	Message           string `json:"message,omitempty"`
}

// adoptionOrder is given in the background, since the fleet first looks at the old cluster, which may not answer.
type adoptionOrder struct {
	generation int64
	began      time.Time
	// outcome is nil until it has ended. earlier is that of the try before it.
	outcome atomic.Pointer[error]
	earlier error
}

func (c *EtcdCluster) isAdopting() bool {
	return c.Spec.Adopt != nil && c.Status.Adoption.Stage != string(adoption.Adopted)
}

// adopt takes the place of sync until the cutover. That would make an empty cluster where the copy is missing.
func (c *Controller) adopt(ctx, life context.Context, cluster *EtcdCluster, w world, status *ClusterStatus) (problem error) {
	name := fleet.ClusterName(cluster.Name)
	if status.Adoption.OrderedGeneration == cluster.Generation {
		c.adopting.Delete(cluster.UID)
	} else {
		problem = c.orderInBackground(life, cluster, &status.Adoption)
	}
	if status.Adoption.OrderedGeneration == 0 {
		return problem
	}
	all, err := access.Read(ctx, c.fleet, api.ListAdoptions, []fleet.ClusterName{name})
	if err != nil {
		return err
	}
	a := all[0]
	status.Adoption.Stage, status.Adoption.Message = string(a.Stage), string(a.Doing)
	if a.Cause != nil {
		status.Adoption.Message = a.Cause.Detail
	}
	if w.clusters[name].UID != a.UID {
		return problem
	}
	status.UID = string(a.UID)
	if err := c.expose(ctx, cluster, w.routes[name].Port, status); err != nil {
		return err
	}
	return problem
}

func (c *Controller) orderInBackground(ctx context.Context, cluster *EtcdCluster, status *AdoptionStatus) error {
	next := &adoptionOrder{generation: cluster.Generation, began: time.Now()}
	if found, begun := c.adopting.Load(cluster.UID); begun {
		last := found.(*adoptionOrder)
		switch outcome := last.outcome.Load(); {
		case outcome == nil:
			return last.earlier
		case last.generation != cluster.Generation:
		case *outcome == nil:
			status.OrderedGeneration = cluster.Generation
			return nil
		case time.Since(last.began) < orderAgainAfter:
			return *outcome
		default:
			next.earlier = *outcome
		}
	}
	c.adopting.Store(cluster.UID, next)
	go func() { next.outcome.Store(new(c.orderAdoption(ctx, cluster))) }()
	return next.earlier
}

func (c *Controller) orderAdoption(ctx context.Context, cluster *EtcdCluster) error {
	spec, err := cluster.fleetSpec()
	if err != nil {
		return err
	}
	wanted := cluster.Spec.Adopt
	if wanted.Goal == goalAbort {
		_, err := access.Change(ctx, c.fleet, api.AbortAdoption, spec.Name)
		return err
	}
	source := adoption.Source{Endpoints: wanted.From}
	if wanted.SecretName != "" {
		secret, err := c.secrets.get(ctx, wanted.SecretName)
		if err != nil {
			return fmt.Errorf("read the old cluster's credentials: %w", err)
		}
		text := func(key string) string { return string(secret.Data[key]) }
		source.Client = adoption.Keys{CA: text("ca.crt"), Cert: text("tls.crt"), Key: text("tls.key")}
		source.Peer = adoption.Keys{CA: text("peer-ca.crt"), Cert: text("peer.crt"), Key: text("peer.key")}
		source.User, source.Password = text("username"), text("password")
	}
	_, err = access.Change(ctx, c.fleet, api.StartAdoption, api.AdoptRequest{Spec: spec, Source: source})
	if err == nil && wanted.Goal == goalCutover {
		_, err = access.Change(ctx, c.fleet, api.CutOver, spec.Name)
	}
	return err
}
