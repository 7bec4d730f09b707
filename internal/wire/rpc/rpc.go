// Package rpc carries typed calls between the parts: JSON over HTTP/2 with mutual TLS.
//
// Parts of different releases may call each other. A request with a field that the server does not know is
// refused, since half of an order may do harm; such a field in a reply is passed over. A call whose meaning
// changes gets a new version, in its path.
package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

const (
	maxRequestBytes = 16 << 20
	maxErrorBytes   = 4 << 10
	maxStreams      = 4096
	// maxFrameBytes is also the size of the buffer that a caller keeps for each Upload.
	maxFrameBytes = 16 << 10
	// A connection that stays silent for pingAfter and then for pingTimeout is dropped.
	pingAfter, pingTimeout = 5 * time.Second, 5 * time.Second
	dialTimeout            = 3 * time.Second
	idleTimeout            = time.Minute
)

// ErrNoSuchCall is the answer of a server that does not have a method.
var ErrNoSuchCall = errors.New("it runs another release of Requorum, or is another part")

// None is an empty request or reply.
type None struct{}

// Method is one call: its path, its types and who may make it.
type Method[Req, Reply any] struct {
	Path    string
	Callers []pki.Role
	// NeedsTicket is set for a person's order.
	NeedsTicket bool
	// short streams may go by a line, and direct calls never do.
	short, direct bool
	// harmless calls are not Vetted.
	harmless bool
}

// New declares the first version of a method.
func New[Req, Reply any](path string, callers ...pki.Role) Method[Req, Reply] {
	return Method[Req, Reply]{Path: "/v1/" + path, Callers: callers}
}

// Version returns a later version of the method, which a server of the first does not have.
func (m Method[Req, Reply]) Version(n int) Method[Req, Reply] {
	m.Path = fmt.Sprintf("/v%d/%s", n, strings.TrimPrefix(m.Path, "/v1/"))
	return m
}

// Short returns a method whose stream ends, and is usually small, so that it may go by a line as calls do.
func (m Method[Req, Reply]) Short() Method[Req, Reply] {
	m.short = true
	return m
}

// Direct returns a method that never goes by a line.
func (m Method[Req, Reply]) Direct() Method[Req, Reply] {
	m.direct = true
	return m
}

// Harmless returns a method that changes nothing and gives no access, though viewers may not call it.
func (m Method[Req, Reply]) Harmless() Method[Req, Reply] {
	m.harmless = true
	return m
}

// NewClient returns a client for servers of one role.
func NewClient(creds *pki.Credentials, server pki.Role) *http.Client {
	return &http.Client{Transport: creds.Secure(&http.Transport{
		TLSClientConfig: creds.Client(server), ForceAttemptHTTP2: true, MaxConnsPerHost: 1,
		DialContext: dialler(creds, server), TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout: idleTimeout, HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	})}
}

// Call makes the call at host:port. A handler's *fleet.Refusal comes back as one.
func (m Method[Req, Reply]) Call(ctx context.Context, c *http.Client, addr string, req Req) (Reply, error) {
	var reply Reply
	body, err := m.Short().Open(ctx, c, addr, req)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	return reply, json.NewDecoder(body).Decode(&reply)
}

// IsMissing reports whether the server at host:port lacks the method. The question is no call, so it reaches no handler.
func (m Method[Req, Reply]) IsMissing(ctx context.Context, c *http.Client, addr string) (bool, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodOptions, "https://"+addr+m.Path, nil)
	if err != nil {
		return false, err
	}
	response, err := c.Do(request)
	if err != nil {
		return false, err
	}
	return response.StatusCode == http.StatusNotFound, response.Body.Close()
}

// Connect leaves the client with a connection to host:port, so that its next call there needs no handshake.
func Connect(ctx context.Context, c *http.Client, addr string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+addr+"/", nil)
	if err != nil {
		return err
	}
	response, err := c.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// Open makes the call and returns the reply as a stream, for a method served by HandleStream.
func (m Method[Req, Reply]) Open(ctx context.Context, c *http.Client, addr string, req Req) (io.ReadCloser, error) {
	text, err := json.Marshal(req)
	if err != nil {
		return nil, err
	}
	return m.post(ctx, c, addr, bytes.NewReader(text), http.Header{})
}

// Upload makes a call whose request is a stream, for a method served by HandleUpload.
func (m Method[Req, Reply]) Upload(ctx context.Context, c *http.Client, addr string, stream io.Reader) (reply Reply, _ error) {
	body, err := m.post(ctx, c, addr, stream, http.Header{})
	if err != nil {
		return reply, err
	}
	defer body.Close()
	return reply, json.NewDecoder(body).Decode(&reply)
}

func (m Method[Req, Reply]) post(ctx context.Context, c *http.Client, addr string, body io.Reader, header http.Header) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+m.Path, body)
	if err != nil {
		return nil, err
	}
	request.Header, header[releaseHeader] = header, ownRelease
	if m.short && !m.direct {
		header.Set(shortHeader, "1")
	}
	m.sendTicket(ctx, header)
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusSwitchingProtocols {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusConflict {
		refusal := new(fleet.Refusal)
		if err := json.NewDecoder(response.Body).Decode(refusal); err != nil {
			return nil, err
		}
		return nil, refusal
	}
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s does not have the call %s: %w", addr, m.Path, ErrNoSuchCall)
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	return nil, fmt.Errorf("%s%s: %s", addr, m.Path, bytes.TrimSpace(text))
}

