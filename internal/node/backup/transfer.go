package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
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

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
)

const (
	// paceBytes is the most that a throttled upload sends at once.
	paceBytes = 256 << 10
	// Two parts are in memory at once. Each is a request to pay for, so they grow up to largePartBytes to make fewParts,
	// and further only where S3's limit of 10,000 needs it.
	partBytes, largePartBytes, fewParts, maxParts = 8 << 20, 32 << 20, 200, 9000
	// abortGrace is how long a cancelled upload has to tell the store to drop its parts.
	abortGrace = 5 * time.Second
	// maxDownloads bounds the tries at an object that comes back wrong.
	maxDownloads = 3
	keyTime      = "20060102T150405.000000000Z"
	contentType  = "application/octet-stream"
)

var errWrongSize = errors.New("it was not kept whole")

// Put checks a snapshot file and stores it durably. It sends at most bytesPerSecond, unless that is zero.
func (s *Store) Put(ctx context.Context, c Cluster, path string, bytesPerSecond int64) (fleet.Backup, error) {
	return s.PutAsOf(ctx, c, path, time.Now(), fleet.Vouchers{}, bytesPerSecond)
}

// PutAsOf is Put for a snapshot of a cluster's copy, which shows an earlier time. A restore to that time takes it to lack no write.
func (s *Store) PutAsOf(ctx context.Context, c Cluster, path string, at time.Time, vouchers fleet.Vouchers, bytesPerSecond int64) (fleet.Backup, error) {
	return s.putFile(ctx, c, path, record{Backup: fleet.Backup{At: at.UTC()}, Vouchers: vouchers}, bytesPerSecond)
}

// PutStream is PutAsOf for a snapshot that its member describes, and proves as it sends it. The reader must fail unless it is whole.
func (s *Store) PutStream(ctx context.Context, c Cluster, of fleet.Backup, history fleet.Revision, vouchers fleet.Vouchers, snapshot io.Reader, bytesPerSecond int64) (fleet.Backup, error) {
	b := record{Backup: of, Vouchers: vouchers}
	b.History = history
	return s.put(ctx, c, b, pace(ctx, snapshot, bytesPerSecond))
}

// putFile completes a record from its snapshot.
func (s *Store) putFile(ctx context.Context, c Cluster, path string, b record, bytesPerSecond int64) (fleet.Backup, error) {
	applied, revision, err := etcddir.ReadSnapshot(path)
	if err != nil {
		return fleet.Backup{}, err
	}
	history, err := etcddb.HistoryOf(path)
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
	b.Applied, b.Revision, b.Bytes, b.History = applied, revision, info.Size(), history
	return s.put(ctx, c, b, pace(ctx, f, bytesPerSecond))
}

func (s *Store) put(ctx context.Context, c Cluster, b record, snapshot io.Reader) (_ fleet.Backup, err error) {
	if snapshot, b.Bytes, err = s.encrypt(ctx, c, snapshot, b.Bytes); err != nil {
		return fleet.Backup{}, err
	}
	var fork forkNote
	if c.UID != Imported { // those are named by records, and no reader chooses among them
		if fork, _, err = s.ownFork(ctx, c.prefix()); err != nil {
			return fleet.Backup{}, err
		}
	}
	// Keys sort by position in the log, so the newest backup is the freshest whatever the clocks say.
	b.Key = fmt.Sprintf("%s%016x-%016x-%s%s", c.prefix(), b.Applied.Term, b.Applied.Index, b.At.Format(keyTime)+branchTag(fork.Branch), snapshotSuffix(b.Bytes))
	if b.Bridge {
		b.Key += wholeSuffix
	}
	if s.lastTimed != nil {
		b.LastTimed = s.lastTimed(b.Applied)
	}
	// An upload under a missing mount would fill the local disk, and be no backup.
	if err := s.marked(ctx); err != nil {
		return fleet.Backup{}, err
	}
	defer func() {
		if err != nil {
			s.dropLeftovers(ctx, c, b.Backup)
		}
	}()
	sum := sha256.New()
	if err := s.upload(ctx, b.Key, io.TeeReader(snapshot, sum), b.Bytes); err != nil {
		return fleet.Backup{}, err
	}
	b.SHA256, b.StoredBy = hex.EncodeToString(sum.Sum(nil)), s.writersMark(ctx)
	text, err := json.Marshal(b)
	if err != nil {
		return fleet.Backup{}, err
	}
	if err := s.write(ctx, b.Key+recordSuffix, text); err != nil {
		return b.Backup, err
	}
	return b.Backup, s.keepIfOwner(ctx, b.Key+recordSuffix, b.Key)
}

func (s *Store) write(ctx context.Context, key string, content []byte) error {
	return s.upload(ctx, key, bytes.NewReader(content), int64(len(content)))
}

func partSize(objectBytes int64) int {
	return int(max(partBytes, min(objectBytes/fewParts, largePartBytes), objectBytes/maxParts))
}

