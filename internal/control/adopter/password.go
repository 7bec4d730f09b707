package adopter

import (
	"encoding/base64"

	"requorum/internal/core/adoption"
	"requorum/internal/wire/pki"
)

// The ledger's log and free pages keep what a record has dropped, and the old cluster's password goes on working in the new one.
// So the ledger gets it only under a key of the fleet's authority, whose holder can be root in any cluster already.

func (a *Adopter) passwordCipher() pki.Cipher {
	return a.Authority.Cipher("the passwords of adoptions")
}

// decrypted returns a password that was stored in the clear, before release 0.1, as it is.
func (a *Adopter) decrypted(stored string) string {
	data, err := base64.StdEncoding.DecodeString(stored)
	if err != nil || stored == "" {
		return stored
	}
	if data, err = a.passwordCipher().Decrypt(data); err != nil {
		return stored
	}
	return string(data)
}

// inTheClear shows a change the password, and encrypts a new one. One that has not changed stays as it was stored.
func (a *Adopter) inTheClear(change func(*adoption.Record) error) func(*adoption.Record) error {
	return func(r *adoption.Record) error {
		stored := r.Source.Password
		was := a.decrypted(stored)
		r.Source.Password = was
		if err := change(r); err != nil || r.Source.Password == "" {
			return err
		} else if r.Source.Password == was {
			r.Source.Password = stored
			return nil
		}
		r.Source.Password = base64.StdEncoding.EncodeToString(a.passwordCipher().Encrypt([]byte(r.Source.Password)))
		return nil
	}
}
