package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// span is the keys with a prefix that lie between two others. An archive has 14,000 objects for each day, and
// a bucket lists 1,000 at a time, so each reader names the part that it needs. A zero field sets no bound.
type span struct {
	prefix, after, before string
	// limit leaves out all but the first so many.
	limit int
}

func (in span) endsAt(key string) bool { return in.before != "" && key >= in.before }

func (in span) isFull(objects listing) bool { return in.limit > 0 && len(objects) >= in.limit }

// StartAfter is what a driver other than S3's can offer to a BeforeList, to be told the key after which to begin.
type StartAfter string

// objects returns those whose keys begin with a prefix. The empty prefix leaves out the archives.
func (s *Store) objects(ctx context.Context, prefix string) (listing, error) {
	if prefix == "" {
		return s.objectsIn(ctx, span{before: archiveTop})
	}
	return s.objectsIn(ctx, span{prefix: prefix})
}

func (s *Store) objectsIn(ctx context.Context, in span) (listing, error) {
	return watched(ctx, s, func(ctx context.Context, p *progress) (listing, error) {
		if s.dir == "" {
			return s.listBucket(ctx, p, in)
		}
		// The driver lists a directory that it can't read as empty.
		return untilCurrent(func() (listing, bool, error) {
			objects := listing{}
			outdated, err := s.readDir(p, in, objects)
			return objects, outdated, err
		})
	})
}

// listBucket relies on a bucket's listing in order.
func (s *Store) listBucket(ctx context.Context, p *progress, in span) (listing, error) {
	objects := listing{}
	list := s.bucket.List(&blob.ListOptions{Prefix: in.prefix, BeforeList: func(as func(any) bool) error {
		s.startAfter(as, in.after)
		widenAzurePage(as)
		return checkPages(as)
	}})
	for !in.isFull(objects) {
		object, err := list.Next(ctx)
		if err == io.EOF || err == nil && in.endsAt(object.Key) { //nolint:errorlint // An error that wraps it is a page that was cut short.
			break
		} else if err != nil {
			return nil, err
		}
		p.moved.Store(true)
		if object.Key > in.after { // without the driver's own copy, which is several times as large
			objects[object.Key] = &blob.ListObject{Key: object.Key, Size: object.Size, ModTime: object.ModTime}
		}
	}
	return objects, nil
}

func (s *Store) startAfter(as func(any) bool, key string) {
	var request *s3.ListObjectsV2Input
	var start *StartAfter
	switch {
	case key == "":
	case as(&request):
		if request.ContinuationToken == nil {
			request.StartAfter = new(s.raw.prefix + key)
		}
	case as(&start):
		*start = StartAfter(key)
	}
}

func (s *Store) readDir(p *progress, in span, into listing) (outdated bool, _ error) {
	dir, begins := path.Split(in.prefix)
	entries, err := os.ReadDir(filepath.Join(s.dir, dir))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, entry := range entries {
		key := dir + entry.Name()
		if !strings.HasPrefix(entry.Name(), begins) || entry.Name() == "lost+found" || key <= in.after || in.endsAt(key+"/") || in.isFull(into) {
			continue
		}
		p.moved.Store(true)
		switch info, err := os.Stat(filepath.Join(s.dir, key)); {
		case errors.Is(err, fs.ErrNotExist): // just pruned, or an upload that has got its name
			outdated = outdated || dir != ""
		case err != nil:
			return false, err
		case !info.IsDir():
			into[key] = &blob.ListObject{Key: key, Size: info.Size(), ModTime: info.ModTime()}
		default:
			if _, err := s.readDir(p, span{prefix: key + "/"}, into); err != nil {
				return false, err
			}
		}
	}
	return outdated, nil
}
