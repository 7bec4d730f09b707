package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/message"
	"requorum/internal/durable"
)

const (
	// The age format begins with ageIntro, and adds a tag to each chunk.
	ageIntro               = "age-encryption.org/v1\n"
	ageChunkBytes, ageTags = 64 << 10, 16
)

// identities are read at each use: a process that only lists needs no key, and a new key needs no restart.
func (s *Store) identities() ([]age.Identity, error) {
	f, err := os.Open(s.keyFile)
	if err != nil {
		return nil, fmt.Errorf("the backup store's key: %w", err)
	}
	defer f.Close()
	all, err := age.ParseIdentities(f)
	if err != nil { // which may quote the file
		return nil, fmt.Errorf("the backup store's key, %s, is not as age-keygen writes one", s.keyFile)
	}
	return all, nil
}

// ownRecipient is the public half of the first key in the file.
func (s *Store) ownRecipient() (string, error) {
	all, err := s.identities()
	if err != nil {
		return "", err
	}
	switch first := all[0].(type) {
	case *age.X25519Identity:
		return first.Recipient().String(), nil
	case *age.HybridIdentity:
		return first.Recipient().String(), nil
	}
	return "", fmt.Errorf("the first key in %s is of a kind that can't encrypt", s.keyFile)
}

// recipient is empty if the store has no key. A machine of an earlier release may have the file while its operators have not.
func (s *Store) recipient(ctx context.Context) (string, error) {
	var grant message.StoreGrant
	if s.operators != nil {
		grant = s.operators.Grant(ctx)
	}
	if grant.Recipient != "" || s.keyFile == "" && !grant.KeyMissing {
		return grant.Recipient, nil
	}
	recipient, err := s.ownRecipient()
	if err != nil && s.operators != nil {
		return "", fmt.Errorf("backups are encrypted, and no operator has given the key's public half. Each needs the key's file: %w", err)
	}
	return recipient, err
}

// encrypt returns what is stored for some of a cluster's content, and its size. With no key that is the content.
func (s *Store) encrypt(ctx context.Context, c Cluster, content io.Reader, size int64) (io.Reader, int64, error) {
	recipient, err := s.recipient(ctx)
	if err != nil || recipient == "" {
		return content, size, err
	}
	parsed, err := age.ParseRecipients(strings.NewReader(recipient))
	if err != nil {
		return nil, 0, err
	}
	to := labelled{parsed[0], c}
	// A snapshot's name has its size. An empty file shows that of the header and one tag.
	var empty bytes.Buffer
	w, err := age.Encrypt(&empty, to)
	if err == nil {
		err = w.Close()
	}
	if err != nil {
		return nil, 0, err
	}
	encrypted, err := age.EncryptReader(content, to)
	return encrypted, int64(empty.Len()) + size + max(size-1, 0)/ageChunkBytes*ageTags, err
}

// decrypt is for an object that begins with ageIntro.
func (s *Store) decrypt(ctx context.Context, key string, in io.ReadSeeker) (io.Reader, error) {
	header, err := age.ExtractHeader(io.LimitReader(in, maxHeaderBytes))
	if err == nil {
		_, err = in.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	var refused error
	if s.operators != nil {
		var fileKey []byte
		fileKey, refused = s.operators.FileKey(ctx, key, header)
		if refused == nil {
			return age.Decrypt(in, age.NewInjectedFileKeyIdentity(fileKey))
		}
	}
	content, err := s.decryptWithFile(key, in)
	if err != nil {
		return nil, errors.Join(refused, err)
	}
	return content, nil
}

func (s *Store) decryptWithFile(key string, in io.Reader) (io.Reader, error) {
	if s.keyFile == "" {
		return nil, fmt.Errorf("%s is encrypted, and the store's URL has no key=FILE", key)
	}
	all, err := s.identities()
	if err != nil {
		return nil, err
	}
	content, err := age.Decrypt(in, all...)
	if err != nil {
		return nil, fmt.Errorf("no key in %s opens %s: %w", s.keyFile, key, err)
	}
	return content, nil
}

// decryptFile replaces a download whose checksum is right, so a wrong key is never taken for damage.
// If it fails, it removes the file.
func (s *Store) decryptFile(ctx context.Context, key, path string) error {
	return s.decryptTo(ctx, key, path, path)
}

// IsEncrypted reports whether a file is as a store with a key writes it.
func IsEncrypted(path string) bool {
	in, err := os.Open(path)
	if err != nil {
		return false
	}
	defer in.Close()
	encrypted, _ := hasIntro(in) // whoever reads it next reports the error
	return encrypted
}

func hasIntro(in *os.File) (bool, error) {
	intro := make([]byte, len(ageIntro))
	if _, err := in.ReadAt(intro, 0); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	return string(intro) == ageIntro, nil
}

// Decrypt writes what an encrypted file holds to a new one.
func (s *Store) Decrypt(ctx context.Context, from, to string) error {
	return s.decryptTo(ctx, from, from, to)
}

func (s *Store) decryptTo(ctx context.Context, key, from, path string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	if encrypted, err := hasIntro(in); !encrypted {
		return err
	}
	if from == path {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	content, err := s.decrypt(ctx, key, in)
	if err != nil {
		return err
	}
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(durable.NewTrickle(out, diskshare.Urgent), content)
	if err = errors.Join(err, out.Close()); err != nil {
		_ = os.Remove(path) // the first error says more
	}
	return err
}
