package pki

import (
	"crypto/tls"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMembersValidCertificateIsExtended(t *testing.T) {
	own, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	foreign, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	member, dir := MemberOf("shop", "uid"), Dir(t.TempDir())
	issue := func(a Authority, id Identity, life time.Duration) []byte {
		a.Life, a.predecessor = life, "former"
		require.NoError(t, a.Issue(dir, id, "127.0.0.1"))
		text, err := os.ReadFile(dir.Cert())
		require.NoError(t, err)
		return text
	}
	for name, text := range map[string][]byte{
		"foreign": issue(*foreign, member, time.Hour), "expired": issue(*own, member, -time.Second),
		"an admin's": issue(*own, Identity{Role: Admin, Name: "dana"}, time.Hour), "none": nil,
	} {
		_, err := own.ExtendMember(text, nil)
		require.Error(t, err, name)
	}
	present := issue(*own, member, time.Hour)
	_, err = own.ExtendMember(present, Revoked{member.String()})
	require.Error(t, err)

	before, err := tls.LoadX509KeyPair(dir.Cert(), dir.Key())
	require.NoError(t, err)
	signed, err := own.ExtendMember(present, nil)
	require.NoError(t, err)
	require.NoError(t, dir.Install(signed))
	after, err := tls.LoadX509KeyPair(dir.Cert(), dir.Key())
	require.NoError(t, err)
	require.Equal(t, []any{before.Leaf.URIs, HostsOf(before.Leaf)}, []any{after.Leaf.URIs, HostsOf(after.Leaf)})
	require.Greater(t, after.Leaf.NotAfter, before.Leaf.NotAfter)
}
