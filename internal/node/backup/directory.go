package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"

	"requorum/internal/durable"
)

func openDir(dir string) (*Store, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	// The driver looks at its directory when it is opened, and a mount that is gone would fail or hang that.
	root, err := fileblob.OpenBucket("/", &fileblob.Options{NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
	if err != nil {
		return nil, fmt.Errorf("the backup store: %w", err)
	}
	return &Store{bucket: blob.PrefixedBucket(root, strings.TrimPrefix(dir+"/", "/")), dir: dir, name: dir}, nil
}

// writeFile stores all of an object durably, or none of it. The driver syncs nothing, and after an
// error gives the object's name to whatever it had written.
func (s *Store) writeFile(ctx context.Context, key string, content io.Reader, name func(f *renameio.PendingFile, path string) error) error {
	path := filepath.Join(s.dir, key)
	if err := s.makeFolders(key); err != nil {
		return err
	}
	f, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer func() { _ = f.Cleanup() }() // dropLeftovers has another try
	if _, err := io.Copy(f, content); err != nil {
		return err
	}
	// A write that was given up while the mount hung must not replace a later one.
	if err := cmp.Or(f.Sync(), ctx.Err()); err != nil {
		return err
	}
	if err := name(f, path); err != nil {
		return err
	}
	return s.syncName(key)
}

// IsLedgers reports whether a key names one of the ledger's objects.
func IsLedgers(key string) bool {
	return strings.HasPrefix(key, "~operators/") && (strings.HasSuffix(key, floorSuffix) || strings.HasSuffix(key, onceSuffix))
}

// makeFolders does not make the store's own for the ledger's objects. Those are written so often that one may be
// under way when the store is moved, and would leave a second store in its place.
func (s *Store) makeFolders(key string) error {
	if !IsLedgers(key) {
		return os.MkdirAll(filepath.Join(s.dir, filepath.Dir(key)), 0o700)
	}
	path := s.dir
	for folder := range strings.SplitSeq(filepath.Dir(key), "/") {
		path = filepath.Join(path, folder)
		if err := os.Mkdir(path, 0o700); err != nil && !os.IsExist(err) {
			return err
		}
	}
	return nil
}

func replaceFile(f *renameio.PendingFile, _ string) error { return f.CloseAtomicallyReplace() }

// linkFile fails if the name is taken. The server of a network file system decides that, and not each client's cache.
func linkFile(f *renameio.PendingFile, path string) error {
	err := os.Link(f.Name(), path)
	if errors.Is(err, syscall.EPERM) { // what a file system without hard links answers
		return errors.Join(errors.ErrUnsupported, err)
	}
	return err
}

// syncName syncs the directories that lead to an object.
func (s *Store) syncName(key string) error {
	for path := filepath.Join(s.dir, key); path != s.dir; {
		path = filepath.Dir(path)
		if err := durable.Sync(path); err != nil {
			return err
		}
	}
	return nil
}
