package ledger

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"io"
	"sync"

	"requorum/internal/wire/pki"
)

// packer compresses and encrypts what holders keep of the ledger. An agent may read no other machine's
// clusters, and a survivor must take no entry or view that an operator did not write.
type packer struct{ aead cipher.AEAD }

// newPacker has a key of its own if there is no authority, and then no other operator can take over.
func newPacker(authority *pki.Authority) (p packer, err error) {
	key := []byte(rand.Text())[:aes.BlockSize]
	if authority != nil {
		key, err = authority.Secret("requorum: what holders keep of the ledger")
	}
	if err != nil {
		return p, err
	}
	block, err := aes.NewCipher(key)
	if err == nil {
		p.aead, err = cipher.NewGCMWithRandomNonce(block)
	}
	return p, err
}

var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // it fails only for an unknown level
	return w
}}

func (p packer) pack(plain []byte) []byte {
	var small bytes.Buffer
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(&small)
	_, _ = w.Write(plain) // a buffer takes everything
	_ = w.Close()
	return p.aead.Seal(nil, nil, small.Bytes(), nil)
}

// unpack returns a reader with nothing in it, unless an operator of this fleet packed the data.
func (p packer) unpack(packed []byte) io.Reader {
	small, _ := p.aead.Open(nil, nil, packed, nil)
	return flate.NewReader(bytes.NewReader(small))
}
