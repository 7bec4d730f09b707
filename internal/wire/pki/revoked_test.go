package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
)

func leafOf(t *testing.T) func(Signed, error) *x509.Certificate {
	return func(s Signed, err error) *x509.Certificate {
		require.NoError(t, err)
		block, _ := pem.Decode(s.Cert)
		cert, err := x509.ParseCertificate(block.Bytes)
		require.NoError(t, err)
		return cert
	}
}

func newKeyAndAuthority(t *testing.T) ([]byte, *Authority) {
	authority, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	key, err := Dir(t.TempDir()).PublicKey()
	require.NoError(t, err)
	return key, authority
}

func TestAMembersCertificateIsRevokedWithItsMachineAndATenantsNotWithItsAdmin(t *testing.T) {
	key, authority := newKeyAndAuthority(t)
	machine, dana := Identity{Role: Agent, Name: "m1"}, Identity{Role: Admin, Name: "dana"}
	member := leafOf(t)(authority.AskedBy(machine).Sign(key, MemberOf("shop", "uid")))
	tenant := leafOf(t)(authority.AskedBy(dana).Sign(key, TenantOf("shop", "uid")))
	id, err := IdentityOf(member)
	require.NoError(t, err)
	require.Equal(t, MemberOf("shop", "uid"), id)

	agents, members := Dir(t.TempDir()), Dir(t.TempDir())
	require.NoError(t, members.RevokeAs(agents))
	_, statErr := os.Stat(filepath.Join(string(members), "revoked"))
	require.NoError(t, statErr, "the link leads somewhere before anyone is revoked")
	check := func(cert *x509.Certificate, more ...string) error {
		require.NoError(t, agents.Revoke(more))
		revoked, err := members.Revoked()
		require.NoError(t, err)
		return revoked.Check(cert)
	}
	require.NoError(t, check(member))
	require.NoError(t, check(member, "agent/m2"))
	require.ErrorContains(t, check(member, machine.String()), "agent/m1 was revoked")
	require.NoError(t, check(tenant, dana.String()))
	require.Error(t, check(member), "the list only grows")
	require.Error(t, Revoked{KeyOf(key).String()}.Check(tenant))
	require.NoError(t, check(tenant, FetchedBy(authority.Fleet(), "sam").String(), FetchedBy("lost", "dana").String()))
	require.Error(t, check(tenant, FetchedBy(authority.Fleet(), "Dana").String()))
}

func TestOnlyAnAdminsCertificateStopsRenewingItselfAfterAYear(t *testing.T) {
	key, authority := newKeyAndAuthority(t)
	for _, role := range []Role{Admin, Viewer} {
		authority.Life = DefaultLife
		cert := leafOf(t)(authority.Sign(key, Identity{Role: role, Name: "dana"}))
		cert.NotBefore = cert.NotBefore.Add(-300 * 24 * time.Hour) // it was first issued then
		authority.Life = 30 * 24 * time.Hour
		cert.NotAfter = time.Now()
		cert = leafOf(t)(authority.Renew(key, cert))
		authority.Life = DefaultLife
		cert = leafOf(t)(authority.Renew(key, cert))
		_, err := authority.Renew(key, cert)
		if role == Viewer {
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(DefaultLife), cert.NotAfter, time.Hour)
			continue
		}
		require.WithinDuration(t, time.Now().Add(66*24*time.Hour), cert.NotAfter, 25*time.Hour)
		require.ErrorContains(t, err, "requorum credentials dana --role admin")
	}
}

func TestAClientsCertificateOfAnEarlierReleaseGoesWithItsAdmin(t *testing.T) {
	key, authority := newKeyAndAuthority(t)
	unmarked := leafOf(t)(authority.Sign(key, TenantOf("shop", "uid"))) // as release fa634de9 gave it to dana
	var result error
	if (Revoked{"admin/dana", FetchedBy(authority.Fleet(), "dana").String()}).Check(unmarked) == nil {
		result = errors.New("the client's certificate is still accepted")
	}
	known.Bug{Name: "a-revoked-admin-goes-on-as-a-client", Symptom: "still accepted"}.Always(t, result)
}
