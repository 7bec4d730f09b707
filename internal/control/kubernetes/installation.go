package kubernetes

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/durable"
	"requorum/internal/platform/hosts"
)

// installationTimeout is how long a restart waits for an API server that may have died with a zone.
const installationTimeout = 5 * time.Second

// noteInstallation tells an operator which Kubernetes cluster it is in. A copy in another can have the same names and
// addresses, but not the same UID for kube-system. If the API server does not answer, the disk's last note stands,
// as long as that server has the same authority.
func noteInstallation(ctx context.Context, kube client.Reader, serverCA []byte, site hosts.Site) error {
	ctx, cancel := context.WithTimeout(ctx, installationTimeout)
	defer cancel()
	notedCA := site.Installation() + ".crt"
	system, err := get[corev1.Namespace](ctx, kube, "", metav1.NamespaceSystem)
	if err != nil {
		if noted, unread := os.ReadFile(notedCA); unread == nil && bytes.Equal(noted, serverCA) {
			return nil
		}
		return fmt.Errorf("reading the namespace %s, whose UID tells this Kubernetes cluster from others: %w", metav1.NamespaceSystem, err)
	}
	if err := durable.WriteFile(site.Installation(), []byte("kubernetes-"+system.UID), 0o600); err != nil {
		return err
	}
	return durable.WriteFile(notedCA, serverCA, 0o600)
}
