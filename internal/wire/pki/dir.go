package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"requorum/internal/durable"
)

// Dir is a directory of credentials. Its key never changes, so a renewal replaces a single file.
type Dir string

// CA is the path of the authority's certificate.
func (d Dir) CA() string { return filepath.Join(string(d), "ca.pem") }

// Cert is the path of the certificate.
func (d Dir) Cert() string { return filepath.Join(string(d), "cert.pem") }

// Key is the path of the private key.
func (d Dir) Key() string { return filepath.Join(string(d), "key.pem") }

// PublicKey returns the directory's key in PKIX form, and makes the key if there is none.
func (d Dir) PublicKey() ([]byte, error) {
	key, err := d.readKey()
	if errors.Is(err, os.ErrNotExist) {
		key, err = d.newKey()
	}
	if err != nil {
		return nil, err
	}
	return x509.MarshalPKIXPublicKey(key.Public())
}

// Install stores a certificate for the directory's key.
func (d Dir) Install(s Signed) error {
	return errors.Join(durable.WriteFile(d.CA(), s.CA, 0o644), durable.WriteFile(d.Cert(), s.Cert, 0o644))
}

func (d Dir) readKey() (crypto.Signer, error) {
	text, err := os.ReadFile(d.Key())
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s is not a PEM key", d.Key())
	}
	return x509.ParseECPrivateKey(block.Bytes)
}

func (d Dir) newKey() (crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalECPrivateKey(key)
	if err := errors.Join(err, os.MkdirAll(string(d), 0o700)); err != nil {
		return nil, err
	}
	return key, durable.WriteFile(d.Key(), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der}), 0o600)
}
