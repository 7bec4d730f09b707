package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
	"golang.org/x/time/rate"

	"requorum/internal/etcddir"
	"requorum/internal/fleet"
)

const (
	// paceBytes is the most that a throttled upload sends at once.
	paceBytes = 256 << 10
	// S3 allows 10,000 parts, so parts of this size reach 80 GB while two of them are in memory.
	partBytes = 8 << 20
)

// Put checks a snapshot file and stores it durably. It sends at most bytesPerSecond, unless that is zero.
func (s *Store) Put(ctx context.Context, c Cluster, path string, bytesPerSecond int64) (fleet.Backup, error) {
	applied, revision, err := etcddir.ReadSnapshot(path)
	if err != nil {
		return fleet.Backup{}, err
	}
	f, err := os.Open(path)
	if err != nil {
		return fleet.Backup{}, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return fleet.Backup{}, err
	}
	return s.put(ctx, c, fleet.Backup{Applied: applied, Revision: revision, Bytes: info.Size(), At: time.Now().UTC()}, pace(ctx, f, bytesPerSecond))
}

func (s *Store) put(ctx context.Context, c Cluster, b fleet.Backup, snapshot io.Reader) (fleet.Backup, error) {
	// Keys sort by position in the log, so the newest backup is the freshest whatever the clocks say.
	b.Key = fmt.Sprintf("%s%016x-%016x-%s%s", c.prefix(), b.Applied.Term, b.Applied.Index, b.At.Format("20060102T150405.000000000Z"), snapshotSuffix(b.Bytes))
	sum := sha256.New()
	var size counter
	options := &blob.WriterOptions{ContentType: "application/octet-stream", BufferSize: partBytes, MaxConcurrency: 1}
	if err := s.bucket.Upload(ctx, b.Key, io.TeeReader(snapshot, io.MultiWriter(sum, &size)), options); err != nil {
		return fleet.Backup{}, err
	}
	if err := s.sync(b.Key); err != nil {
		return fleet.Backup{}, err
	}
	b.SHA256, b.Bytes = hex.EncodeToString(sum.Sum(nil)), int64(size)
	text, err := json.Marshal(b)
	if err != nil {
		return fleet.Backup{}, err
	}
	if err := s.bucket.WriteAll(ctx, b.Key+recordSuffix, text, nil); err != nil {
		return fleet.Backup{}, err
	}
	return b, s.sync(b.Key + recordSuffix)
}

// Fetch copies a backup to a file. One that fails its checksum is refused as Damaged, and is marked
// so that it is not offered again.
func (s *Store) Fetch(ctx context.Context, b fleet.Backup, path string) error {
	in, err := s.bucket.NewReader(ctx, b.Key, nil)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return fleet.Refuse(fleet.Empty, "backup %s is not in the store", b.Key)
	} else if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	sum := sha256.New()
	n, err := io.Copy(io.MultiWriter(out, sum), io.LimitReader(in, b.Bytes+1))
	bytesRead.Add(n)
	if err := errors.Join(err, out.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	if hex.EncodeToString(sum.Sum(nil)) == b.SHA256 {
		return nil
	}
	refusal := fleet.Refuse(fleet.Damaged, "backup %s does not match its checksum", b.Key)
	if err := s.bucket.WriteAll(ctx, b.Key+damagedSuffix, []byte(refusal.Detail+"\n"), nil); err != nil {
		slog.Warn("can't mark a damaged backup", "key", b.Key, "err", err)
	}
	return errors.Join(refusal, os.Remove(path))
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

type paced struct {
	io.Reader
	wait func(n int) error
}

func pace(ctx context.Context, r io.Reader, bytesPerSecond int64) io.Reader {
	if bytesPerSecond <= 0 {
		return r
	}
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), paceBytes)
	return paced{r, func(n int) error { return limiter.WaitN(ctx, n) }}
}

func (p paced) Read(buf []byte) (int, error) {
	n, err := p.Reader.Read(buf[:min(len(buf), paceBytes)])
	if stopped := p.wait(n); stopped != nil {
		return 0, stopped
	}
	return n, err
}
