package retry

import (
	"encoding/binary"
	"io"
)

const (
	// A message of gRPC's begins with a flag for compression, and its length.
	prefixBytes = 5
	// A message of up to smallBytes costs less than its call does, and is always held. So large ones can't use up the retries of all.
	smallBytes = 4 << 10
	// One cluster's larger messages may take clusterBytes at a time.
	clusterBytes = 32 << 20
)

// A message has its prefix. If it is whole, it must be released.
type message struct {
	data []byte
	// rest has what follows the prefix of one that is too large to hold for now.
	rest *io.LimitedReader
	// charged is set if it counts toward a cluster's memory.
	charged *Cluster
}

func (m message) whole() bool { return m.rest == nil }

// plain returns the protobuf, unless the message is compressed or not whole.
func (m message) plain() ([]byte, bool) {
	if !m.whole() || len(m.data) < prefixBytes || m.data[0] != 0 {
		return nil, false
	}
	return m.data[prefixBytes:], true
}

func (m message) release() {
	if m.charged != nil {
		m.charged.held.Add(-int64(len(m.data)))
		m.charged.Charge(-len(m.data))
	}
}

func (m message) writeTo(w io.Writer) error {
	if _, err := w.Write(m.data); err != nil || m.whole() {
		return err
	}
	_, err := io.CopyN(w, m.rest, m.rest.N)
	return err
}

// framed returns a message with a protobuf.
func framed(protobuf []byte) message {
	return message{data: append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(protobuf))), protobuf...)}
}

// read returns io.EOF only at the end of a stream that is between two messages.
func (c *Cluster) read(r io.Reader) (m message, err error) {
	prefix := make([]byte, prefixBytes)
	if _, err := io.ReadFull(r, prefix); err != nil {
		return m, err
	}
	size := prefixBytes + int64(binary.BigEndian.Uint32(prefix[1:]))
	if size > smallBytes {
		if c.held.Add(size) > clusterBytes || !c.Charge(int(size)) {
			c.held.Add(-size)
			return message{data: prefix, rest: &io.LimitedReader{R: r, N: size - prefixBytes}}, nil
		}
		m.charged = c
	}
	m.data = append(make([]byte, 0, size), prefix...)[:size]
	if _, err := io.ReadFull(r, m.data[prefixBytes:]); err != nil {
		m.release()
		return message{}, io.ErrUnexpectedEOF
	}
	return m, nil
}
