package rpc

import (
	"io"
	"log/slog"
	"net/http"
)

// Relay ends a HandleStream handler by copying a stream to its caller. A failure before the first
// byte is returned; a later one breaks the reply, so that part of a stream never passes for all of it.
func Relay(w http.ResponseWriter, stream io.Reader) error {
	n, err := io.Copy(w, stream)
	if err != nil && n > 0 {
		slog.Warn("a stream broke", "after", n, "err", err)
		panic(http.ErrAbortHandler)
	}
	return err
}
