package retry

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/proxied"
)

// errRefused is a member's verdict on a client's certificate. No other member would judge differently.
var errRefused = errors.New("a member has refused the client")

// introduction is a connection to a member that carries no calls yet.
type introduction struct {
	*tls.Conn
	member pki.Identity
}

// approach connects to a member, and has the connection closed if ctx ends before stop is called.
func (c *Cluster) approach(ctx context.Context) (_ introduction, stop func() bool, _ error) {
	raw, address, err := c.Reach(ctx)
	if err != nil {
		return introduction{}, nil, err
	}
	stop = context.AfterFunc(ctx, func() { _ = raw.Close() })
	config := c.Credentials.Client(pki.Member)
	config.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
	config.NextProtos = []string{proxied.Protocol}
	in := introduction{Conn: tls.Client(raw, config)}
	if err = in.Handshake(); err == nil {
		in.member, _ = pki.IdentityOf(in.ConnectionState().PeerCertificates[0]) // the handshake has checked it
		if !strings.HasPrefix(in.member.Name, string(c.Name)+"/") {
			err = fmt.Errorf("%s has passed to %s", address, in.member)
		}
	}
	if err != nil {
		stop()
		_ = raw.Close() // it may be closed already
	}
	return in, stop, err
}

// abandon closes the connection without a word, which could block.
func (in introduction) abandon() { _ = in.NetConn().Close() }

func (in introduction) ask(q proxied.Question) (a proxied.Answer, err error) {
	if err = proxied.Write(in, q); err == nil {
		err = proxied.Read(in, &a)
	}
	if err == nil && a.Refusal != "" {
		err = fmt.Errorf("%w: %s", errRefused, a.Refusal)
	}
	return a, err
}

// greet makes a client's handshake in the member's name, and returns the certificates that the client has shown.
func (in introduction) greet(ctx context.Context, raw net.Conn, offer proxied.Answer) (_ *tls.Conn, chain [][]byte, _ error) {
	if len(offer.Chain) == 0 {
		return nil, nil, errors.New("a member has offered no certificate")
	}
	leaf, err := x509.ParseCertificate(offer.Chain[0])
	if err != nil {
		return nil, nil, err
	}
	// Only their names are used, to help a client that has several certificates choose.
	authorities := x509.NewCertPool()
	for _, name := range offer.Authorities {
		authorities.AddCert(&x509.Certificate{Raw: name, RawSubject: name})
	}
	conn := tls.Server(raw, &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"h2"}, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: offer.Chain, Leaf: leaf, PrivateKey: membersKey{in, leaf.PublicKey}}},
		ClientAuth:   tls.RequireAnyClientCert, ClientCAs: authorities,
		VerifyConnection: func(s tls.ConnectionState) error {
			for _, cert := range s.PeerCertificates {
				chain = append(chain, cert.Raw)
			}
			_, err := in.ask(proxied.Question{Client: chain})
			return err
		},
	})
	err = conn.HandshakeContext(ctx)
	return conn, chain, err
}

// membersKey signs with a key that stays at the member.
type membersKey struct {
	of     introduction
	public crypto.PublicKey
}

func (k membersKey) Public() crypto.PublicKey { return k.public }

func (membersKey) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.New("a member signs only what it can read")
}

func (k membersKey) SignMessage(_ io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	a, err := k.of.ask(proxied.Question{Sign: message, Hash: opts.HashFunc()})
	return a.Signature, err
}
