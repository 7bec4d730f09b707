package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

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
func (s *Store) writeFile(ctx context.Context, key string, content io.Reader) error {
	path := filepath.Join(s.dir, key)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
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
	if err := f.CloseAtomicallyReplace(); err != nil {
		return err
	}
	for path != s.dir {
		path = filepath.Dir(path)
		if err := durable.Sync(path); err != nil {
			return err
		}
	}
	return nil
}
