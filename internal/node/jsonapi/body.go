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

// IsLongerThan reports whether a request's body has over so many bytes. If the request does not say, it reads that many, and puts them back.
func IsLongerThan(w http.ResponseWriter, r *http.Request, length int64, timeout time.Duration) bool {
	if r.ContentLength >= 0 {
		return r.ContentLength > length
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(timeout)) // both protocols support it
	start, err := io.ReadAll(io.LimitReader(r.Body, length+1))
	rest := io.Reader(r.Body)
	if err != nil {
		rest = failing{err}
	} else {
		_ = control.SetReadDeadline(time.Time{}) // as above
	}
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), rest))
	return int64(len(start)) > length
}

type failing struct{ err error }

func (f failing) Read([]byte) (int, error) { return 0, f.err }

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
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	return err == nil
}
