package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/pki"
)

// An operator may hear of a volume's arrival a little after its agent, and refuse until then.
const minSignRetry, maxSignRetry = 100 * time.Millisecond, 5 * time.Second

func (a *agent) credentialsDir() string { return filepath.Join(a.Machine.State(), "members") }

// memberCredentials returns the credentials of a volume's member, after getting a certificate if
// there is no valid one or, with early set, if it is time to renew it. They are kept off the volume,
// so that a disk that moves or leaks carries no key.
func (a *agent) memberCredentials(ctx context.Context, id fleet.VolumeID, early bool) (pki.Dir, error) {
	dir := pki.Dir(filepath.Join(a.credentialsDir(), string(id.Cluster())))
	good := func() bool {
		renew, expiry := dir.Deadlines()
		return time.Now().Before(renew) || !early && time.Now().Before(expiry)
	}
	if good() {
		return dir, nil
	}
	// Two volumes of one cluster share the directory, and must not each make a key.
	var signing chan struct{}
	a.locked(func() {
		if signing = a.signing[id.Cluster()]; signing == nil {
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
	return dir, dir.Renew(ctx, a.operators.Signer(id))
}

// keepCertified gets a volume's certificate ahead of need, and renews it while the volume is here.
func (a *agent) keepCertified(ctx context.Context, id fleet.VolumeID) {
	for retry := minSignRetry; ; {
		dir, err := a.memberCredentials(ctx, id, true)
		wait := dir.UntilRenewal()
		if err == nil {
			retry = minSignRetry
		} else if wait, retry = retry, min(2*retry, maxSignRetry); wait < retry && retry == maxSignRetry {
			slog.Warn("can't get a member's certificate", "volume", id, "err", err)
		}
		if !sleep(ctx, wait) {
			return
		}
	}
}
