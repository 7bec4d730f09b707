package logins

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"requorum/internal/wire/pki"
)

// OfCertificate is what etcd is told of a client's certificate: nothing, unless it was issued for a user.
// etcd would log the holder in under any common name, and grant leases even to one that has none.
// One from the tenant's own authority names its user in its common name, as in stock etcd.
func OfCertificate(state tls.ConnectionState) credentials.TLSInfo {
	cert := state.PeerCertificates[0]
	id, _ := pki.IdentityOf(cert)
	if pki.IsTenantsOwn(cert) {
		id.User = cert.Subject.CommonName
	}
	if id.User != "" {
		return certifiedAs(id.User)
	}
	return credentials.TLSInfo{}
}

func certifiedAs(user string) credentials.TLSInfo {
	return credentials.TLSInfo{State: tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: user}}}}}}
}

// As makes a call that of a user, whatever token it came with. The user with no name may do only what
// stock etcd allows any certificate.
func As(ctx context.Context, user string) context.Context {
	from, _ := peer.FromContext(ctx)
	known := *from
	known.AuthInfo = certifiedAs(user)
	fields, _ := metadata.FromIncomingContext(ctx)
	fields.Delete(rpctypes.TokenFieldNameGRPC)
	fields.Delete(rpctypes.TokenFieldNameSwagger)
	fields.Delete("grpcgateway-accept") // with which etcd would ignore the certificate
	return peer.NewContext(metadata.NewIncomingContext(ctx, fields), &known)
}