func (s *Store) upload(ctx context.Context, key string, content io.Reader, size int64) error {
	if err := s.checkOwner(ctx); err != nil {
		return err
	}
	err := s.send(ctx, key, content, size)
	if err == nil && s.Stored != nil {
		s.Stored(key, size)
	}
	return err
}

// send returns once the store shows the object, durable and of its size. A blank reply passes
// for success with the AWS SDK, so it asks, unless the reply has the content's MD5.
func (s *Store) send(ctx context.Context, key string, content io.Reader, size int64) error {
	// The SDK aborts an upload under the upload's own context. So the content stops it, and the context ends later.
	lingering, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(abortGrace, end) })()
	content = paced{content, func(int) error { return ctx.Err() }}
	shown, err := watched(lingering, s, func(ctx context.Context, p *progress) (bool, error) {
		var content io.Reader = source{content, p, size}
		if s.dir != "" {
			return false, s.writeFile(ctx, key, content, replaceFile)
		}
		sum, isTagged := md5.New(), s.raw != nil && 0 < size && size < partBytes // the tag of several parts is no MD5
		if isTagged {
			content = io.TeeReader(content, sum)
		}
		err := s.bucket.Upload(ctx, key, content, &blob.WriterOptions{ContentType: contentType, BufferSize: partSize(size), MaxConcurrency: 1})
		return err == nil && isTagged && p.tagged(sum.Sum(nil)), err
	})
	if err != nil || shown {
		return err
	}
	stored, err := s.attributes(ctx, key)
	if err != nil {
		return fmt.Errorf("the store took %s, and does not show it: %w", key, err)
	}
	if stored.Size != size {
		return fmt.Errorf("the store took %d bytes of %s, and shows %d: %w", size, key, stored.Size, errWrongSize)
	}
	return nil
}

// Fetch copies a backup to a file. It refuses with Empty if the store does not have it. One that is
// wrong in the store, and not just on the way here, is refused as Damaged and marked so that it is
// not offered again. Any other error may pass.
func (s *Store) Fetch(ctx context.Context, b fleet.Backup, path string) error {
	err := s.check(ctx, b, func(ctx context.Context) (download, error) {
		out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return download{}, err
		}
		got, err := s.download(ctx, b, durable.NewTrickle(out, diskshare.Urgent))
		return got, errors.Join(err, out.Close())
	})
	if err != nil {
		_ = os.Remove(path) // it may not have been made
		return err
	}
	return s.decryptFile(ctx, b.Key, path)
}

// check downloads a backup until it has its checksum, and fails as Fetch does.
func (s *Store) check(ctx context.Context, b fleet.Backup, get func(context.Context) (download, error)) error {
	var before download
	for try := range maxDownloads {
		got, failure := untilBrisk(ctx, get)
		switch {
		case failure == nil && got.sha256 == b.SHA256:
			return nil
		case gcerrors.Code(failure) == gcerrors.NotFound:
			failure = nil
		case failure != nil && (!got.broke || ctx.Err() != nil):
			return failure
		}
		objects, err := s.objects(ctx, b.Key)
		switch listed := objects[b.Key]; {
		case err != nil:
			return cmp.Or(failure, err)
		case listed == nil:
			return cmp.Or(s.marked(ctx), error(fleet.Refuse(fleet.Empty, "backup %s is not in the store", b.Key)))
		case failure != nil && (!isCut(failure) || try == maxDownloads-1):
			return s.noteUnreadable(ctx, b, failure)
		case failure == nil && got.bytes == min(listed.Size, b.Bytes+1) && (listed.Size != b.Bytes || got == before):
			return s.condemn(ctx, b)
		}
		before = got
	}
	return s.noteUnreadable(ctx, b, fmt.Errorf("%d downloads came back wrong, though the store may have it whole", maxDownloads))
}

type download struct {
	bytes  int64
	sha256 string
	// broke is set if the store failed, and not what was written to.
	broke bool
}

// breakable notes whether its reader has failed.
type breakable struct {
	io.Reader
	broke bool
}

func (b *breakable) Read(buf []byte) (int, error) {
	n, err := b.Reader.Read(buf)
	b.broke = err != nil && err != io.EOF
	return n, err
}

func (s *Store) download(ctx context.Context, b fleet.Backup, to io.Writer) (download, error) {
	stored := s.read(ctx, b.Key, b.Bytes)
	defer stored.Close()
	in, sum := &breakable{Reader: stored}, sha256.New()
	n, err := io.Copy(io.MultiWriter(to, sum), io.LimitReader(in, b.Bytes+1))
	bytesRead.Add(n)
	return download{n, hex.EncodeToString(sum.Sum(nil)), in.broke}, err
}

func (s *Store) condemn(ctx context.Context, b fleet.Backup) error {
	refusal := fleet.Refuse(fleet.Damaged, "backup %s does not match its checksum", b.Key)
	s.markDamaged(ctx, b.Key, refusal)
	return refusal
}

func (s *Store) markDamaged(ctx context.Context, key string, why *fleet.Refusal) {
	if err := s.write(ctx, key+damagedSuffix, []byte(why.Detail+"\n")); err != nil {
		slog.Warn("can't mark a damaged backup", "key", key, "err", err)
	}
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
