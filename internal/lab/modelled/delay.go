package modelled

import (
	"bytes"
	"io"
	"time"
)

// delayed returns a reader that gives each byte so long after it came.
func delayed(in io.Reader, by time.Duration) io.Reader {
	if by == 0 {
		return in
	}
	type piece struct {
		data []byte
		due  time.Time
	}
	const onTheirWay, pieceBytes = 4096, 64 << 10
	pieces := make(chan piece, onTheirWay)
	late, out := io.Pipe()
	go func() {
		defer close(pieces)
		for buffer := make([]byte, pieceBytes); ; {
			n, err := in.Read(buffer)
			if err != nil {
				return
			}
			pieces <- piece{bytes.Clone(buffer[:n]), time.Now().Add(by)}
		}
	}()
	go func() {
		defer out.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = out.Write(p.data) // its reader never closes it
		}
	}()
	return late
}
