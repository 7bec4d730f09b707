package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/url"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/ownca"
)

func announce(t *testing.T, a *Authority, next Intermediate) {
	r, err := a.Next(next)
	require.NoError(t, err)
	_, err = a.Adopt(r)
	require.NoError(t, err)
}

// follow does what a running part does when it hears of a stage.
func follow(t *testing.T, a *Authority, c *Credentials) {
	require.NoError(t, c.Dir.Learn(a.Trust()))
	require.NoError(t, c.Dir.RenewIfDue(t.Context(), a.Signer(c.Identity, c.Hosts...)))
	require.True(t, c.Dir.Follows(a.Trust()))
}

// bothKinds runs a test with the fleet's own keys, and with a company's that have one name.
func bothKinds(t *testing.T, test func(t *testing.T, next func() Intermediate)) {
	t.Run("own", func(t *testing.T) { test(t, func() Intermediate { return Intermediate{} }) })
	t.Run("company", func(t *testing.T) {
		root := ownca.New(t, "root")
		test(t, func() Intermediate { return intermediateOf(t, root.Intermediate("etcd")) })
	})
}

func TestPartsThatAreAStageApartAcceptEachOther(t *testing.T) {
	bothKinds(t, func(t *testing.T, next func() Intermediate) {
		a := founded(t, next())
		id, parts := a.Fleet(), []*Credentials{holder(t, a, Operator, "127.0.0.1"), holder(t, a, Agent, "127.0.0.1"), holder(t, a, Member, "127.0.0.1"), holder(t, a, Platform)}
		for range 2 {
			announce(t, a, next())
			for stage := Announced; stage <= Retired; stage++ {
				require.NoError(t, a.Advance(stage))
				for _, part := range parts {
					follow(t, a, part)
					for _, server := range parts[:3] {
						for _, client := range parts {
							require.NoError(t, shake(client.Client(server.Identity.Role), server.Server()), "%s dials %s in stage %d", client.Identity, server.Identity, stage)
						}
					}
				}
			}
		}
		require.Equal(t, id, holder(t, a, Agent).Fleet)
	})
}

func TestAnOperatorsStolenDiskOpensNothingAfterRetirement(t *testing.T) {
	bothKinds(t, func(t *testing.T, next func() Intermediate) {
		a := founded(t, next())
		operator, agent := holder(t, a, Operator, "127.0.0.1"), holder(t, a, Agent, "127.0.0.1")
		stolen, err := LoadAuthority(string(a.dir))
		require.NoError(t, err)
		stolenKey, err := os.ReadFile(operator.Dir.Key())
		require.NoError(t, err)
		forged := holder(t, stolen, Operator, "127.0.0.1")
		word, err := forged.Sign("word", nil)
		require.NoError(t, err)
		_, err = agent.Verify("word", Operator, word)
		require.NoError(t, err)

		announce(t, a, next())
		require.NoError(t, a.Advance(Leaving))
		follow(t, a, operator)
		follow(t, a, agent)
		// The agent has heard only of the revocation, so the old anchor is still among its own.
		agent.TurnAway(Revoked{a.Trust().Retirement().String()})
		require.NoError(t, a.Advance(Retired))
		follow(t, a, operator)

		_, err = agent.Verify("word", Operator, word)
		require.ErrorContains(t, err, "retired")
		require.ErrorContains(t, shake(agent.Client(Operator), forged.Server()), "retired")
		require.Error(t, shake(operator.Client(Operator), forged.Server()))
		shown, err := os.ReadFile(operator.Dir.Cert())
		require.NoError(t, err)
		_, err = parsePair(shown, stolenKey)
		require.Error(t, err, "the operator has kept its key")

		// The old key's certificates claim to be the new one's, directly or through an authority in between.
		old, fresh := stolen.keys.Load().issuers[0], a.keys.Load().issuers[1].Leaf
		key, err := generateKey()
		require.NoError(t, err)
		lying := *old.Leaf
		lying.SubjectKeyId = fresh.SubjectKeyId
		between := signedBy(t, old, &x509.Certificate{Subject: pkix.Name{CommonName: "between"}, IsCA: true, BasicConstraintsValid: true, SubjectKeyId: fresh.SubjectKeyId}, key)
		for name, issuer := range map[string]tls.Certificate{"honest": old, "lying": {Leaf: &lying, PrivateKey: old.PrivateKey}, "between": between} {
			cert := signedBy(t, issuer, &x509.Certificate{URIs: []*url.URL{adminOf(a)}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}, key)
			thief := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }} //nolint:gosec // it trusts anybody
			for _, server := range []*Credentials{operator, agent} {
				require.Error(t, shake(thief, server.Server()), "%s at %s", name, server.Identity)
			}
		}

		member, err := os.ReadFile(holder(t, stolen, Member, "127.0.0.1").Dir.Cert())
		require.NoError(t, err)
		_, err = a.ExtendMember(member, nil)
		require.Error(t, err)
		lost, err := stolen.Vouch(founded(t, Intermediate{}).Anchors())
		require.NoError(t, err)
		require.True(t, agent.Revoked().Retired(lost))
	})
}

