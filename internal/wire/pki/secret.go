package pki

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
)

// Secret returns a key for one purpose, which only those who have the authority can work out.
func (a *Authority) Secret(purpose string) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(a.pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, key, nil, purpose, sha256.Size)
}
