package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

// A bucket can hold data that no listing of its objects shows: the earlier versions of an object, and the parts
// of an upload that was never finished. This file removes both.

// rawBucket makes the calls that the blob package lacks.
type rawBucket struct {
	client *s3.Client
	// The store's keys lie under prefix in the bucket of that name.
	name, prefix string
}

// version is one version of an object, or the marker that an ordinary deletion puts on top of those.
type version struct {
	key, id  string
	isMarker bool
}

func anyKey(string) bool { return true }

// hasCode reports whether the store refused a call with one of those codes.
func hasCode(err error, codes ...string) bool {
	var refusal smithy.APIError
	return errors.As(err, &refusal) && slices.Contains(codes, refusal.ErrorCode())
}

// mayKeepVersions is false only if the store says that it never has.
func (s *Store) mayKeepVersions(ctx context.Context) bool {
	if s.raw == nil {
		return false
	}
	answer, err := watched(ctx, s, func(ctx context.Context, _ *progress) (*s3.GetBucketVersioningOutput, error) {
		return s.raw.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &s.raw.name})
	})
	return err != nil || answer.Status != ""
}

// versions lists those of the doomed keys, from the start of a span to the page on which it ends.
func (s *Store) versions(ctx context.Context, in span, doomed func(key string) bool) ([]version, error) {
	if !s.mayKeepVersions(ctx) {
		return nil, nil
	}
	found, err := watched(ctx, s, func(ctx context.Context, _ *progress) (found []version, _ error) {
		add := func(key, id *string, isMarker bool) {
			if v := (version{strings.TrimPrefix(aws.ToString(key), s.raw.prefix), aws.ToString(id), isMarker}); doomed(v.key) {
				found = append(found, v)
			}
		}
		for pages := s3.NewListObjectVersionsPaginator(s.raw.client, &s3.ListObjectVersionsInput{Bucket: &s.raw.name, Prefix: new(s.raw.prefix + in.prefix)}); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			if err != nil {
				return nil, err
			} else if page.IsTruncated == nil || *page.IsTruncated && !pages.HasMorePages() {
				return nil, errNoListing
			}
			for _, v := range page.Versions {
				add(v.Key, v.VersionId, false)
			}
			for _, v := range page.DeleteMarkers {
				add(v.Key, v.VersionId, true)
			}
			if next, isKey := strings.CutPrefix(aws.ToString(page.NextKeyMarker), s.raw.prefix); isKey && in.endsAt(next) {
				break
			}
		}
		return found, nil
	})
	if err != nil && !hasCode(err, "NotImplemented") {
		return nil, fmt.Errorf("the bucket may keep versions under %s, and they can't be listed, which takes s3:ListBucketVersions: %w", in.prefix, err)
	}
	return found, nil
}

// removeVersions stops at the first that the store refuses. The markers go last, since they hide what is left.
func (s *Store) removeVersions(ctx context.Context, all []version) error {
	for _, markers := range []bool{false, true} {
		some := slices.DeleteFunc(slices.Clone(all), func(v version) bool { return v.isMarker != markers })
		if err := s.inBatches(ctx, some, s.removeVersion); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeVersion(ctx context.Context, v version) error {
	if err := s.checkOwner(ctx); err != nil {
		return err
	}
	_, err := watched(ctx, s, func(ctx context.Context, _ *progress) (any, error) {
		return s.raw.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.raw.name, Key: new(s.raw.prefix + v.key), VersionId: &v.id})
	})
	if err != nil && !hasCode(err, "NoSuchKey", "NoSuchVersion") {
		return fmt.Errorf("the bucket keeps versions, and version %s of %s can't be deleted. That takes s3:DeleteObjectVersion, and the end of any Object Lock: %w", v.id, v.key, err)
	}
	return nil
}

// pruneVersions only warns. A bucket may be set up to keep versions from the fleet, and its backups must go on.
func (s *Store) pruneVersions(ctx context.Context, in span, doomed func(key string) bool) {
	found, err := s.versions(ctx, in, doomed)
	if err == nil {
		err = s.removeVersions(ctx, found)
	}
	if err != nil {
		slog.Warn("deleted backups still take room in the bucket", "error", err)
	}
}

// abortUploads drops the unfinished uploads under a prefix that began at least so long ago, and counts them.
func (s *Store) abortUploads(ctx context.Context, prefix string, age time.Duration) (int, error) {
	if s.raw == nil {
		return 0, nil
	}
	if err := s.checkOwner(ctx); err != nil {
		return 0, err
	}
	aborted, err := watched(ctx, s, func(ctx context.Context, _ *progress) (int, error) {
		var doomed []*s3.AbortMultipartUploadInput
		for pages := s3.NewListMultipartUploadsPaginator(s.raw.client, &s3.ListMultipartUploadsInput{Bucket: &s.raw.name, Prefix: new(s.raw.prefix + prefix)}); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			if err != nil {
				return 0, err
			} else if page.IsTruncated == nil || *page.IsTruncated && !pages.HasMorePages() {
				return 0, errNoListing
			}
			for _, u := range page.Uploads {
				if age == 0 || u.Initiated != nil && time.Since(*u.Initiated) >= age {
					doomed = append(doomed, &s3.AbortMultipartUploadInput{Bucket: &s.raw.name, Key: u.Key, UploadId: u.UploadId})
				}
			}
		}
		for _, upload := range doomed {
			if _, err := s.raw.client.AbortMultipartUpload(ctx, upload); err != nil && !hasCode(err, "NoSuchUpload") {
				return 0, err
			}
		}
		return len(doomed), nil
	})
	if err != nil && !hasCode(err, "NotImplemented") {
		return 0, fmt.Errorf("unfinished uploads may be left under %s. Removing them takes s3:ListBucketMultipartUploads and s3:AbortMultipartUpload: %w", prefix, err)
	}
	return aborted, nil
}
