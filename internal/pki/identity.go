// Package pki issues and checks the certificates that every connection uses.
package pki

import (
	"crypto/x509"
	"errors"
	"net/url"
	"slices"
	"strings"

	"requorum/internal/fleet"
)

// Role is what a certificate allows.
type Role string

// The roles.
const (
	Operator Role = "operator" // named op0, op1, ...
	Agent    Role = "agent"    // named for its machine
	Member   Role = "member"   // named for its cluster
	Tenant   Role = "tenant"   // see TenantOf
	Admin    Role = "admin"    // a person who may change things
	Viewer   Role = "viewer"   // a person who may only read
	Platform Role = "platform" // the orchestrator's own parts
)

const scheme = "requorum"

// Identity is who a certificate was issued to.
type Identity struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
}

// TenantOf is the identity that opens one cluster's client port, and not that of a later cluster
// with the same name.
func TenantOf(name fleet.ClusterName, uid fleet.ClusterUID) Identity {
	return Identity{Tenant, string(name) + "/" + string(uid)}
}

func (i Identity) String() string { return string(i.Role) + "/" + i.Name }

// CommonName is what etcd sees. A tenant is the root user of its own cluster.
func (i Identity) CommonName() string {
	if i.Role == Tenant {
		return "root"
	}
	return i.String()
}

func (i Identity) uri() *url.URL {
	return &url.URL{Scheme: scheme, Host: string(i.Role), Path: "/" + i.Name}
}

// IdentityOf reads the identity in a certificate that has already been verified.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 || cert.URIs[0].Scheme != scheme {
		return Identity{}, errors.New("the certificate names no Requorum identity")
	}
	return Identity{Role(cert.URIs[0].Host), strings.TrimPrefix(cert.URIs[0].Path, "/")}, nil
}

// HostsOf returns the hosts that a certificate may serve on.
func HostsOf(cert *x509.Certificate) []string {
	hosts := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}
