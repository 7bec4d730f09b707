// Package client calls version 1 of Requorum's HTTP API, which openapi.yaml describes. It needs only the standard library.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"
)

// OpenAPI describes the API. Operators serve it at /api/v1/openapi.yaml.
//
//go:embed openapi.yaml
var OpenAPI string

const (
	// An operator that is silent for patience is passed over.
	patience  = 2 * time.Second
	pollEvery = 500 * time.Millisecond
)

// Client calls any of a fleet's operators that answers. It is safe for concurrent use.
type Client struct {
	operators []string
	http      *http.Client
	// access is the directory that Open read, if any.
	access string
	// last is the operator that answered last.
	last atomic.Int64
}

// New returns a client of the operators at the given host:port addresses. The configuration has the
// fleet's authority as its root, and the caller's certificate.
func New(operators []string, config *tls.Config) *Client {
	return &Client{operators: operators, http: &http.Client{Transport: &http.Transport{
		TLSClientConfig: config, ForceAttemptHTTP2: true, TLSHandshakeTimeout: patience, IdleConnTimeout: time.Minute,
		DialContext: (&net.Dialer{Timeout: patience}).DialContext,
		HTTP2:       &http.HTTP2Config{SendPingTimeout: patience, PingTimeout: patience},
	}}}
}

// Close drops the client's connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// List returns the clusters that have all the given labels, each as KEY=VALUE, or KEY for any value.
func (c *Client) List(ctx context.Context, labels ...string) ([]Cluster, error) {
	list, err := do[ClusterList](ctx, c, request{method: http.MethodGet, path: "clusters?" + url.Values{"label": labels}.Encode()})
	return list.Clusters, err
}

// Get returns one cluster.
func (c *Client) Get(ctx context.Context, name string) (Cluster, error) {
	return do[Cluster](ctx, c, request{method: http.MethodGet, path: pathOf(name)})
}

// Put creates a cluster, or replaces its spec. It does not wait for the members.
func (c *Client) Put(ctx context.Context, name string, spec Spec) (Cluster, error) {
	return change[Cluster](ctx, c, request{method: http.MethodPut, path: pathOf(name), body: spec})
}

// Wait returns once the cluster is healthy, or ctx ends.
func (c *Client) Wait(ctx context.Context, name string) (Cluster, error) {
	for {
		cluster, err := c.Get(ctx, name)
		if refused(err) || err == nil && cluster.Status.State == Healthy && cluster.Status.Voters == cluster.Spec.Members {
			return cluster, err
		}
		select {
		case <-ctx.Done():
			return cluster, errors.Join(context.Cause(ctx), err)
		case <-time.After(pollEvery):
		}
	}
}

// Delete takes a last backup, and begins to destroy the cluster. The UID keeps it from a later cluster of that name.
func (c *Client) Delete(ctx context.Context, name, uid string) error {
	_, err := change[struct{}](ctx, c, request{method: http.MethodDelete, path: pathOf(name) + "?uid=" + url.QueryEscape(uid)})
	return err
}

// Certify returns a cluster's endpoints and a certificate that opens it. Only an admin may.
func (c *Client) Certify(ctx context.Context, name string, req CertificateRequest) (Certificate, error) {
	return do[Certificate](ctx, c, request{method: http.MethodPost, path: pathOf(name) + "/certificates", body: req})
}

// Events returns the latest changes to a cluster, or to all and to the fleet if the name is empty.
func (c *Client) Events(ctx context.Context, name string) ([]Event, error) {
	list, err := do[EventList](ctx, c, request{method: http.MethodGet, path: "events?cluster=" + url.QueryEscape(name)})
	return list.Events, err
}

// Authority returns the certificates to trust and, during a rotation, who still uses the old authority.
func (c *Client) Authority(ctx context.Context) (Authority, error) {
	return do[Authority](ctx, c, request{method: http.MethodGet, path: "authority"})
}

// Upgrade returns the fleet's version and, if that is behind, the parts that it waits for.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	return do[Upgrade](ctx, c, request{method: http.MethodGet, path: "upgrade"})
}

// FinishUpgrade raises the fleet's version, which ends the way back to the last release. Only an admin may.
func (c *Client) FinishUpgrade(ctx context.Context, req FinishRequest) (Upgrade, error) {
	return change[Upgrade](ctx, c, request{method: http.MethodPost, path: "upgrade/finish", body: req})
}

func pathOf(name string) string { return "clusters/" + url.PathEscape(name) }

type request struct {
	method, path, ticket string
	body                 any
}

// change draws a ticket first, since the request may go to several operators and one may act on it late.
func change[T any](ctx context.Context, c *Client, r request) (none T, _ error) {
	drawn, err := do[Ticket](ctx, c, request{method: http.MethodPost, path: "tickets"})
	if err != nil {
		return none, err
	}
	r.ticket = drawn.Ticket
	return do[T](ctx, c, r)
}

// do asks each operator in turn, until one answers or refuses.
func do[T any](ctx context.Context, c *Client, r request) (none T, _ error) {
	failures := []error{errors.New("no operator could do it")}
	operators := c.addresses()
	for i, first := 0, int(c.last.Load()); i < len(operators) && ctx.Err() == nil; i++ {
		var reply T
		which := (first + i) % len(operators)
		err := c.ask(ctx, operators[which], r, &reply)
		if err == nil || refused(err) {
			c.last.Store(int64(which))
			return reply, err
		}
		failures = append(failures, err)
	}
	return none, errors.Join(append(failures, context.Cause(ctx))...)
}

func refused(err error) bool {
	answer, ok := errors.AsType[*Error](err)
	return ok && answer.Status < http.StatusInternalServerError
}

func (c *Client) ask(ctx context.Context, operator string, r request, reply any) error {
	var body bytes.Buffer
	if r.body != nil {
		if err := json.NewEncoder(&body).Encode(r.body); err != nil {
			return err
		}
	}
	call, err := http.NewRequestWithContext(ctx, r.method, "https://"+operator+"/api/v1/"+r.path, &body)
	if err != nil {
		return err
	}
	call.Header.Set("Content-Type", "application/json")
	call.Header.Set("Requorum-Ticket", r.ticket)
	response, err := c.http.Do(call)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		return json.NewDecoder(response.Body).Decode(reply)
	}
	answer := &Error{Status: response.StatusCode}
	if json.NewDecoder(response.Body).Decode(answer) != nil {
		return fmt.Errorf("%s answered %s, and may be of a release that has no API", operator, response.Status)
	}
	return answer
}
