package cli

import (
	"crypto/x509"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestRevokeNamesTheNearestToANameThatNobodyUses(t *testing.T) {
	callers := []pki.Identity{{Role: pki.Admin, Name: "sam"}, {Role: pki.Agent, Name: "dana.lee"}, {Role: pki.Admin, Name: "Dana.Lee"}}
	require.Empty(t, doubtAbout(pki.Identity{Role: pki.Admin, Name: "dana.lee"}, slices.Clone(callers)))
	for _, slip := range []pki.Identity{{Role: pki.Viewer, Name: "dana.lee"}, {Role: pki.Admin, Name: "danalee"}} {
		require.Contains(t, doubtAbout(slip, slices.Clone(callers)), "admin/Dana.Lee")
	}
}

func TestARevokedAdminCannotGoOnAsAClient(t *testing.T) {
	bubble.Run(t, testARevokedAdminCannotGoOnAsAClient)
}

func testARevokedAdminCannotGoOnAsAClient(t *testing.T) {
	o := newOnCall(t)
	o.See(func(view *api.Overview) { view.Machines = nil }) // so that none has to save the revocation
	fetch := func(admin string, cluster fleet.ClusterName) *x509.Certificate {
		key, err := pki.Dir(t.TempDir()).PublicKey()
		require.NoError(t, err)
		reply, err := api.AdmitTenant.Call(t.Context(), rpc.NewClient(o.Credentials(pki.Admin, admin), pki.Operator), o.Address, api.TenantRequest{Cluster: cluster, PublicKey: key})
		require.NoError(t, err)
		cert, _, err := pki.ReadCertificate(reply.Signed.Cert)
		require.NoError(t, err)
		return cert
	}
	opens := func(cert *x509.Certificate) bool { // by the list that members get
		settings, err := o.Store.Settings(t.Context())
		require.NoError(t, err)
		return pki.Revoked(settings.Revoked).Check(cert) == nil
	}
	for _, name := range []fleet.ClusterName{"hers", "his", "gone"} {
		o.Add(admintest.Healthy(name, "z0r0m0"))
	}
	hers, his := fetch("Eve", "hers"), fetch("sam", "his")
	fetch("eve", "gone")
	gone, err := o.Store.Get(t.Context(), "gone")
	require.NoError(t, err)
	require.NoError(t, o.Store.Delete(t.Context(), gone))

	require.Regexp(t, `--with-clients.*They are for hers\b[^,]*$`, o.run(exitRefused, "revoke", "admin/eve"))
	require.NoError(t, o.Store.Sync(t.Context()))
	_, err = api.Ping.Call(t.Context(), rpc.NewClient(o.Credentials(pki.Admin, "eve"), pki.Operator), o.Address, rpc.None{})
	require.ErrorContains(t, err, "was revoked")
	require.True(t, opens(hers), "her tenant was cut off unasked")

	renewed := fetch("sam", "hers")
	require.Contains(t, o.run(0, "revoke", "admin/eve", "--with-clients"), "are refused, for hers.")
	require.Equal(t, []bool{false, true, true}, []bool{opens(hers), opens(renewed), opens(his)})
	o.run(0, "revoke", "admin/eve")

	stored, err := o.Backups.RevokedClients(t.Context(), o.Authority.Fleet())
	require.NoError(t, err)
	require.Error(t, pki.Revoked(stored).Check(hers), "the successor of a lost site would take it")
}

func TestARevokedFounderCannotGoOnAsAViewer(t *testing.T) {
	bubble.Run(t, testARevokedFounderCannotGoOnAsAViewer)
}

func testARevokedFounderCannotGoOnAsAViewer(t *testing.T) {
	o, dir := newOnCall(t), t.TempDir()
	require.NoError(t, access.Write(dir, []string{o.Address}, o.Authority, "eve")) // as `init` does
	o.revoke("admin/eve")
	viewer, err := access.OpenViewer(dir)
	require.NoError(t, err)
	defer viewer.Close()
	_, err = viewer.Overview(t.Context())
	require.ErrorContains(t, err, "viewer/eve was revoked")
}
