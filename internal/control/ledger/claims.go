package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Each cluster is written by itself, so calls that add members could all count on the same room. Each first
// puts a claim on record, and leaves room for the claims that came before its own.
const claimsPrefix = "claims/"

const (
	// claimLasts outlasts any call, and ends the claim of an operator that has died.
	claimLasts       = time.Minute
	claimsCheckEvery = 50 * time.Millisecond
	// afterwardsTimeout bounds a write that follows a call, whether or not its caller still waits.
	afterwardsTimeout = 15 * time.Second
)

type roomClaim struct {
	Volumes int       `json:"volumes"`
	Until   time.Time `json:"until"`
}

// ClaimRoom keeps room for new members until release is called, which must be after they are on record.
// measure says from the cache how many volumes are needed, and how many fit. It fails if that is too few.
func (s *Store) ClaimRoom(ctx context.Context, measure func() (needed, free int, _ error)) (release func(), _ error) {
	needed, _, err := measure()
	if err != nil || needed == 0 {
		return func() {}, err
	}
	key := claimsPrefix + rand.Text()
	release = func() { s.dropClaim(ctx, key) }
	own, err := s.swap(ctx, key, 0, roomClaim{needed, time.Now().Add(claimLasts).UTC()}, new(pb.TxnRequest))
	if err == nil {
		err = s.awaitRoom(ctx, key, own, measure)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// awaitRoom does not refuse for the sake of an earlier claim, which may come to nothing, or be on record already.
func (s *Store) awaitRoom(ctx context.Context, key string, own Version, measure func() (needed, free int, _ error)) error {
	for {
		claimed, err := s.claimedBefore(ctx, key, own)
		if err == nil {
			err = s.Sync(ctx) // so that the cache has the members of each claim that has gone
		}
		if err != nil {
			return err
		}
		if needed, free, err := measure(); err != nil || needed == 0 || needed+claimed <= free {
			return err
		}
		select {
		case <-time.After(claimsCheckEvery):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// claimedBefore orders the claims of one batch, which have the same version, by their keys.
func (s *Store) claimedBefore(ctx context.Context, key string, own Version) (volumes int, _ error) {
	all, err := s.read(ctx, under(claimsPrefix))
	if err != nil {
		return 0, err
	}
	for _, kv := range all {
		switch c, err := valueOf[roomClaim](kv); {
		case err != nil:
			return 0, err
		case cmp.Or(cmp.Compare(Version(kv.ModRevision), own), cmp.Compare(string(kv.Key), key)) >= 0:
		case time.Now().After(c.Until):
			s.dropClaim(ctx, string(kv.Key))
		default:
			volumes += c.Volumes
		}
	}
	return volumes, nil
}

func (s *Store) dropClaim(ctx context.Context, key string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), afterwardsTimeout)
	defer cancel()
	if err := s.commit(ctx, key, &pb.TxnRequest{Success: []*pb.RequestOp{deleteOp(oneKey(key))}}).err; err != nil {
		slog.Warn("a claim of room is left to run out", "error", err)
	}
}
