package kubernetes

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/ownca"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func companySecret(s server, ca ownca.Issued) *corev1.Secret {
	return &corev1.Secret{ObjectMeta: s.named("etcd-ca"), Data: map[string][]byte{corev1.TLSCertKey: []byte(ca.PEM()), corev1.TLSPrivateKeyKey: []byte(ca.KeyPEM())}}
}

func TestAFleetIsFoundedOnlyOnTheIntermediateThatTheChartNames(t *testing.T) {
	n := install(t, "etcd", 1)
	c := n.controller()
	c.AuthoritySecret = "etcd-ca"
	require.ErrorContains(t, c.start(t.Context()), "authority.secret")
	require.True(t, isGone[corev1.Secret](n.server, fleetSecret), "cert-manager may not have written it yet")

	n.add(companySecret(n.server, ownca.New(t, "root").Intermediate("etcd")))
	require.NoError(t, c.start(t.Context()))
	defer c.fleet.Close()
	disk := hosts.Site(t.TempDir())
	require.NoError(t, PrepareOperator(t.Context(), n, Settings{Namespace: "etcd", Clocks: fleet.ClocksMayStop}, disk, "operator-a"))
	authority, err := pki.LoadAuthority(disk.Authority())
	require.NoError(t, err)
	require.Equal(t, "CN=root", authority.InForce()[0].IssuedBy)
}

func TestANewKeyInTheSecretBeginsARotationAndRenewsEachClustersSecret(t *testing.T) {
	bed, kube := admintest.Start(t), newServer(t, "etcd")
	bed.Server.Expired = func() []fleet.MachineID { return nil } // as on real hosts
	bed.Server.OperatorAddresses = map[fleet.OperatorID]string{"op0": bed.Address}
	require.NoError(t, bed.Store.UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Version = fleet.Version02 }))
	api.SignCertificate.Handle(bed.Mux, func(ctx context.Context, req api.SignRequest) (pki.Signed, error) {
		return bed.Authority.Renew(req.PublicKey, rpc.CallerCertificate(ctx))
	})
	bed.Add(admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0"))
	c, keys := kube.controller(), pki.Dir(t.TempDir())
	require.NoError(t, keys.CopyAuthority(pki.Dir(bed.AuthorityDir)))
	var err error
	c.authority, err = pki.LoadAuthority(string(keys))
	require.NoError(t, err)
	require.NoError(t, access.Write(c.Dir, []string{bed.Address}, c.authority, person))
	c.fleet, err = access.Open(c.Dir)
	require.NoError(t, err)
	defer c.fleet.Close()
	kube.add(&corev1.Secret{ObjectMeta: kube.named(fleetSecret), Data: map[string][]byte{"operators.json": []byte("{}")}})
	issuerOfShop := func() []byte {
		require.NoError(t, c.followAuthority(t.Context()))
		require.NoError(t, c.keepSecret(t.Context(), kube.named("shop"), "shop", bed.Record("shop").UID))
		cert, _, err := pki.ReadCertificate(stored[corev1.Secret](kube, "shop").Data[corev1.TLSCertKey])
		require.NoError(t, err)
		return cert.AuthorityKeyId
	}
	before := issuerOfShop()
	require.NoError(t, c.rotateIfAsked(t.Context()))
	require.Equal(t, before, issuerOfShop(), "the chart asks for nothing")

	key := stored[corev1.Secret](kube, "shop").Data[corev1.TLSPrivateKeyKey]
	require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, "access", "tenants"))) // as when the controller restarts
	next := ownca.New(t, "root").Intermediate("etcd")
	kube.add(companySecret(kube, next))
	c.AuthoritySecret = "etcd-ca"
	for range 2 {
		require.NoError(t, c.rotateIfAsked(t.Context()))
		require.Equal(t, next.Leaf.SubjectKeyId, issuerOfShop())
	}
	require.Equal(t, bed.Authority.Anchors(), stored[corev1.Secret](kube, "shop").Data[authorityKey])
	require.Equal(t, key, stored[corev1.Secret](kube, "shop").Data[corev1.TLSPrivateKeyKey])

	require.NoError(t, bed.Authority.Advance(pki.Retired))
	issuerOfShop()
	require.Equal(t, bed.Authority.Anchors(), stored[corev1.Secret](kube, "shop").Data[authorityKey])
	forNewDisks := t.TempDir()
	_, err = unpack(stored[corev1.Secret](kube, fleetSecret), pki.Dir(forNewDisks))
	require.NoError(t, err)
	saved, err := os.ReadFile(filepath.Join(forNewDisks, rotationsKey))
	require.NoError(t, err)
	operators, err := os.ReadFile(pki.Dir(bed.AuthorityDir).Rotations())
	require.NoError(t, err)
	require.Equal(t, operators, saved)
}
