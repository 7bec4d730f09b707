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
)

// A cluster's Service is only another name for gatewayService, which alone has endpoints. So replacing a gateway
// changes one object. The last release gave each cluster endpoints of its own, and its gateways need those.

const (
	// gatewayService is the chart's. It leads to sharedPort of the gateway on the client's own node.
	gatewayService, sharedPort = "requorum-gateway", "shared"
	clientPort                 = 2379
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

// isOldGateway is true of one that can't tell clusters apart by their names.
func isOldGateway(pod *corev1.Pod) bool {
	return pod.Labels[partLabel] == "gateway" && !slices.ContainsFunc(pod.Spec.Containers, func(c corev1.Container) bool {
		return slices.ContainsFunc(c.Ports, func(p corev1.ContainerPort) bool { return p.Name == sharedPort })
	})
}

// keepService leads clients to the gateway on their own node, which shares their fate. port is the cluster's on every gateway.
func (c *Controller) keepService(ctx context.Context, owned metav1.ObjectMeta, port int) error {
	was, spec := c.services.cached(c.Namespace, owned.Name), c.alias()
	if was == nil {
		if c.oldGateways {
			spec = corev1.ServiceSpec{
				Selector: map[string]string{partLabel: "gateway"}, Ports: clientPortAt(port), InternalTrafficPolicy: new(corev1.ServiceInternalTrafficPolicyLocal),
			}
		}
		return createOwn(ctx, c.services, owned.Name, &corev1.Service{TypeMeta: core("Service"), ObjectMeta: owned, Spec: spec})
	}
	next := was.DeepCopy()
	if was.Spec.Type == spec.Type {
		next.Spec.ExternalName = spec.ExternalName
	} else {
		next.Spec.Ports = clientPortAt(port)
	}
	if equality.Semantic.DeepEqual(next, was) {
		return nil
	}
	return c.services.update(ctx, next)
}

// dropEndpoints turns a few of the Services that have endpoints into names, once no gateway needs them.
func (c *Controller) dropEndpoints(ctx context.Context, now time.Time) (failures error) {
	left := servicesPerPass
	for _, service := range c.services.all() {
		former := service.Labels[formerLabel] != ""
		if c.oldGateways || left == 0 || service.Spec.Type == corev1.ServiceTypeExternalName || former && now.Sub(service.CreationTimestamp.Time) < keepFormerFor {
			continue
		}
		var err error
		switch {
		case former:
			err = c.services.client.Delete(ctx, service.Name, metav1.DeleteOptions{})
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
	next := was.DeepCopy()
	next.Spec = c.alias()
	if err := c.services.update(ctx, next); err != nil {
		return err
	}
	return c.services.create(ctx, &corev1.Service{TypeMeta: core("Service"), Spec: was.Spec, ObjectMeta: metav1.ObjectMeta{
		Name: "requorum-was-" + string(was.UID), Labels: map[string]string{clusterLabel: was.Name, formerLabel: "true"}, OwnerReferences: was.OwnerReferences,
	}})
}
