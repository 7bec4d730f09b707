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
	if err := s.mayWriteHere(ctx); err != nil {
		return err
	}
	path, err := MakeFolders(s.dir, key, Founds(ctx))
	if err != nil {
		return err
	}
	f, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer func() { _ = f.Cleanup() }() // dropLeftovers has another try
	if err := handOver(s.dir, f.Name()); err != nil {
		return err
	}
	if _, err := io.Copy(f, content); err != nil {
		return err
	}
	// The mount may have gone just before the file was made. A write that was given up while it hung must not replace a later one.
	if err := cmp.Or(f.Sync(), s.mayWriteHere(ctx), ctx.Err()); err != nil {
		return err
	}
	if err := name(f, path); err != nil {
		return err
	}
	return s.syncName(key)
}

// mayWriteHere refuses a directory that is no store, unless the write is to make it one.
func (s *Store) mayWriteHere(ctx context.Context) error {
	if Founds(ctx) {
		return nil
	}
	return s.unlessMarked(s.dirShowsMark())
}

// MakeFolders returns the path for an object in a store's directory. It makes that directory only for a write that
// founds the store. Any other may be under way when the store is moved, and would leave a second one in its place.
func MakeFolders(dir, key string, founds bool) (string, error) {
	if !filepath.IsLocal(key) {
		return "", fmt.Errorf("%.200q lies outside the store", key)
	}
	if founds {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return "", err
		}
	}
	path := dir
	for folder := range strings.SplitSeq(filepath.Dir(key), "/") {
		path = filepath.Join(path, folder)
		err := os.Mkdir(path, 0o700)
		if err == nil {
			err = handOver(dir, path)
		}
		if err != nil && !os.IsExist(err) {
			return "", err
		}
	}
	return filepath.Join(dir, key), nil
}

// handOver gives a new file or folder to the user that the operators run as, who could not read it otherwise.
// If that is not allowed, it removes it.
func handOver(dir, path string) error {
	var operators, made syscall.Stat_t
	if syscall.Stat(filepath.Join(dir, operatorsTop), &operators) != nil || operators.Uid == 0 || syscall.Stat(path, &made) != nil || made.Uid == operators.Uid {
		return nil
	}
	if err := os.Lchown(path, int(operators.Uid), int(operators.Gid)); err != nil {
		return errors.Join(fmt.Errorf("the fleet reads %s as user %d, so write there as that user: %w", dir, operators.Uid, err), os.Remove(path))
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
