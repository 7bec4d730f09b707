// Package pki issues and checks the certificates that every connection uses.
package pki

import (
	"crypto/x509"
	"errors"
	"net/url"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// Role is what a certificate allows.
type Role string

// The roles.
const (
	Operator Role = "operator" // named op0, op1, ...
	Agent    Role = "agent"    // named for its machine
	Member   Role = "member"   // see MemberOf
	Tenant   Role = "tenant"   // see TenantOf
	Admin    Role = "admin"    // a person who may change things
	Viewer   Role = "viewer"   // a person who may only read
	Platform Role = "platform" // the orchestrator's own parts
	// Provisioner is a viewer who may also create, change and delete clusters, and can open none.
	Provisioner Role = "provisioner"
)

// Among reports whether the role has the rights of one of the others.
func (r Role) Among(others ...Role) bool {
	return slices.Contains(others, r) || r == Provisioner && slices.Contains(others, Viewer)
}

const scheme = "requorum"

// Identity is who a certificate was issued to.
type Identity struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// User is the etcd user that a tenant's certificate logs in as, if it was issued for one.
	User string `json:"user,omitempty"`
}

// TenantOf is the identity that opens one cluster's client port, and not that of a later cluster
// with the same name.
func TenantOf(name fleet.ClusterName, uid fleet.ClusterUID) Identity {
	return Identity{Role: Tenant, Name: string(name) + "/" + string(uid)}
}

// MemberOf is the identity that opens one cluster's peer port, and not that of a later cluster with
// the same name.
func MemberOf(name fleet.ClusterName, uid fleet.ClusterUID) Identity {
	return Identity{Role: Member, Name: TenantOf(name, uid).Name}
}

func (i Identity) String() string { return string(i.Role) + "/" + i.Name }

// As is a tenant's identity for one of etcd's users, or for none.
func (i Identity) As(user string) Identity {
	i.User = user
	return i
}

// CommonName is what etcd sees. It takes a tenant's for a user, so most have none.
func (i Identity) CommonName() string {
	if i.Role == Tenant {
		return i.User
	}
	return i.String()
}

func (i Identity) uri() *url.URL {
	query := url.Values{}
	if i.User != "" {
		query.Set("user", i.User)
	}
	return &url.URL{Scheme: scheme, Host: string(i.Role), Path: "/" + i.Name, RawQuery: query.Encode()}
}

// IdentityOf reads the identity in a certificate that has already been verified.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != scheme {
		return Identity{}, errors.New("the certificate names no Requorum identity")
	}
	// The user is not read from the common name: 2d3517c gave every tenant the name root.
	uri := cert.URIs[0]
	return Identity{Role: Role(uri.Host), Name: strings.TrimPrefix(uri.Path, "/"), User: uri.Query().Get("user")}, nil
}

// HostsOf returns the hosts that a certificate may serve on.
func HostsOf(cert *x509.Certificate) []string {
	hosts := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}
