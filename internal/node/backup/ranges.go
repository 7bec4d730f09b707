package backup

import (
	"context"
	"errors"
	"io"
	"syscall"
)

// One stream of an object store is slower than a volume, so a large object is read as rangesAtOnce ranges of
// partBytes. A small one is not worth the requests.
const rangesAtOnce, rangedBytes = 4, 64 << 20

// read returns an object that should have size bytes. It gives one more if the object is longer.
func (s *Store) read(ctx context.Context, key string, size int64) io.ReadCloser {
	if size < rangedBytes || s.dir != "" {
		return s.readRange(ctx, key, 0, -1)
	}
	return s.readRanges(ctx, key, size, partBytes)
}

func (s *Store) readRanges(ctx context.Context, key string, size, each int64) io.ReadCloser {
	type part struct {
		data []byte
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	parts := make(chan chan part, rangesAtOnce-1)
	go func() {
		defer close(parts)
		for at := int64(0); at < size && ctx.Err() == nil; at += each {
			done, length := make(chan part, 1), each
			if at+each >= size {
				length++
			}
			parts <- done
			go func() {
				buffer := make([]byte, length)
				data, err := untilUncut(ctx, func(ctx context.Context) ([]byte, error) {
					in := s.readRange(ctx, key, at, length)
					defer in.Close()
					n, err := io.ReadFull(in, buffer)
					if int64(n) >= min(each, size-at) {
						err = nil
					}
					return buffer[:n], err
				})
				done <- part{data, err}
			}()
		}
	}()
	out, pipe := io.Pipe()
	go func() {
		var err error
		for done := range parts { // all of them, so that nothing is left waiting
			if p := <-done; err == nil {
				err = p.err
				if err == nil {
					_, err = pipe.Write(p.data)
				}
			}
			if err != nil {
				cancel()
			}
		}
		if err == nil {
			err = ctx.Err()
		}
		cancel()
		pipe.CloseWithError(err)
	}()
	return out
}

// untilUncut reads again if the reply broke off. The SDK repeats no request whose body has begun, and a restore needs thousands.
func untilUncut(ctx context.Context, read func(context.Context) ([]byte, error)) (data []byte, err error) {
	for range maxDownloads {
		if data, err = untilBrisk(ctx, read); !isCut(err) {
			break
		}
	}
	return data, err
}

func isCut(err error) bool {
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}
