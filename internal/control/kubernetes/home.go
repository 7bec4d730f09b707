package kubernetes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
)

// A copy of a namespace has the original's keys and addresses, so whatever ran in it would be taken for the
// original. The controller shows that the fleet is its namespace's, and says so in joinSecret,
// under these keys. Every other pod checks that before it starts.
const homeKey, authorityKey = "namespace", "ca.crt"

// claimServices marks the operators' Services as a founded fleet's. It refuses unless one has its operator's
// address, which no Service of another namespace can have too.
func (c *Controller) claimServices(ctx context.Context, operators hosts.Operator) error {
	var missing []string
	for _, id := range slices.Sorted(maps.Keys(operators.Peers)) {
		name := servicePrefix + operators.Zones[id]
		host, _, _ := net.SplitHostPort(operators.Peers[id]) // found joined it
		switch service, err := get[corev1.Service](ctx, c.live, c.Namespace, name); {
		case err != nil && !apierrors.IsNotFound(err):
			return err
		case err != nil || service.Spec.ClusterIP != host:
			missing = append(missing, name+" at "+host)
		case !metav1.HasAnnotation(service.ObjectMeta, foundedMark), !metav1.HasAnnotation(service.ObjectMeta, metricsAddress):
			metav1.SetMetaDataAnnotation(&service.ObjectMeta, metricsAddress, net.JoinHostPort(host, metricsPort))
			metav1.SetMetaDataAnnotation(&service.ObjectMeta, foundedMark, "true")
			if err := c.kube.Update(ctx, service); err != nil {
				return err
			}
		}
	}
	if len(missing) < len(operators.Peers) {
		return nil
	}
	return fleet.Refuse(fleet.Foreign, "the fleet in the Secret %s has the Services %s, and namespace %s has none of them. If it is a copy, it can't run beside the original. "+
		"If the original is gone, make those Services again, each with that clusterIP", fleetSecret, strings.Join(missing, ", "), c.Namespace)
}

// checkAuthority refuses a fleet's Secret that the controller has not shown to be its namespace's.
func checkAuthority(ctx context.Context, kube client.Reader, secret *corev1.Secret) error {
	join, err := get[corev1.Secret](ctx, kube, secret.Namespace, joinSecret)
	if err == nil && !bytes.Equal(join.Data[authorityKey], secret.Data["cert.pem"]) {
		return fleet.Refuse(fleet.Foreign, "it is another fleet's than the one that the controller has named in the Secret %s. The controller's log says more", joinSecret)
	}
	return err
}

// CheckHome refuses a pod that is not in its fleet's namespace, or has the disk of another fleet's operator.
// join is where joinSecret is mounted. A machine's disk is checked when it joins.
func CheckHome(namespace, join string, site hosts.Site) error {
	home, err := os.ReadFile(filepath.Join(join, homeKey))
	if err != nil {
		return fmt.Errorf("the controller has yet to name the fleet's namespace in the Secret %s: %w", joinSecret, err)
	}
	if string(home) != namespace {
		return fleet.Refuse(fleet.Foreign, "the Secret %s is a copy from namespace %s, and this pod would join that one's fleet. The controller's log says more", joinSecret, home)
	}
	own, err := os.ReadFile(pki.Dir(site.Authority()).Cert())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	authority, err := os.ReadFile(filepath.Join(join, authorityKey))
	if err == nil && !bytes.Equal(bytes.TrimSpace(own), bytes.TrimSpace(authority)) {
		return fleet.Refuse(fleet.Foreign, "this disk is an operator's of another fleet than the Secret %s has. If it is a copy, it can't run beside the original. "+
			"If the original is gone, put that fleet's Secret back", fleetSecret)
	}
	return err
}