// Handle serves the method.
func (m Method[Req, Reply]) Handle(mux *http.ServeMux, handler func(context.Context, Req) (Reply, error)) {
	m.HandleStream(mux, func(ctx context.Context, req Req, w http.ResponseWriter) error {
		reply, err := handler(ctx, req)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(reply)
	})
}

// HandleStream serves the method with a handler that writes its own reply. Once it has begun to
// write, it must report a failure by panicking with http.ErrAbortHandler.
func (m Method[Req, Reply]) HandleStream(mux *http.ServeMux, handler func(context.Context, Req, http.ResponseWriter) error) {
	m.route(mux, func(ctx context.Context, body io.ReadCloser, w http.ResponseWriter) error {
		var req Req
		strict := json.NewDecoder(http.MaxBytesReader(w, body, maxRequestBytes))
		strict.DisallowUnknownFields()
		if err := strict.Decode(&req); err != nil {
			return fleet.Refuse(fleet.Invalid, "%s can't be read, and may be from another release of Requorum: %v", m.Path, err)
		}
		return handler(ctx, req, w)
	})
}

// HandleUpload serves the method with a handler that reads its own request, and must bound it.
func (m Method[Req, Reply]) HandleUpload(mux *http.ServeMux, handler func(context.Context, io.Reader) (Reply, error)) {
	m.route(mux, func(ctx context.Context, body io.ReadCloser, w http.ResponseWriter) error {
		reply, err := handler(ctx, body)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(reply)
	})
}

// Admit refuses a caller who may not make the call, or returns the context for its handler.
func (m Method[Req, Reply]) Admit(r *http.Request) (context.Context, error) {
	caller, err := pki.IdentityOf(r.TLS.PeerCertificates[0])
	if err != nil || !caller.Role.Among(m.Callers...) {
		return nil, fleet.Refuse(fleet.Denied, "the certificate of %s may not call %s", caller, r.URL.Path)
	}
	if vet, _ := r.Context().Value(vetKey{}).(func(*http.Request) error); vet != nil && !m.harmless && !slices.Contains(m.Callers, pki.Viewer) {
		if err := vet(r); err != nil {
			return nil, err
		}
	}
	return m.receiveTicket(context.WithValue(r.Context(), callerKey{}, r.TLS.PeerCertificates[0]), r.Header)
}

func (m Method[Req, Reply]) route(mux *http.ServeMux, handler func(context.Context, io.ReadCloser, http.ResponseWriter) error) {
	serve := func(w http.ResponseWriter, r *http.Request) error {
		ctx, err := m.Admit(r)
		if err != nil {
			return err
		}
		return handler(ctx, r.Body, w)
	}
	mux.HandleFunc("POST "+m.Path, func(w http.ResponseWriter, r *http.Request) {
		fail(w, serve(w, r))
	})
}

func fail(w http.ResponseWriter, err error) {
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok {
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(refusal) // the caller may have gone
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// Only refuses every caller that has the identity's role and another name.
func Only(allowed pki.Identity, calls http.Handler) http.Handler {
	return Guarded(calls, func(r *http.Request) error {
		if caller, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]); caller.Role == allowed.Role && caller != allowed { // each method refuses a bad one
			return fleet.Refuse(fleet.Denied, "the certificate of %s may not call here: only %s may", caller, allowed)
		}
		return nil
	})
}

// Guarded passes on only the calls that the check lets through.
func Guarded(calls http.Handler, check func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := check(r); err != nil {
			fail(w, err)
			return
		}
		calls.ServeHTTP(w, r)
	})
}

type vetKey struct{}

// Vetted is Guarded for only the methods that viewers may not call, unless they are Harmless.
func Vetted(calls http.Handler, vet func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), vetKey{}, vet)))
	})
}

type callerKey struct{}

// Caller returns the identity in the certificate of a handler's caller.
func Caller(ctx context.Context) pki.Identity {
	cert := CallerCertificate(ctx)
	if cert == nil {
		return pki.Identity{}
	}
	id, _ := pki.IdentityOf(cert) // it was read before the handler was called
	return id
}

// CallerCertificate returns the certificate of a handler's caller.
func CallerCertificate(ctx context.Context) *x509.Certificate {
	cert, _ := ctx.Value(callerKey{}).(*x509.Certificate)
	return cert
}

// CallerHosts returns the hosts that the certificate of a handler's caller may serve on.
func CallerHosts(ctx context.Context) []string {
	cert := CallerCertificate(ctx)
	if cert == nil {
		return nil
	}
	return pki.HostsOf(cert)
}

// Serve answers calls on the listener until ctx ends.
func Serve(ctx context.Context, l net.Listener, creds *pki.Credentials, handler http.Handler) error {
	handler = Guarded(handler, func(r *http.Request) error { return creds.Revoked().Check(r.TLS.PeerCertificates[0]) })
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * idleTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: maxFrameBytes},
		ErrorLog:    slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(creds.Listen(ctx, l, creds.ServerOfCalls())); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// BadCertificate reports whether a call failed because one side refused the other's certificate.
// Whatever refused is alive.
func BadCertificate(err error) bool {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return true
	}
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "remote error" || fleet.ReasonOf(err) == fleet.Denied
}
