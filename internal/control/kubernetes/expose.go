package kubernetes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// A tenant's certificate is replaced when it has this long left.
const renewWithin = 30 * 24 * time.Hour

// expose gives a cluster a Service and a Secret, beside its EtcdCluster and of the same name.
func (c *Controller) expose(ctx context.Context, cluster *EtcdCluster, s standing, status *ClusterStatus) error {
	if s.port == 0 {
		return nil
	}
	owned := metav1.ObjectMeta{
		Namespace: cluster.Namespace, Name: cluster.Name, Labels: map[string]string{clusterLabel: cluster.Name},
		OwnerReferences: []metav1.OwnerReference{{APIVersion: version.String(), Kind: "EtcdCluster", Name: cluster.Name, UID: cluster.UID, Controller: new(true)}},
	}
	if err := errors.Join(c.keepService(ctx, owned, s), c.keepSecret(ctx, owned, s.name, fleet.ClusterUID(status.UID))); err != nil {
		return err
	}
	status.Endpoint = fmt.Sprintf("https://%s.%s.svc:%d", cluster.Name, cluster.Namespace, clientPort)
	return nil
}

// keepSecret also renews one that a deleted cluster of the same name left behind.
func (c *Controller) keepSecret(ctx context.Context, owned metav1.ObjectMeta, name fleet.ClusterName, uid fleet.ClusterUID) error {
	holder := pki.TenantOf(name, uid)
	secret, missing := get[corev1.Secret](ctx, c.kube, owned.Namespace, owned.Name)
	if client.IgnoreNotFound(missing) != nil || time.Until(expiry(secret.Data[corev1.TLSCertKey], holder)) > renewWithin && !outdated(secret, c.reached.Load()) {
		return missing
	}
	// `authority status` knows by its key that a client has moved, and this controller may not be the one that made that.
	if outdated(secret, c.reached.Load()) && !expiry(secret.Data[corev1.TLSCertKey], holder).IsZero() {
		_ = c.fleet.UseTenantKey(name, secret.Data[corev1.TLSPrivateKeyKey]) // or else it gets a new one
	}
	tenant, err := c.fleet.Tenant(ctx, name)
	if err != nil {
		return err
	}
	data, err := tlsData(tenant.CACert, tenant.Cert, tenant.Key)
	if err != nil {
		return err
	}
	data["endpoint"] = []byte(tenant.Endpoints[0])
	if expiry(data[corev1.TLSCertKey], holder).IsZero() {
		return fleet.Refuse(fleet.Mismatch, "%s is now another cluster of the same name", name)
	}
	if missing != nil {
		return createOwn(ctx, c, &corev1.Secret{ObjectMeta: owned, Type: corev1.SecretTypeTLS, Data: data})
	}
	secret.Data = data
	return c.kube.Update(ctx, secret)
}

// outdated reports whether a rotation asks for other files in a TLS Secret. They change twice: when the overlap begins,
// and when the old authority is retired.
func outdated(secret *corev1.Secret, trust *pki.Trust) bool {
	if trust == nil || trust.Stage < pki.Overlap {
		return false
	}
	cert, _, err := pki.ReadCertificate(secret.Data[corev1.TLSCertKey])
	return err != nil || trust.IsOld(cert) || trust.Stage == pki.Retired && bytes.Count(secret.Data[authorityKey], []byte("-----BEGIN")) > 1
}

// tlsData reads the files of a TLS Secret.
func tlsData(ca, cert, key string) (data map[string][]byte, err error) {
	data = map[string][]byte{}
	for name, path := range map[string]string{authorityKey: ca, corev1.TLSCertKey: cert, corev1.TLSPrivateKeyKey: key} {
		if data[name], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// createOwn never takes over an object that someone else made under the cluster's name.
func createOwn[T any, P object[T]](ctx context.Context, c *Controller, own P) error {
	err := c.kube.Create(ctx, own)
	if !apierrors.IsAlreadyExists(err) {
		return err
	}
	other, err := get[T, P](ctx, c.live, own.GetNamespace(), own.GetName())
	if err == nil && other.GetLabels()[clusterLabel] != own.GetName() {
		return fleet.Refuse(fleet.Duplicate, "the namespace has another %s named %s: remove it, or give the cluster another name", reflect.TypeFor[T]().Name(), own.GetName())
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
