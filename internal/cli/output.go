package cli

import (
	"io"
	"sync"
)

// checkedWriter keeps the first error, so that no command exits 0 with output that was not written.
type checkedWriter struct {
	to      io.Writer
	once    sync.Once
	failure error
}

func (w *checkedWriter) Write(p []byte) (int, error) {
	n, err := w.to.Write(p)
	if err != nil {
		w.once.Do(func() { w.failure = err })
	}
	return n, err
}
