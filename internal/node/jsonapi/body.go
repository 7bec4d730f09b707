package jsonapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"time"
)

// Streamed reports whether a request's body is a stream of calls, which lasts as long as its client likes.
func Streamed(r *http.Request) bool {
	return r.URL.Path == "/v3/watch" || r.URL.Path == "/v3/lease/keepalive"
}

// KeepReading stops HTTP/1 from throwing the rest of a body away at the first reply. Any that is left would be taken for the next request.
func KeepReading(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).EnableFullDuplex() // this protocol supports it
	}
}

// ReadWhole bounds a request's time and memory. It has answered one for which it reports false.
func ReadWhole(w http.ResponseWriter, r *http.Request, limit int64, timeout time.Duration) bool {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(timeout)) // both protocols support it
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		http.Error(w, errLargeMessage.Error(), http.StatusRequestEntityTooLarge)
	} else if err != nil {
		http.Error(w, "requorum: the request's body did not arrive: "+err.Error(), http.StatusRequestTimeout)
	} else {
		_ = control.SetReadDeadline(time.Time{}) // or it would end a call that waits
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	return err == nil
}
