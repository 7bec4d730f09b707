package ledger

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"

	"requorum/internal/wire/pki"
)

// packer compresses and encrypts what holders keep of the ledger. An agent may read no other machine's
// clusters, and a survivor must take no entry or view that an operator did not write.
type packer struct{ cipher pki.Cipher }

// newPacker has a key of its own if there is no authority, and then no other operator can take over.
func newPacker(authority *pki.Authority) (packer, error) {
	if authority == nil {
		lone, err := pki.LoneCipher()
		return packer{lone}, err
	}
	return packer{authority.Cipher("requorum: what holders keep of the ledger")}, nil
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
	return p.cipher.Encrypt(small.Bytes())
}

// unpack returns a reader with nothing in it, unless an operator of this fleet packed the data.
func (p packer) unpack(packed []byte) io.Reader {
	small, _ := p.cipher.Decrypt(packed)
	return flate.NewReader(bytes.NewReader(small))
}
