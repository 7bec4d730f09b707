package rpc

import (
	"fmt"
	"net/http"

	"requorum/internal/wire/pki"
)

// To returns a client that takes a reply only from the part of that name. An address may pass to another part.
func To(c *http.Client, name string) *http.Client {
	return &http.Client{Transport: named{c.Transport, name}}
}

type named struct {
	http.RoundTripper
	name string
}

func (n named) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := n.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if id, _ := pki.IdentityOf(response.TLS.PeerCertificates[0]); id.Name != n.name { // one that can't be read has no name
		_ = response.Body.Close() // it is not read
		return nil, fmt.Errorf("%s answers at %s, and not %s", id, r.URL.Host, n.name)
	}
	return response, nil
}