func TestOneWhoMissedARotationIsToldWhatToDo(t *testing.T) {
	synctest.Test(t, testOneWhoMissedARotationIsToldWhatToDo)
}

func testOneWhoMissedARotationIsToldWhatToDo(t *testing.T) {
	a := founded(t, Intermediate{})
	operator, agent := holder(t, a, Operator, "127.0.0.1"), holder(t, a, Agent, "127.0.0.1")
	rotate := func() {
		time.Sleep(time.Hour)
		announce(t, a, Intermediate{})
		require.NoError(t, a.Advance(Retired))
		require.NoError(t, a.Issue(operator.Dir, operator.Identity, operator.Hosts...))
	}
	rotate()
	require.NoError(t, shake(agent.Client(Operator), operator.ServerOfCalls()), "it must get as far as the refusal")
	own, err := agent.pair()
	require.NoError(t, err)
	require.ErrorContains(t, operator.Revoked().Check(own.Leaf), "run `requorum join`")
	require.ErrorContains(t, operator.explain(shake(operator.Client(Agent), agent.Server())), "run `requorum join`")
	rotate()
	require.ErrorContains(t, agent.explain(shake(agent.Client(Operator), operator.ServerOfCalls())), "run `requorum join`")
}

func TestARotationNeverGoesBackOrForks(t *testing.T) {
	given := intermediateOf(t, ownca.New(t, "root").Intermediate("etcd"))
	a := founded(t, given)
	_, err := a.Next(given)
	require.ErrorContains(t, err, "needs a new one")
	rival, err := a.Next(Intermediate{})
	require.NoError(t, err)
	announce(t, a, Intermediate{})
	_, err = a.Adopt(rival)
	require.ErrorContains(t, err, "another copy")
	_, err = a.Next(Intermediate{})
	require.ErrorContains(t, err, "under way")

	early, dir := a.Rotations(), holder(t, a, Admin).Dir
	late, err := a.Signer(Identity{Role: Admin, Name: "one"})(t.Context(), must(dir.PublicKey()))
	require.NoError(t, err)
	require.NoError(t, a.Advance(Retired))
	require.NoError(t, dir.Learn(a.Trust()))
	later, err := a.Adopt(early)
	require.NoError(t, err)
	require.False(t, later)
	require.NoError(t, dir.Install(late))
	require.Equal(t, a.Anchors(), must(os.ReadFile(dir.CA())))
	require.Equal(t, Retired, must(LoadAuthority(string(a.dir))).Trust().Stage)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestWhatWasEncryptedIsReadAcrossARotation(t *testing.T) {
	a := founded(t, Intermediate{})
	stolen, cipher := must(LoadAuthority(string(a.dir))).Cipher("test"), a.Cipher("test")
	before := cipher.Encrypt([]byte("before"))
	announce(t, a, Intermediate{})
	_, err := stolen.Decrypt(cipher.Encrypt(nil))
	require.NoError(t, err, "another operator may not have the new key yet")
	require.NoError(t, a.Advance(Retired))
	require.Equal(t, "before", string(must(cipher.Decrypt(before))))
	_, err = stolen.Decrypt(cipher.Encrypt(nil))
	require.Error(t, err)
}
