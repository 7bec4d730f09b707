package agent

import (
	"context"
	"log/slog"
	"slices"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (a *agent) hearRevoked(_ context.Context, revoked pki.Revoked) (none rpc.None, _ error) {
	a.revoke(revoked)
	return none, nil
}

// revoke has the machine turn some away. Its members read them from a file, or are told at each lease while that can't be written.
func (a *agent) revoke(revoked pki.Revoked) {
	if len(revoked) == 0 {
		return
	}
	err := a.creds.Revoke(revoked)
	if err == nil {
		return
	}
	slog.Error("can't note who was revoked", "err", err)
	a.locked(func() {
		for _, s := range a.slots {
			if s.proc != nil {
				go a.pushRevoked(s.proc.Address.Control)
			}
		}
	})
}

func (a *agent) pushRevoked(member string) {
	ctx, cancel := context.WithTimeout(a.life, pushTimeout)
	defer cancel()
	if _, err := api.PushRevoked.Call(ctx, a.members, member, a.creds.Revoked()); err != nil {
		slog.Warn("a member has yet to hear who was revoked", "address", member, "err", err)
	}
}

// unsavedRevoked returns those that a member which starts would not find in the file.
func (a *agent) unsavedRevoked() pki.Revoked {
	known := a.creds.Revoked()
	if len(known) == 0 {
		return nil
	}
	saved, _ := a.Credentials.Revoked() // then none is
	slices.Sort(saved)
	return slices.DeleteFunc(slices.Clone(known), func(one string) bool {
		_, found := slices.BinarySearch(saved, one)
		return found
	})
}
