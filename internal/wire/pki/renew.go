package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"
)

const (
	// Renewal is looked at again within these bounds, so that a failure is retried.
	minRenewalWait, maxRenewalWait = 250 * time.Millisecond, time.Hour
	// The wall clock and the directory's Trust are read this often during such a wait, which a step of either ends.
	clockCheck = 10 * time.Second
	// renewalTries is about how many attempts fit in the time that a certificate has left.
	renewalTries = 16
	// expiredRetry is the wait once a certificate has run out, when only a person can replace it.
	expiredRetry = 10 * time.Second
	// rotationRetry is the wait while a rotation wants the certificate replaced.
	rotationRetry = 2 * time.Second
)

// Signer gets a PKIX public key certified.
type Signer func(ctx context.Context, publicKey []byte) (Signed, error)

// Deadlines returns when the directory's certificate is two thirds through its life, and when it
// expires. Both are zero if there is no usable certificate. One that is not yet valid is not usable:
// a wrong clock signed it, and nobody would accept it until its time came. Nor is one of a retired authority.
// The first alone is zero if a rotation wants the certificate replaced.
func (d Dir) Deadlines() (renew, expiry time.Time) {
	pair, err := d.readPair()
	switch trust := d.Trust(); {
	case err != nil || time.Now().Before(pair.Leaf.NotBefore) || trust.refuses(pair.Leaf):
		return renew, expiry
	case trust.Replaces(pair.Leaf):
		return renew, pair.Leaf.NotAfter
	}
	return RenewalOf(pair.Leaf), pair.Leaf.NotAfter
}

// RenewalOf is when a certificate is two thirds through its life.
func RenewalOf(cert *x509.Certificate) time.Time {
	life := max(cert.NotAfter.Sub(cert.NotBefore)-backdate, 0)
	return cert.NotAfter.Add(-life / 3)
}

// UntilRenewal is how long to wait before trying, or looking, again.
func (d Dir) UntilRenewal() time.Duration {
	renew, expiry := d.Deadlines()
	wait := time.Until(renew)
	if left := time.Until(expiry); left <= 0 {
		wait = expiredRetry
	} else if renew.IsZero() {
		wait = rotationRetry
	} else if wait <= 0 {
		wait = left / renewalTries
	}
	return min(max(wait, minRenewalWait), maxRenewalWait)
}

// AwaitRenewal waits for UntilRenewal, or until the wall clock is stepped or a rotation moves on. It reports false if ctx ended.
func (d Dir) AwaitRenewal(ctx context.Context) bool {
	trust := d.Trust()
	for began, wait := time.Now(), d.UntilRenewal(); ; {
		now := time.Now()
		passed := now.Sub(began)
		if byWall := now.Round(0).Sub(began); passed >= wait || (byWall-passed).Abs() >= clockCheck || d.Trust().After(trust) {
			return true
		}
		select {
		case <-time.After(min(wait-passed, clockCheck)):
		case <-ctx.Done():
			return false
		}
	}
}

// ReadCertificate decodes a PEM certificate and whom it names. It verifies nothing.
func ReadCertificate(text []byte) (*x509.Certificate, Identity, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, Identity{}, errors.New("it is not a PEM certificate")
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, Identity{}, err
	}
	id, err := IdentityOf(cert)
	return cert, id, err
}

// Current fails unless the certificate is valid now, by this machine's clock.
func (s Signed) Current() error {
	cert, _, err := ReadCertificate(s.Cert)
	if now := time.Now(); err == nil && (now.Before(cert.NotBefore) || now.After(cert.NotAfter)) {
		return fmt.Errorf("it is valid from %s to %s, and it is %s here: this clock or its signer's is wrong",
			cert.NotBefore.Format(time.RFC3339), cert.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return err
}

// Renew gets a new certificate for the directory's key. Connections made afterwards use it.
func (d Dir) Renew(ctx context.Context, sign Signer) error {
	public, err := d.keyToCertify()
	if err != nil {
		return err
	}
	signed, err := sign(ctx, public)
	if err != nil {
		return fmt.Errorf("renew the certificate in %s: %w", d, err)
	}
	key, err := os.ReadFile(d.Key())
	if err != nil {
		return err
	}
	if _, err = tls.X509KeyPair(signed.Cert, key); err == nil {
		err = signed.Current()
	}
	if err != nil {
		return fmt.Errorf("the new certificate for %s is unusable, so the old one stays: %w", d, err)
	}
	return d.Install(signed)
}

// RenewIfDue renews the certificate if it is two thirds through its life, or a rotation wants it replaced.
func (d Dir) RenewIfDue(ctx context.Context, sign Signer) error {
	if renew, _ := d.Deadlines(); time.Now().Before(renew) {
		return nil
	}
	return d.Renew(ctx, sign)
}

// KeepFresh renews the certificate whenever it is due, until ctx ends.
func (d Dir) KeepFresh(ctx context.Context, sign Signer) {
	for {
		if err := d.RenewIfDue(ctx, sign); err != nil && ctx.Err() == nil {
			_, expiry := d.Deadlines()
			slog.Warn("can't renew a certificate", "expires", expiry, "err", err)
		}
		if !d.AwaitRenewal(ctx) {
			return
		}
	}
}

// Signer certifies keys directly, for a part that holds the authority.
func (a *Authority) Signer(id Identity, hosts ...string) Signer {
	return func(_ context.Context, publicKey []byte) (Signed, error) { return a.Sign(publicKey, id, hosts...) }
}
