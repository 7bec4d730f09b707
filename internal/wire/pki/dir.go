package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"requorum/internal/durable"
)

// Dir is a directory of credentials. A renewal keeps its key, and so replaces a single file. For the exception, see keyToCertify.
type Dir string

// CA is the path of the certificates that its holder trusts.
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

// keyToCertify is PublicKey, but gives an operator a new key when it moves to a new authority. The old one lay on the same
// disk as the authority's, and whoever has it could use the new certificate, which the operator shows to all.
// The file keeps the old key second, since the old certificate is in use until the new one is installed.
func (d Dir) keyToCertify() ([]byte, error) {
	pair, err := d.readPair()
	if err != nil || !d.Trust().Replaces(pair.Leaf) {
		return d.PublicKey()
	} else if id, _ := IdentityOf(pair.Leaf); id.Role != Operator {
		return d.PublicKey()
	}
	fresh, err := generateKey()
	if err != nil {
		return nil, err
	}
	first, err := keyPEM(fresh)
	second, failed := keyPEM(pair.PrivateKey)
	if err := cmp.Or(err, failed); err != nil {
		return nil, err
	} else if err := durable.WriteFile(d.Key(), append(first, second...), 0o600); err != nil {
		return nil, err
	}
	return d.PublicKey()
}

// Install stores a certificate for the directory's key.
func (d Dir) Install(s Signed) error {
	var err error
	if s.Trust.Rotation > 0 {
		err = d.Learn(s.Trust)
	} else if d.Trust().Rotation == 0 {
		err = durable.WriteFile(d.CA(), s.CA, 0o644)
	}
	return errors.Join(err, durable.WriteFile(d.Cert(), s.Cert, 0o644))
}

func (d Dir) readPair() (tls.Certificate, error) {
	cert, err1 := os.ReadFile(d.Cert())
	keys, err2 := os.ReadFile(d.Key())
	pair, err3 := parsePair(cert, keys)
	return pair, cmp.Or(err1, err2, err3)
}

// parsePair takes whichever of the keys is the certificate's.
func parsePair(cert, keys []byte) (tls.Certificate, error) {
	pair, err := tls.X509KeyPair(cert, keys)
	if err != nil {
		_, second := pem.Decode(keys)
		if pair, failed := tls.X509KeyPair(cert, second); failed == nil {
			return pair, nil
		}
	}
	return pair, err
}

func (d Dir) readKey() (crypto.Signer, error) {
	text, err := os.ReadFile(d.Key())
	if err != nil {
		return nil, err
	}
	return d.parseKey(text)
}

// SetKey replaces the directory's key with one of the kind that it would make.
func (d Dir) SetKey(text []byte) error {
	_, err := d.parseKey(text)
	if err := cmp.Or(err, os.MkdirAll(string(d), 0o700)); err != nil {
		return err
	}
	return durable.WriteFile(d.Key(), text, 0o600)
}

func (d Dir) parseKey(text []byte) (crypto.Signer, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s is not a PEM key", d.Key())
	}
	return x509.ParseECPrivateKey(block.Bytes)
}

func (d Dir) newKey() (crypto.Signer, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	text, err := keyPEM(key)
	if err := errors.Join(err, os.MkdirAll(string(d), 0o700)); err != nil {
		return nil, err
	}
	return key, durable.WriteFile(d.Key(), text, 0o600)
}

func generateKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func keyPEM(key crypto.PrivateKey) ([]byte, error) {
	if elliptic, ok := key.(*ecdsa.PrivateKey); ok {
		der, err := x509.MarshalECPrivateKey(elliptic)
		return pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der}), err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key) // a company's may be of another kind
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}
