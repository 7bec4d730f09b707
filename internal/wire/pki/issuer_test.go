package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/ownca"
)

func intermediateOf(t *testing.T, ca ownca.Issued) Intermediate {
	i, err := ReadIntermediate([]byte(ca.PEM()), []byte(ca.KeyPEM()))
	require.NoError(t, err)
	return i
}

func founded(t testing.TB, i Intermediate) *Authority {
	a, err := i.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	return a
}

func holder(t testing.TB, a *Authority, role Role, hosts ...string) *Credentials {
	dir := Dir(t.TempDir())
	require.NoError(t, a.Issue(dir, Identity{Role: role, Name: "one"}, hosts...))
	creds, err := Load(dir)
	require.NoError(t, err)
	return creds
}

// shake returns what either side finds wrong with the other.
func shake(client, server *tls.Config) error {
	near, far := net.Pipe()
	client = client.Clone()
	client.ServerName = "127.0.0.1"
	served := make(chan error)
	go func() {
		err := tls.Server(far, server).Handshake()
		_ = far.Close()
		served <- err
	}()
	conn := tls.Client(near, client)
	err := conn.Handshake()
	if err == nil {
		_, _ = conn.Read(make([]byte, 1)) // which takes the server's last word
	}
	_ = near.Close()
	return errors.Join(err, <-served)
}

// signedBy makes a certificate from a template, with any key.
func signedBy(t *testing.T, parent tls.Certificate, template *x509.Certificate, key crypto.Signer) tls.Certificate {
	if template.NotAfter.IsZero() {
		template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(der)
	require.NoError(t, err)
	return tls.Certificate{Certificate: append([][]byte{der}, parent.Certificate...), PrivateKey: key, Leaf: leaf}
}

func adminOf(a *Authority) *url.URL {
	return &url.URL{Scheme: scheme, Host: "admin", Path: "/eve", RawQuery: "fleet=" + string(a.Fleet())}
}

func TestOnlyTheIntermediateItselfIsTrustedAndOnlyForOneFleet(t *testing.T) {
	root := ownca.New(t, "root")
	given := root.Intermediate("etcd")
	a := founded(t, intermediateOf(t, given))
	operator, admin := holder(t, a, Operator, "127.0.0.1"), holder(t, a, Admin)
	require.NoError(t, shake(admin.Client(Operator), operator.Server()))
	for name, issuer := range map[string]ownca.Issued{"the root": root, "a sibling": root.Intermediate("etcd"), "one below": given.Intermediate("below")} {
		require.Error(t, shake(issuer.Client("eve", adminOf(a)).ShownBy(admin.Client(Operator)), operator.Server()), name)
	}

	twin := founded(t, intermediateOf(t, given))
	require.NotEqual(t, a.Fleet(), twin.Fleet())
	stranger := holder(t, twin, Admin)
	require.ErrorContains(t, shake(stranger.Client(Operator), operator.Server()), "another fleet")
	careless := stranger.Client(Operator)
	careless.VerifyConnection = nil
	require.ErrorContains(t, shake(careless, operator.ServerOfCalls()), "not issued by this fleet")
}

func TestAnyKindOfIntermediateServesAClientThatTrustsTheRoot(t *testing.T) {
	root := ownca.New(t, "root")
	policy := root.Intermediate("policy")
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	_, edKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	for _, key := range []crypto.Signer{rsaKey, edKey} {
		given := signedBy(t, policy.Certificate, &x509.Certificate{Subject: pkix.Name{CommonName: "etcd"}, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true}, key)
		keyText, err := keyPEM(key)
		require.NoError(t, err)
		saved := "\ufeff" + strings.ReplaceAll("subject=root\n"+root.PEM()+policy.PEM()+string(certPEM(given.Leaf.Raw)), "\n", "\r\n")
		i, err := ReadIntermediate([]byte(saved), keyText)
		require.NoError(t, err)
		a := founded(t, i)
		require.Equal(t, given.Leaf.NotAfter, a.Ends())

		client := holder(t, a, Admin).Client(Operator)
		client.RootCAs = x509.NewCertPool()
		client.RootCAs.AddCert(root.Leaf)
		require.NoError(t, shake(client, holder(t, a, Operator, "127.0.0.1").Server()))

		heir := founded(t, i)
		lost, err := a.Vouch(heir.Anchors())
		require.NoError(t, err)
		id, err := heir.Succeeds(lost)
		require.NoError(t, err)
		require.Equal(t, a.Fleet(), id)
		kept, err := heir.Keep(lost)
		require.NoError(t, err)
		_, err = heir.Recall(kept)
		require.NoError(t, err)
	}
}

func TestAnIntermediateThatCannotBeUsedIsRefusedWithItsCause(t *testing.T) {
	root := ownca.New(t, "root")
	good, leaf := root.Intermediate("etcd"), root.Client("app")
	expired := signedBy(t, root.Certificate, &x509.Certificate{
		Subject: good.Leaf.Subject, IsCA: true, BasicConstraintsValid: true, NotBefore: time.Now().Add(-2 * time.Hour), NotAfter: time.Now().Add(-time.Hour),
	}, good.PrivateKey.(crypto.Signer))
	weakKey, err := rsa.GenerateKey(rand.Reader, 1024) //nolint:gosec // it is to be refused
	require.NoError(t, err)
	weak := signedBy(t, root.Certificate, &x509.Certificate{Subject: good.Leaf.Subject, IsCA: true, BasicConstraintsValid: true}, weakKey)
	for cause, files := range map[string][2]string{
		"has 1024 bits":         {string(certPEM(weak.Leaf.Raw)), string(must(keyPEM(weakKey)))},
		"is a root":             {root.PEM(), root.KeyPEM()},
		"may not sign":          {leaf.PEM(), leaf.KeyPEM()},
		"is not that of its":    {good.PEM(), root.KeyPEM()},
		"must be a PEM private": {good.KeyPEM(), good.PEM()},
		"the text of a PEM":     {"", good.KeyPEM()},
		"cut short":             {good.PEM()[:200], good.KeyPEM()},
		"is encrypted":          {good.PEM(), strings.ReplaceAll(good.KeyPEM(), "PRIVATE", "ENCRYPTED PRIVATE")},
		"is valid from":         {string(certPEM(expired.Leaf.Raw)), good.KeyPEM()},
		"may each take 64 KiB":  {strings.Repeat(good.PEM(), 200), good.KeyPEM()},
	} {
		_, err := ReadIntermediate([]byte(files[0]), []byte(files[1]))
		require.ErrorContains(t, err, cause)
	}
}

func BenchmarkHandshake(b *testing.B) {
	a, err := CreateAuthority(b.TempDir())
	require.NoError(b, err)
	client, server := holder(b, a, Agent).Client(Member), holder(b, a, Member, "127.0.0.1").Server()
	for b.Loop() {
		require.NoError(b, shake(client, server))
	}
}
