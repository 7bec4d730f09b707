package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/util/retry"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/control/founding"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
)

const (
	// fleetSecret has the authority, the operators' addresses, and a ticket for each operator that has
	// yet to make its replica of the ledger. No release owns it, so it outlives an uninstall.
	fleetSecret, ticketPrefix = "requorum-fleet", "ticket."
	operatorPort              = "7300"
	// servicePrefix and a zone name an operator's Service. Those get foundedMark, which tells of the fleet
	// once every Secret is gone. A claim can't, since a first install makes them before the fleet.
	servicePrefix, foundedMark = "requorum-operator-", group + "/founded"
)

// Settings are the chart's values that the operators need. They may change.
type Settings struct {
	Namespace, BackupURL string
	Clocks               fleet.Clocks
	// ServerCA is the API server's authority, as a pod is given it.
	ServerCA []byte
}

// found returns the fleet's Secret, and makes it if the namespace has never had one.
func (c *Controller) found(ctx context.Context) (*corev1.Secret, error) {
	if secret, err := get[corev1.Secret](ctx, c.live, c.Namespace, fleetSecret); !apierrors.IsNotFound(err) {
		return secret, err
	}
	if _, err := get[corev1.Secret](ctx, c.live, c.Namespace, joinSecret); err == nil {
		return nil, secretLost("the Secret " + joinSecret)
	} else if !apierrors.IsNotFound(err) {
		return nil, err
	}
	// Services' addresses stay as pods come and go, and need no DNS server, which may die with a zone.
	operators, data := hosts.Operator{Peers: map[fleet.OperatorID]string{}, Zones: fleet.OperatorZones{}}, map[string][]byte{}
	for _, zone := range c.OperatorZones {
		service, err := get[corev1.Service](ctx, c.live, c.Namespace, servicePrefix+zone)
		if err != nil {
			return nil, err
		}
		if metav1.HasAnnotation(service.ObjectMeta, foundedMark) {
			return nil, secretLost("the Service " + service.Name)
		}
		id := fleet.OperatorID("operator-" + zone)
		operators.Peers[id], operators.Zones[id], data[ticketPrefix+string(id)] = net.JoinHostPort(service.Spec.ClusterIP, operatorPort), zone, []byte("unused")
	}
	scratch, err := os.MkdirTemp("", "requorum-authority")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	company, err := c.intermediate(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := company.CreateAuthority(scratch); err != nil {
		return nil, err
	}
	var errs [3]error
	data["key.pem"], errs[0] = os.ReadFile(pki.Dir(scratch).Key())
	data["cert.pem"], errs[1] = os.ReadFile(pki.Dir(scratch).Cert())
	data["operators.json"], errs[2] = json.Marshal(operators)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	secret := &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: c.Namespace, Name: fleetSecret}, Data: data}
	slog.Info("founding a fleet", "operators", operators.Peers)
	return secret, c.kube.Create(ctx, secret)
}

func secretLost(trace string) error {
	return fleet.Refuse(fleet.NotFound, "the Secret %s is gone, and %s shows that this namespace has a fleet. Put the Secret back from a backup, or make it again from an operator's disk: "+
		"key.pem, cert.pem and any rotations.json are in its directory authority, and operators.json is the field operator of its part.json. "+
		"To give up that fleet and all its data instead, uninstall the chart, and delete the claims, the Secret %s and the Services %s*", fleetSecret, trace, joinSecret, servicePrefix)
}

// unpack writes the Secret's authority into dir, and returns the operators.
func unpack(secret *corev1.Secret, dir pki.Dir) (operators hosts.Operator, err error) {
	err = errors.Join(
		json.Unmarshal(secret.Data["operators.json"], &operators), os.MkdirAll(string(dir), 0o700),
		os.WriteFile(dir.Key(), secret.Data["key.pem"], 0o600), os.WriteFile(dir.Cert(), secret.Data["cert.pem"], 0o600),
	)
	if rotations := secret.Data[rotationsKey]; err == nil && rotations != nil {
		err = os.WriteFile(dir.Rotations(), rotations, 0o600)
	}
	return operators, err
}

// PrepareOperator makes an operator's disk ready to serve. Only its first start in a Kubernetes cluster needs the API server.
func PrepareOperator(ctx context.Context, kube client.Client, s Settings, site hosts.Site, id fleet.OperatorID) error {
	part, err := site.Read()
	if fleet.ReasonOf(err) == fleet.NotFound {
		err = firstStart(ctx, kube, s, site, id)
	} else if err == nil {
		err = site.Write(s.part(*part.Operator))
	}
	if err != nil {
		return err
	}
	return noteInstallation(ctx, kube, s.ServerCA, site)
}

func (s Settings) part(o hosts.Operator) hosts.Part {
	o.Clocks, o.Bind, o.Endpoint = s.Clocks, "0.0.0.0", fmt.Sprintf("{cluster}.%s.svc:%d", s.Namespace, clientPort)
	return hosts.Part{Operator: &o, BackupURL: s.BackupURL}
}

// firstStart spends the operator's ticket before it makes a ledger. So a disk that is lost later
// can't begin a second one, and gets a copy from the others.
func firstStart(ctx context.Context, kube client.Client, s Settings, site hosts.Site, id fleet.OperatorID) error {
	var secret *corev1.Secret
	var founder bool
	patient := retry.DefaultRetry
	patient.Steps = 20
	err := retry.RetryOnConflict(patient, func() (err error) {
		if secret, err = get[corev1.Secret](ctx, kube, s.Namespace, fleetSecret); err != nil {
			return err
		}
		if err := checkAuthority(ctx, kube, secret); err != nil {
			return err
		}
		founder = secret.Data[ticketPrefix+string(id)] != nil
		if !founder {
			return nil
		}
		delete(secret.Data, ticketPrefix+string(id))
		return kube.Update(ctx, secret)
	})
	if err != nil {
		return fmt.Errorf("the Secret %s, which the controller makes: %w", fleetSecret, err)
	}
	scratch, err := os.MkdirTemp("", "requorum-authority")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	operators, err := unpack(secret, pki.Dir(scratch))
	if err != nil {
		return err
	}
	part := s.part(operators)
	if founder {
		if err := founding.Ledger(site, id, part); err != nil {
			return err
		}
	}
	return founding.Operator(site, id, pki.Dir(scratch), part)
}
