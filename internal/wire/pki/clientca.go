package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// A tenant may have authorities of its own. Whoever runs one can write anything into a certificate, so the two kinds are
// kept apart: a certificate that names an identity of Requorum's counts only if the fleet issued it, and one that names
// none counts only if one of the tenant's authorities did. So a tenant's authority can't make a part of the fleet, and
// naming the fleet's own authority as a tenant's lets no other tenant in.

// A cluster's record has its authorities, and each of its volumes has a copy of that. The text around them is not kept.
const maxClientCABytes, maxClientCAText = 8 << 10, 64 << 10

// ClientAuthorities are a ClientCA's certificates.
type ClientAuthorities []*x509.Certificate

// ReadClientCA reads PEM certificates as people save them. It passes over any text between them.
func ReadClientCA(text string) (found ClientAuthorities, _ error) {
	if len(text) > maxClientCAText {
		return nil, fmt.Errorf("it is over %d KiB long", maxClientCAText>>10)
	} else if strings.Contains(text, "PRIVATE KEY-----") {
		return nil, errors.New("it has a private key, which must stay with its owner. Give only the authority's certificate")
	}
	var blocks int
	for block, rest := pem.Decode([]byte(strings.TrimPrefix(text, "\ufeff"))); block != nil; block, rest = pem.Decode(rest) {
		blocks++
		cert, err := x509.ParseCertificate(block.Bytes)
		switch {
		case err != nil:
			return nil, fmt.Errorf("its block %d is no certificate: %w", blocks, err)
		case cert.Version >= 3 && !cert.IsCA: // the first version could not say
			return nil, fmt.Errorf("the certificate of %.80q is not an authority's. Give that of its issuer, %.80q", cert.Subject, cert.Issuer)
		case !slices.ContainsFunc(found, cert.Equal):
			found = append(found, cert)
		}
	}
	switch {
	case blocks != strings.Count(text, "-----BEGIN"):
		return nil, errors.New("one of its certificates is cut short or damaged, or has lost its line breaks")
	case blocks == 0 && strings.TrimSpace(text) != "":
		return nil, errors.New("it needs the text of a PEM certificate, which begins with -----BEGIN CERTIFICATE-----")
	case len(found.Text()) > maxClientCABytes:
		return nil, fmt.Errorf("its %d certificates take over %d KiB. Give only the authorities that issue to this cluster's clients", len(found), maxClientCABytes>>10)
	}
	return found, nil
}

// Text is the one form in which a spec keeps them.
func (as ClientAuthorities) Text() (text fleet.ClientCA) {
	for _, cert := range as {
		text += fleet.ClientCA(certPEM(cert.Raw))
	}
	return text
}

// Issued reports whether one of a client's verified chains ends at one of the authorities.
func (as ClientAuthorities) Issued(chains [][]*x509.Certificate) bool {
	return slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool { return slices.ContainsFunc(as, chain[len(chain)-1].Equal) })
}

// IsTenantsOwn reports whether a client's certificate is of the kind that only a tenant's authority can issue.
func IsTenantsOwn(cert *x509.Certificate) bool {
	_, err := IdentityOf(cert)
	return err != nil
}

// WithClientAuthorities returns the configuration of a member's client port, widened to a tenant's own certificates.
func (c *Credentials) WithClientAuthorities(fleets *tls.Config, own ClientAuthorities) *tls.Config {
	if len(own) == 0 {
		return fleets
	}
	config := fleets.Clone()
	config.ClientCAs = fleets.ClientCAs.Clone()
	for _, cert := range own {
		config.ClientCAs.AddCert(cert)
	}
	config.VerifyConnection = func(s tls.ConnectionState) (err error) {
		leaf := s.PeerCertificates[0]
		if IsTenantsOwn(leaf) {
			if !own.Issued(s.VerifiedChains) {
				return fmt.Errorf("the certificate of %.80q is from no authority in the cluster's clientCA", leaf.Subject)
			}
			return c.unrevoked(s)
		}
		// The chains so far may lead through the tenant's authorities, so they say nothing of who issued it.
		if s.VerifiedChains, err = leaf.Verify(x509.VerifyOptions{Roots: fleets.ClientCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
			return fmt.Errorf("a certificate that names an identity in the fleet must come from the fleet: %w", err)
		}
		return fleets.VerifyConnection(s)
	}
	return config
}
