package pki

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// Secrets returns keys for one purpose, which only those who have the authority can work out. The first is for writing.
// The others are those of its other issuers, since what was stored under a retired one must still be read.
func (a *Authority) Secrets(purpose string) ([][]byte, error) { return a.keys.Load().secrets(purpose) }

func (k *keyring) secrets(purpose string) (all [][]byte, _ error) {
	writer := k.signer(false) // every operator has it by then
	others := slices.DeleteFunc(slices.Clone(k.issuers), func(other tls.Certificate) bool { return other.Leaf == writer.Leaf })
	for _, issuer := range slices.Backward(append(others, writer)) {
		key, err := x509.MarshalPKCS8PrivateKey(issuer.PrivateKey)
		if err == nil {
			key, err = hkdf.Key(sha256.New, key, nil, purpose, sha256.Size)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, key)
	}
	return all, nil
}

// Cipher encrypts under the first of an authority's Secrets, and decrypts under any. It follows a rotation.
type Cipher struct {
	keys    *keys
	purpose string
}

// Cipher returns the one for a purpose.
func (a *Authority) Cipher(purpose string) Cipher { return Cipher{a.keys, purpose} }

// LoneCipher has a key that nobody else can work out.
func LoneCipher() (Cipher, error) {
	key, err := generateKey()
	lone := Cipher{keys: new(keys)}
	lone.keys.Store(&keyring{issuers: []tls.Certificate{{PrivateKey: key}}})
	return lone, err
}

func (c Cipher) all() []cipher.AEAD {
	k := c.keys.Load()
	if made, ok := k.ciphers.Load(c.purpose); ok {
		return made.([]cipher.AEAD)
	}
	// None of these can fail, since the keys were parsed from this form and the secrets have a length that AES takes.
	secrets, _ := k.secrets(c.purpose)
	made := make([]cipher.AEAD, len(secrets))
	for i, secret := range secrets {
		block, _ := aes.NewCipher(secret)
		made[i], _ = cipher.NewGCMWithRandomNonce(block)
	}
	k.ciphers.Store(c.purpose, made)
	return made
}

// Encrypt also authenticates.
func (c Cipher) Encrypt(plain []byte) []byte { return c.all()[0].Seal(nil, nil, plain, nil) }

// Decrypt fails unless a holder of the authority encrypted the data for the same purpose.
func (c Cipher) Decrypt(data []byte) (_ []byte, failure error) {
	for _, aead := range c.all() {
		plain, err := aead.Open(nil, nil, data, nil)
		if err == nil {
			return plain, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}
