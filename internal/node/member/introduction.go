package member

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"time"

	"google.golang.org/grpc"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/proxied"
)

// A cluster with `gateway: retry` lets a gateway stand in for its clients, one to a connection. Package proxied has what the two say.

// introduction is the beginning of one such connection.
type introduction struct {
	member *member
	conn   *tls.Conn
	// config is what the client would have met in a handshake with the member, and own the certificate that it would have been shown.
	config *tls.Config
	own    *tls.Certificate
	// client is as after that handshake, once its certificate has been accepted.
	client tls.ConnectionState
}

// gatewayTLS is for the handshake of a gateway that offers to introduce a client.
func (m *member) gatewayTLS() (*tls.Config, error) {
	if !m.Tuning.Retry {
		return nil, errors.New("this cluster has not chosen the gateway that ends TLS")
	}
	config := m.creds.Server()
	ofFleet := config.VerifyConnection
	config.NextProtos, config.SessionTicketsDisabled = []string{proxied.Protocol}, true
	config.VerifyConnection = func(s tls.ConnectionState) error {
		id, err := pki.IdentityOf(s.PeerCertificates[0])
		if err == nil && id.Role != pki.Platform {
			err = fmt.Errorf("the certificate of %s is not a gateway's", id)
		}
		return cmp.Or(err, ofFleet(s))
	}
	return config, nil
}

// gatewayOptions state a limit on a connection's streams. A gateway's HTTP/2 takes it to be 1,000 if there is none.
func (m *member) gatewayOptions() []grpc.ServerOption {
	if !m.Tuning.Retry {
		return nil
	}
	return []grpc.ServerOption{grpc.MaxConcurrentStreams(math.MaxInt32)}
}

// hear answers every question but the last, which begin answers.
func (in *introduction) hear() error {
	in.config = in.member.clientTLS()
	for {
		var q proxied.Question
		if err := proxied.Read(in.conn, &q); err != nil {
			return err
		}
		answer, err := in.answer(q)
		if err != nil {
			return in.refuse(err)
		} else if q.Begin {
			return nil
		} else if err := proxied.Write(in.conn, answer); err != nil {
			return err
		}
	}
}

func (in *introduction) answer(q proxied.Question) (a proxied.Answer, err error) {
	if q.Offer {
		if in.own, err = in.config.GetCertificate(nil); err != nil {
			return a, err
		}
		a.Chain, a.Authorities = in.own.Certificate, in.config.ClientCAs.Subjects() //nolint:staticcheck // it has no roots of the system's
	}
	if q.Sign != nil {
		if in.own == nil || !proxied.SignedByServers(q.Sign, q.Hash) {
			return a, errors.New("a member signs only the server's part of a handshake that it has offered")
		}
		if a.Signature, err = crypto.SignMessage(in.own.PrivateKey.(crypto.Signer), rand.Reader, q.Sign, q.Hash); err != nil {
			return a, err
		}
	}
	if len(q.Client) > 0 {
		if in.client, err = verifyClient(in.config, q.Client); err != nil {
			slog.Warn("refused a client", "gateway", in.conn.RemoteAddr(), "error", err)
			return a, err
		}
	}
	if q.Begin && len(in.client.PeerCertificates) == 0 {
		return a, errors.New("the client has shown no certificate")
	}
	return a, nil
}

// verifyClient makes the checks that TLS makes of a client's certificates.
func verifyClient(config *tls.Config, chain [][]byte) (s tls.ConnectionState, err error) {
	options := x509.VerifyOptions{Roots: config.ClientCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for i, der := range chain {
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			return s, err
		}
		if s.PeerCertificates = append(s.PeerCertificates, cert); i > 0 {
			options.Intermediates.AddCert(cert)
		}
	}
	if s.VerifiedChains, err = s.PeerCertificates[0].Verify(options); err != nil {
		return s, err
	}
	return s, config.VerifyConnection(s)
}

// refuse tells the gateway why, and returns that.
func (in *introduction) refuse(why error) error {
	_ = proxied.Write(in.conn, proxied.Answer{Refusal: why.Error()}) // the connection is closed either way
	return why
}

// begin is called once the connection counts as the client's.
func (in *introduction) begin(c *clientConn) error {
	m, cert := in.member, in.client.PeerCertificates[0]
	trust := m.creds.Trust()
	answer := proxied.Answer{Outdated: time.Until(cert.NotAfter) < endsSoon || trust.UnderWay() && trust.Concerns(cert) && trust.IsOld(cert)}
	answer.Term = m.node.Terms().Applied
	c.toldTerm.Store(uint64(answer.Term))
	if m.takesTickets() {
		answer.Stamp = new(m.node.tickets.Stamp())
	}
	return proxied.Write(in.conn, answer)
}

// withGateways lists the tenant's connections as certified does, and again those that a gateway opened, with its certificate.
func (m *member) withGateways(yield func(net.Conn, *x509.Certificate) bool) {
	for conn, cert := range m.certified {
		if gateway := conn.(*clientConn).gateway; !yield(conn, cert) || gateway != nil && !yield(conn, gateway) {
			return
		}
	}
}
