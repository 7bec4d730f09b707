package kubernetes

import (
	"context"
	"path/filepath"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/wire/pki"
)

const (
	// metricsSecret has a viewer's certificate, for the chart's ServiceMonitor.
	metricsSecret, scraper = "requorum-metrics", "prometheus"
	// metricsAddress is on each operator's Service. Prometheus dials it in place of the pod, whose address is in no certificate.
	metricsAddress, metricsPort = group + "/metrics-address", "7302"
)

func (c *Controller) renewScraper(ctx context.Context) error {
	holder, dir := pki.Identity{Role: pki.Viewer, Name: scraper}, pki.Dir(filepath.Join(c.Dir, scraper))
	was, err := get[corev1.Secret](ctx, c.live, c.Namespace, metricsSecret)
	ours := pki.FleetIn(was.Data[authorityKey]) == c.authority.Fleet() && !outdated(was, new(c.authority.Trust()))
	if client.IgnoreNotFound(err) != nil || ours && time.Until(expiry(was.Data[corev1.TLSCertKey], holder)) > renewWithin {
		return err
	}
	if err := c.authority.Issue(dir, holder); err != nil {
		return err
	}
	data, err := tlsData(dir.CA(), dir.Cert(), dir.Key())
	if err != nil {
		return err
	}
	return c.put(ctx, &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: c.Namespace, Name: metricsSecret}, Type: corev1.SecretTypeTLS, Data: data})
}
