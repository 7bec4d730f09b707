package adopter

import (
	"context"
	"errors"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// An old cluster that has auth on needs a recent patch release. Either can change while the copy follows, so this is
// checked at the start, at each look, and before the copy is fed an entry that turns auth on.

// checkPatches is fatal if auth is on and some member's release is too early. It asks about auth only for such a
// release, and only once, because that question adds an entry to the old log.
func (o *oldCluster) checkPatches(ctx context.Context, states map[fleet.MemberID]oldMember) error {
	var versions []string
	for _, member := range states {
		versions = append(versions, member.Version)
	}
	refusal := adoption.RefuseWithAuth(versions)
	if refusal == nil || o.authOff.Load() {
		return nil
	}
	client, err := o.any()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	auth, err := client.AuthStatus(ctx)
	if err != nil {
		return err
	} else if auth.Enabled {
		return fatal{refusal}
	}
	o.authOff.Store(true)
	return nil
}

// checkPatchesForAuth is for when auth has just been turned on, so it must do without a login.
func (o *oldCluster) checkPatchesForAuth(ctx context.Context) error {
	o.authOff.Store(false)
	versions := o.versions(ctx, nil)
	if len(versions) == 0 {
		return errors.New("no old member says which version it runs")
	} else if refusal := adoption.RefuseWithAuth(versions); refusal != nil {
		return fatal{refusal}
	}
	return nil
}
