package rescue

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"
)

const (
	// maxSnapshotBytes is a little over the largest quota.
	maxSnapshotBytes = 130 << 30
	// maxLayers allows a compressed snapshot in a compressed archive.
	maxLayers = 4
	headBytes = 512
)

// The formats are told by their first bytes, since backup tools name their files freely.
func has(head []byte, at int, magic string) bool {
	return len(head) > at && bytes.HasPrefix(head[at:], []byte(magic))
}

func isDatabase(head []byte) bool {
	return has(head, 16, "\xed\xda\x0c\xed") || has(head, 16, "\xed\x0c\xda\xed")
}

// unpack returns the path of the one database in a file, which is the file itself if it is not packed.
func unpack(path, scratch string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	head := make([]byte, headBytes)
	n, _ := f.ReadAt(head, 0) // a failure shows again below
	head = head[:n]
	if isDatabase(head) {
		return path, nil
	}
	u := unpacker{to: filepath.Join(scratch, "unpacked.db")}
	if has(head, 0, "PK\x03\x04") {
		err = u.zip(path)
	} else {
		err = u.stream(f, maxLayers)
	}
	switch _, local := errors.AsType[*os.PathError](err); {
	case local, fleet.ReasonOf(err) != "":
		return "", err
	case err != nil:
		return "", fleet.Refuse(fleet.Invalid, "%s is compressed or archived, and can't be unpacked: %v", path, err)
	case !u.found:
		return "", fleet.Refuse(fleet.Invalid, "%s is not an etcd snapshot, and holds none. One comes from `etcdctl snapshot save`", path)
	}
	return u.to, nil
}

type unpacker struct {
	to    string
	found bool
}

func (u *unpacker) stream(from io.Reader, layers int) error {
	in := bufio.NewReader(from)
	head, err := in.Peek(headBytes)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case isDatabase(head):
		return u.keep(in)
	case layers == 0:
	case has(head, 0, "\x1f\x8b"):
		inner, err := gzip.NewReader(in)
		if err != nil {
			return err
		}
		return u.stream(inner, layers-1)
	case has(head, 0, "BZh"):
		return u.stream(bzip2.NewReader(in), layers-1)
	case has(head, 257, "ustar"):
		return u.tar(tar.NewReader(in), layers-1)
	case has(head, 0, "\x28\xb5\x2f\xfd"):
		return fleet.Refuse(fleet.Invalid, "the file is compressed with zstd: unpack it first, with `zstd -d`")
	case has(head, 0, "\xfd7zXZ"):
		return fleet.Refuse(fleet.Invalid, "the file is compressed with xz: unpack it first, with `xz -d`")
	}
	return nil
}

func (u *unpacker) tar(archive *tar.Reader, layers int) error {
	for {
		entry, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := u.entry(entry.Name, archive, layers); err != nil {
			return err
		}
	}
}

func (u *unpacker) zip(path string) error {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	defer archive.Close()
	for _, entry := range archive.File {
		in, err := entry.Open()
		if err != nil {
			return err
		}
		if err := errors.Join(u.entry(entry.Name, in, maxLayers-1), in.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (u *unpacker) entry(name string, content io.Reader, layers int) error {
	if filepath.Ext(name) == ".wal" {
		return fleet.Refuse(fleet.Invalid, "the archive holds a data directory, with its newest writes in %q: unpack it, and give the directory", name)
	}
	return u.stream(content, layers)
}

func (u *unpacker) keep(database io.Reader) error {
	if u.found {
		return fleet.Refuse(fleet.Invalid, "the archive holds more than one database: unpack it, and give the one that you mean")
	}
	u.found = true
	out, err := os.Create(u.to)
	if err != nil {
		return err
	}
	n, err := io.Copy(out, io.LimitReader(database, maxSnapshotBytes))
	if n == maxSnapshotBytes {
		err = fmt.Errorf("it holds over %d GiB", maxSnapshotBytes>>30)
	}
	return errors.Join(err, out.Close())
}
