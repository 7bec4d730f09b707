// Package ownca gives tests a tenant's or a company's own certificate authority, which is not the fleet's.
package ownca

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Issued is a certificate, with its key and the chain that its holder shows.
type Issued struct {
	tls.Certificate
	t testing.TB
}

// New makes a root authority.
func New(t testing.TB, name string) Issued { return Issued{t: t}.Intermediate(name) }

// Intermediate makes an authority below this one.
func (a Issued) Intermediate(name string) Issued {
	return a.issue(&x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign})
}

// Client makes a client's certificate, with any URIs among its names.
func (a Issued) Client(name string, uris ...*url.URL) Issued {
	return a.issue(&x509.Certificate{Subject: pkix.Name{CommonName: name}, URIs: uris, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
}

// PEM is the certificate alone.
func (a Issued) PEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.Leaf.Raw}))
}

// KeyPEM is its private key.
func (a Issued) KeyPEM() string {
	der, err := x509.MarshalPKCS8PrivateKey(a.PrivateKey)
	require.NoError(a.t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

// ShownBy returns a client's configuration that shows this certificate, whichever authorities the server asks for.
func (a Issued) ShownBy(client *tls.Config) *tls.Config {
	client = client.Clone()
	client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &a.Certificate, nil }
	return client
}

func (a Issued) issue(template *x509.Certificate) Issued {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(a.t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().AddDate(1, 0, 0)
	if a.Leaf == nil {
		a.Leaf, a.PrivateKey = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.Leaf, key.Public(), a.PrivateKey)
	require.NoError(a.t, err)
	leaf, err := x509.ParseCertificate(der)
	require.NoError(a.t, err)
	return Issued{tls.Certificate{Certificate: append([][]byte{der}, a.Certificate.Certificate...), PrivateKey: key, Leaf: leaf}, a.t}
}
