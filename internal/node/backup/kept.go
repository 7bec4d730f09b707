package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// keptTop holds the kept copies that drains have uploaded. Retention never lists it, and it sorts after archiveTop.
const keptTop = "~salvage/"

// noteSuffix ends the key of the note that describes a copy. That is written last.
const noteSuffix = ".v1.json"

const maxNoteBytes = 1 << 20

func (c Cluster) keptPrefix() string { return keptTop + c.prefix() }

// Object is one stream in the store. Bytes is its stored size, and SHA256 the sum of its content before any encryption.
type Object struct {
	Key    string `json:"key"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// PutKept stores a part of a kept copy. It reads that twice, so as to know its size without a file on this machine.
func (s *Store) PutKept(ctx context.Context, c Cluster, name string, open func() (io.ReadCloser, error)) (Object, error) {
	size, sum, err := measure(open)
	if err != nil {
		return Object{}, err
	}
	content, err := open()
	if err != nil {
		return Object{}, err
	}
	defer content.Close()
	// With the sum in its key, a second operator's upload replaces nothing else.
	o := Object{Key: c.keptPrefix() + sum[:16] + "-" + url.PathEscape(name), SHA256: sum}
	stored, size, err := s.encrypt(ctx, c, &checked{Reader: content, sum: sha256.New(), want: o}, size)
	if err != nil {
		return Object{}, err
	}
	if err := s.marked(ctx); err != nil {
		return Object{}, err
	}
	o.Bytes = size
	if err := s.upload(ctx, o.Key, stored, size); err != nil {
		return Object{}, err
	}
	// The original is about to be destroyed, so the store must show that it can give this back.
	_, _, err = measure(func() (io.ReadCloser, error) { return s.OpenKept(ctx, o) })
	return o, err
}

func measure(open func() (io.ReadCloser, error)) (size int64, sum string, _ error) {
	content, err := open()
	if err != nil {
		return 0, "", err
	}
	defer content.Close()
	h := sha256.New()
	size, err = io.Copy(h, content)
	return size, hex.EncodeToString(h.Sum(nil)), err
}

// OpenKept reads what PutKept stored. The stream ends with an error if it is not that.
func (s *Store) OpenKept(ctx context.Context, o Object) (io.ReadCloser, error) {
	stored := s.read(ctx, o.Key, o.Bytes)
	in := bufio.NewReader(stored)
	var content io.Reader = in
	intro, err := in.Peek(len(ageIntro))
	if string(intro) == ageIntro {
		content, err = s.decryptWithFile(o.Key, in)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, stored.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{&checked{Reader: content, sum: sha256.New(), want: o}, stored}, nil
}

// checked fails at the end of a stream that has another sum than an object's.
type checked struct {
	io.Reader
	sum  hash.Hash
	want Object
}

func (c *checked) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.sum.Write(p[:n])
	if err == io.EOF && hex.EncodeToString(c.sum.Sum(nil)) != c.want.SHA256 { //nolint:errorlint // A reader's end is never wrapped.
		err = fleet.Refuse(fleet.Damaged, "%s does not match its checksum", c.want.Key)
	}
	return n, err
}

// NoteKept stores the description of a copy whose parts are stored.
func (s *Store) NoteKept(ctx context.Context, c Cluster, name string, note []byte) error {
	return s.write(ctx, c.keptPrefix()+url.PathEscape(name)+noteSuffix, note)
}

// KeptNotes returns the descriptions of a cluster's uploaded copies.
func (s *Store) KeptNotes(ctx context.Context, c Cluster) (notes [][]byte, _ error) {
	objects, err := s.objects(ctx, c.keptPrefix())
	if err != nil {
		return nil, fmt.Errorf("list the kept copies of %s: %w", c.Name, err)
	}
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if !strings.HasSuffix(key, noteSuffix) {
			continue
		}
		in := s.read(ctx, key, objects[key].Size)
		note, err := io.ReadAll(io.LimitReader(in, maxNoteBytes))
		if err := errors.Join(err, in.Close()); err != nil {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		notes = append(notes, note)
	}
	return notes, nil
}
