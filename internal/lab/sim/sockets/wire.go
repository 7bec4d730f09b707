// Package sockets spreads one program's TCP connections over several processes, since a modelled
// fleet has more than one process may open. Each holder owns real sockets, and passes their bytes to
// and from the program through a pipe.
package sockets

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
	"sync"
)

// kind is what a message says about the socket that it names.
type kind byte

const (
	listen   kind = iota // on the address that follows
	dial                 // the address that follows
	ready                // answers both; followed by the error, if any
	accepted             // by the listener whose id follows
	data
	closed
)

// id names a socket. The program chooses even ones, and the holder odd ones.
type id uint32

const (
	headerBytes = 9
	// maxPending is how many bytes may wait for the pipe before senders do.
	maxPending = 4 << 20
	pipeBuffer = 64 << 10
)

// outbox writes whatever has gathered since its last write in one system call.
type outbox struct {
	mu      sync.Mutex
	changed sync.Cond
	pending []byte
	ended   bool
}

func newOutbox(pipe io.Writer) *outbox {
	o := new(outbox)
	o.changed.L = &o.mu
	go func() {
		defer o.end()
		for batch := o.take(nil); len(batch) > 0; batch = o.take(batch) {
			if _, err := pipe.Write(batch); err != nil {
				return
			}
		}
	}()
	return o
}

func (o *outbox) take(spare []byte) (batch []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.pending) == 0 && !o.ended {
		o.changed.Wait()
	}
	batch, o.pending = o.pending, spare[:0]
	o.changed.Broadcast()
	return batch
}

func (o *outbox) end() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ended = true
	o.changed.Broadcast()
}

func (o *outbox) send(k kind, socket id, body []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.pending) > maxPending && !o.ended {
		o.changed.Wait()
	}
	if !o.ended {
		o.pending = binary.BigEndian.AppendUint32(append(o.pending, byte(k)), uint32(socket))
		o.pending = append(binary.BigEndian.AppendUint32(o.pending, uint32(len(body))), body...)
		o.changed.Broadcast()
	}
}

// receive calls f with each message, whose body it must not keep, until the pipe ends.
func receive(pipe io.Reader, f func(k kind, socket id, body []byte)) error {
	in, header := bufio.NewReaderSize(pipe, pipeBuffer), make([]byte, headerBytes)
	for body := []byte(nil); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[5:]))
		body = slices.Grow(body[:0], size)[:size]
		if _, err := io.ReadFull(in, body); err != nil {
			return err
		}
		f(kind(header[0]), id(binary.BigEndian.Uint32(header[1:])), body)
	}
}
