package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
	"sigs.k8s.io/controller-runtime/pkg/client"
)

// A cluster's Service is only another name for gatewayService, which alone has endpoints. So replacing a gateway
// changes one object. A fleet that was installed before release 0.1 may still have Services with endpoints of their own.

const (
	// gatewayService is the chart's. It leads to the gateway on the client's own node.
	gatewayService = "requorum-gateway"
	clientPort     = 2379
	// formerLabel is on a Service that keeps a cluster's former IP address for keepFormerFor, which outlasts any cache of DNS.
	formerLabel, keepFormerFor = group + "/former-address", 10 * time.Minute
	// servicesPerPass stays within the 20 changes of endpoints a second that Kubernetes makes by default.
	servicesPerPass = 4
)

// ClusterDomain reads the suffix of Services' names from a pod's resolv.conf.
func ClusterDomain(resolvConf, namespace string) string {
	for field := range strings.FieldsSeq(resolvConf) {
		if domain, found := strings.CutPrefix(field, namespace+".svc."); found {
			return strings.TrimSuffix(domain, ".")
		}
	}
	return "cluster.local"
}

func (c *Controller) alias() corev1.ServiceSpec {
	return corev1.ServiceSpec{
		Type: corev1.ServiceTypeExternalName, ExternalName: fmt.Sprintf("%s.%s.svc.%s", gatewayService, c.Namespace, c.Domain), Ports: clientPortAt(clientPort),
	}
}

func clientPortAt(target int) []corev1.ServicePort {
	return []corev1.ServicePort{{Name: "client", Port: clientPort, TargetPort: intstr.FromInt(target), Protocol: corev1.ProtocolTCP}}
}

// needsOwnEndpoints reports whether the clusters' Services must have endpoints of their own. A fleet that has any such
// goes on with them, so that its clients keep their addresses.
func (c *Controller) needsOwnEndpoints(ctx context.Context) bool {
	services, err := c.servicesWithEndpoints(ctx)
	kept := !c.ReleaseClusterIPs && slices.ContainsFunc(services, func(s *corev1.Service) bool { return s.Labels[clusterLabel] == s.Name })
	return err != nil || kept
}

// keepService leads clients to the gateway on their own node, which shares their fate.
func (c *Controller) keepService(ctx context.Context, owned metav1.ObjectMeta, s standing) error {
	spec := c.alias()
	was, err := get[corev1.Service](ctx, c.kube, owned.Namespace, owned.Name)
	if apierrors.IsNotFound(err) {
		if s.ownEndpoints && owned.Namespace == c.Namespace {
			spec = corev1.ServiceSpec{
				Selector: map[string]string{partLabel: "gateway"}, Ports: clientPortAt(s.port), InternalTrafficPolicy: new(corev1.ServiceInternalTrafficPolicyLocal),
			}
		}
		return createOwn(ctx, c, &corev1.Service{ObjectMeta: owned, Spec: spec})
	} else if err != nil {
		return err
	}
	next := was.DeepCopy()
	switch {
	case was.Spec.Type == spec.Type:
		next.Spec.ExternalName = spec.ExternalName
	case was.Namespace == c.Namespace:
		next.Spec.Ports = clientPortAt(s.port)
	default: // no selector finds the gateways from there
		next.Spec = spec
	}
	if equality.Semantic.DeepEqual(next, was) {
		return nil
	}
	return c.kube.Update(ctx, next)
}

// servicesWithEndpoints returns the clusters' Services that are more than names. They must not be changed.
func (c *Controller) servicesWithEndpoints(ctx context.Context) ([]*corev1.Service, error) {
	var all corev1.ServiceList
	err := c.kube.List(ctx, &all, client.InNamespace(c.Namespace), client.HasLabels{clusterLabel}, client.UnsafeDisableDeepCopy)
	return slices.DeleteFunc(pointers(all.Items), func(s *corev1.Service) bool { return s.Spec.Type == corev1.ServiceTypeExternalName }), err
}

// dropEndpoints turns a few of the Services that have endpoints into names, once nothing needs them.
func (c *Controller) dropEndpoints(ctx context.Context, w world, now time.Time) error {
	if w.ownEndpoints {
		return nil
	}
	left := servicesPerPass
	services, failures := c.servicesWithEndpoints(ctx)
	for _, service := range services {
		former := service.Labels[formerLabel] != ""
		if left == 0 || former && now.Sub(service.CreationTimestamp.Time) < keepFormerFor {
			continue
		}
		var err error
		switch {
		case former:
			err = c.kube.Delete(ctx, service.DeepCopy())
		case service.Labels[clusterLabel] == service.Name:
			err = c.turnIntoAlias(ctx, service)
		default:
			continue // a person made it
		}
		left--
		if !apierrors.IsNotFound(err) {
			failures = errors.Join(failures, about(service.Name, err))
		}
	}
	return failures
}

func (c *Controller) turnIntoAlias(ctx context.Context, was *corev1.Service) error {
	was, next := was.DeepCopy(), was.DeepCopy()
	next.Spec = c.alias()
	if err := c.kube.Update(ctx, next); err != nil {
		return err
	}
	return c.kube.Create(ctx, &corev1.Service{Spec: was.Spec, ObjectMeta: metav1.ObjectMeta{
		Namespace: was.Namespace, Name: "requorum-was-" + string(was.UID), Labels: map[string]string{clusterLabel: was.Name, formerLabel: "true"}, OwnerReferences: was.OwnerReferences,
	}})
}
