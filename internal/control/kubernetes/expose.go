package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// A tenant's certificate is replaced when it has this long left.
const renewWithin = 30 * 24 * time.Hour

// expose gives a cluster a Service and a Secret of its name. port is the cluster's on every gateway.
func (c *Controller) expose(ctx context.Context, cluster *EtcdCluster, port int, status *ClusterStatus) error {
	if port == 0 {
		return nil // it has no member yet
	}
	owned := metav1.ObjectMeta{
		Name: cluster.Name, Labels: map[string]string{clusterLabel: cluster.Name},
		OwnerReferences: []metav1.OwnerReference{{APIVersion: cluster.APIVersion, Kind: cluster.Kind, Name: cluster.Name, UID: cluster.UID, Controller: new(true)}},
	}
	if err := errors.Join(c.keepService(ctx, owned, port), c.keepSecret(ctx, owned, fleet.ClusterUID(status.UID))); err != nil {
		return err
	}
	status.Endpoint = fmt.Sprintf("https://%s.%s.svc:%d", cluster.Name, c.Namespace, clientPort)
	return nil
}

// keepSecret also renews one that a deleted cluster of the same name left behind.
func (c *Controller) keepSecret(ctx context.Context, owned metav1.ObjectMeta, uid fleet.ClusterUID) error {
	was, holder := c.secrets.cached(c.Namespace, owned.Name), pki.TenantOf(fleet.ClusterName(owned.Name), uid)
	if was != nil && time.Until(expiry(was.Data[corev1.TLSCertKey], holder)) > renewWithin {
		return nil
	}
	tenant, err := c.fleet.Tenant(ctx, fleet.ClusterName(owned.Name))
	if err != nil {
		return err
	}
	data := map[string][]byte{"endpoint": []byte(tenant.Endpoints[0])}
	for key, path := range map[string]string{"ca.crt": tenant.CACert, corev1.TLSCertKey: tenant.Cert, corev1.TLSPrivateKeyKey: tenant.Key} {
		if data[key], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	if expiry(data[corev1.TLSCertKey], holder).IsZero() {
		return fleet.Refuse(fleet.Mismatch, "%s is now another cluster of the same name", owned.Name)
	}
	if was == nil {
		return createOwn(ctx, c.secrets, owned.Name, &corev1.Secret{TypeMeta: core("Secret"), ObjectMeta: owned, Type: corev1.SecretTypeTLS, Data: data})
	}
	next := was.DeepCopy()
	next.Data = data
	return c.secrets.update(ctx, next)
}

// createOwn never takes over an object that someone else made under the cluster's name.
func createOwn[T any](ctx context.Context, k *kind[T], name string, object *T) error {
	err := k.create(ctx, object)
	if !apierrors.IsAlreadyExists(err) {
		return err
	}
	other, err := k.client.Get(ctx, name, metav1.GetOptions{})
	if err == nil && other.GetLabels()[clusterLabel] != name {
		return fleet.Refuse(fleet.Duplicate, "the namespace has another %s named %s: remove it, or give the cluster another name", other.GetKind(), name)
	}
	return err
}

// expiry is zero for what is not that holder's certificate, as whichever user.
func expiry(text []byte, holder pki.Identity) time.Time {
	if cert, id, err := pki.ReadCertificate(text); err == nil && id.As("") == holder {
		return cert.NotAfter
	}
	return time.Time{}
}
