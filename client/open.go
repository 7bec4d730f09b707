package client

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Open returns a client with the addresses and the strongest credentials in a directory that
// `requorum credentials` wrote. It reads the certificate for each connection, so a renewal takes effect,
// and the addresses for each call, so an operator's move does.
func Open(dir string) (*Client, error) {
	access := filepath.Join(dir, "access")
	operators, err := operatorsIn(access)
	if err != nil {
		return nil, err
	}
	for _, role := range []string{"admin", "provisioner", "viewer"} {
		config, err := configIn(filepath.Join(access, role))
		if err == nil {
			c := New(operators, config)
			c.access = access
			return c, nil
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s holds no credentials", dir)
}

func operatorsIn(dir string) ([]string, error) {
	text, err := os.ReadFile(filepath.Join(dir, "operators.json"))
	if err != nil {
		return nil, err
	}
	var fleet struct{ Operators []string }
	if err := json.Unmarshal(text, &fleet); err != nil {
		return nil, fmt.Errorf("the operators' addresses in %s: %w", dir, err)
	}
	return fleet.Operators, nil
}

// addresses returns those that the client's directory has now, or else those that it began with.
func (c *Client) addresses() []string {
	if c.access != "" {
		if present, err := operatorsIn(c.access); err == nil {
			return present
		}
	}
	return c.operators
}

func configIn(dir string) (*tls.Config, error) {
	authority, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no authority's certificate", dir)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: roots,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"))
			return &pair, err
		},
		// The same authority certifies machines, and one may share a host with an operator.
		VerifyConnection: func(s tls.ConnectionState) error {
			if names := s.PeerCertificates[0].URIs; len(names) != 1 || names[0].Host != "operator" {
				return fmt.Errorf("the server's certificate is for %v, not for an operator", names)
			}
			return nil
		},
	}, nil
}
