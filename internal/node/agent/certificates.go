package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
)

// An operator may hear of a volume's arrival a little after its agent, and refuse until then.
const minSignRetry, maxSignRetry = 100 * time.Millisecond, 5 * time.Second

func (a *agent) credentialsDir() string { return filepath.Join(a.Machine.State(), "members") }

// credentialsOf is the directory of a volume's member. It is off the volume, so that a disk that moves
// or leaks carries no key. Its name tells a cluster from its namesakes, as its certificate does.
func (a *agent) credentialsOf(id fleet.VolumeID) pki.Dir {
	return pki.Dir(filepath.Join(a.credentialsDir(), string(id)))
}

// memberCredentials returns the credentials of a volume's member, after getting a certificate if
// there is no valid one or, with early set, if it is time to renew it.
func (a *agent) memberCredentials(ctx context.Context, id fleet.VolumeID, early bool) (pki.Dir, error) {
	dir := a.credentialsOf(id)
	if err := dir.RevokeAs(a.Credentials); err != nil {
		return dir, err
	}
	if err := dir.Learn(a.Credentials.Trust()); err != nil {
		return dir, err
	}
	good := func() bool {
		renew, expiry := dir.Deadlines()
		return time.Now().Before(renew) || !early && time.Now().Before(expiry)
	}
	if good() {
		return dir, nil
	}
	// A start and a renewal must not each make a key.
	var signing chan struct{}
	a.locked(func() {
		signing = a.signing[id.Cluster()]
		if signing == nil {
			signing = make(chan struct{}, 1)
			a.signing[id.Cluster()] = signing
		}
	})
	select {
	case signing <- struct{}{}:
		defer func() { <-signing }()
	case <-ctx.Done():
		return dir, ctx.Err()
	}
	if good() {
		return dir, nil
	}
	of := message.VolumeRef{Volume: id}
	a.locked(func() {
		if s := a.slots[id]; s != nil {
			of.UID = s.identity().UID
		}
	})
	return dir, dir.Renew(ctx, a.operators.MemberSigner(of, dir))
}

// keepCertified gets a volume's certificate ahead of need, and renews it while the volume is here.
func (a *agent) keepCertified(ctx context.Context, id fleet.VolumeID) {
	for retry := minSignRetry; ; {
		dir, err := a.memberCredentials(ctx, id, true)
		if err == nil {
			retry = minSignRetry
			if !dir.AwaitRenewal(ctx) {
				return
			}
			continue
		}
		wait := retry
		retry = min(2*retry, maxSignRetry)
		if wait < retry && retry == maxSignRetry {
			slog.Warn("can't get a member's certificate", "volume", id, "err", err)
		}
		if !sleep(ctx, wait) {
			return
		}
	}
}
