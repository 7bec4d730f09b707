package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"
)

// S3 deletes deletionsPerBatch objects in one request. Elsewhere, deletionsAtOnce bounds the requests in flight for one cluster.
const deletionsPerBatch, deletionsAtOnce = 1000, 8

// remove deletes objects one after the other, in their order.
func (s *Store) remove(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		if err := s.checkOwner(ctx); err != nil {
			return err
		}
		if err := s.removeObject(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeObject(ctx context.Context, key string) error {
	_, err := watched(ctx, s, func(ctx context.Context, _ *progress) (any, error) { return nil, s.bucket.Delete(ctx, key) })
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil
	}
	return err
}

// removeMany deletes objects in any order.
func (s *Store) removeMany(ctx context.Context, keys []string) error {
	all := make([]version, len(keys))
	for i, key := range keys {
		all[i].key = key
	}
	return s.inBatches(ctx, all, func(ctx context.Context, v version) error { return s.remove(ctx, v.key) })
}

// inBatches deletes one by one wherever a batch did not plainly succeed. Not every S3 server takes batches, and a
// single deletion gives the cause of a refusal. It stops at the first.
func (s *Store) inBatches(ctx context.Context, all []version, removeOne func(context.Context, version) error) error {
	for batch := range slices.Chunk(all, deletionsPerBatch) {
		if err := s.checkOwner(ctx); err != nil {
			return err
		}
		if s.raw != nil && len(batch) > deletionsAtOnce && s.removeBatch(ctx, batch) {
			continue
		}
		deletions, deleting := errgroup.WithContext(ctx)
		deletions.SetLimit(deletionsAtOnce)
		for _, v := range batch {
			if deleting.Err() == nil {
				deletions.Go(func() error { return removeOne(deleting, v) })
			}
		}
		if err := errors.Join(deletions.Wait(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// removeBatch reports whether the bucket named each as deleted. A version with no ID stands for its object.
func (s *Store) removeBatch(ctx context.Context, batch []version) bool {
	doomed := make([]types.ObjectIdentifier, len(batch))
	for i, v := range batch {
		doomed[i].Key = new(s.raw.prefix + v.key)
		if v.id != "" {
			doomed[i].VersionId = &v.id
		}
	}
	reply, err := watched(ctx, s, func(ctx context.Context, _ *progress) (*s3.DeleteObjectsOutput, error) {
		return s.raw.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &s.raw.name, Delete: &types.Delete{Objects: doomed}})
	})
	return err == nil && len(reply.Deleted) == len(batch)
}
