package rotation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// The parts have stagePatience for each stage. They look for news every ten seconds, and then renew their certificates.
	stagePatience, surveyEvery = 3 * time.Minute, time.Second
	operatorPatience           = 10 * time.Second
	// redialTime is for a client that has been asked to connect again.
	redialTime = 3 * time.Second
	// leaveTime adds the second in which a part notices the stage, and the time to dial again.
	leaveTime = pki.LeaveWithin + 3*time.Second
)

// ManagedFile, if an authority's directory has it, says how else a rotation is begun there.
func ManagedFile(authority pki.Dir) string { return filepath.Join(string(authority), "managed") }

// Driver takes a fleet through a rotation. Each of its methods can be repeated after a failure.
type Driver struct {
	// Client is an admin's.
	Client    *access.Client
	Authority *pki.Authority
	// Force goes on without those who would be shut out. It never goes on without an operator.
	Force bool
	// Say is told of each step as it begins.
	Say func(string)
}

// Check refuses unless every operator can take part, and the authority has the fleet's newest key. It takes over the fleet's stage.
func (d Driver) Check(ctx context.Context) error {
	d.Client.Locate(ctx)
	direct, operators := d.Client.Direct()
	for _, operator := range operators {
		trust, err := call(ctx, func(ctx context.Context) (pki.Trust, error) {
			return api.CheckRotation.Call(ctx, direct, operator, rpc.None{})
		})
		if err != nil {
			return needed(operator, err)
		} else if err := d.Authority.CatchUp(trust); err != nil {
			return err
		}
	}
	return nil
}

func call[T any](ctx context.Context, f func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	return f(ctx)
}

func needed(operator string, err error) error {
	switch {
	case fleet.ReasonOf(err) != "":
		return err
	case errors.Is(err, rpc.ErrNoSuchCall):
		return fleet.Refuse(fleet.Mismatch, "the operator at %s runs an older release: upgrade the fleet, and run `requorum upgrade finish`", operator)
	}
	return fleet.Refuse(fleet.OutOfReach, "a rotation needs every operator: start or replace the one at %s, and try again (%v)", operator, err)
}

// Introduce begins the overlap of a successor that the authority has adopted.
func (d Driver) Introduce(ctx context.Context) (api.Authority, error) {
	d.Say("Having every part trust the new authority.")
	if _, err := d.reach(ctx, pki.Announced); err != nil {
		return api.Authority{}, err
	}
	d.Say("Having it sign for clients, people and gateways.")
	return d.reach(ctx, pki.Overlap)
}

// Retire ends a rotation. Unless it is forced, it refuses while anybody would be shut out.
func (d Driver) Retire(ctx context.Context) (state api.Authority, err error) {
	switch trust := d.Authority.Trust(); {
	case trust.Rotation == 0:
		return state, fleet.Refuse(fleet.Mismatch, "the fleet has only one authority: bring in another with `requorum authority rotate` first")
	case trust.Stage < pki.Overlap:
		return state, fleet.Refuse(fleet.Mismatch, "the new authority signs nothing yet: run `requorum authority rotate` again first")
	case trust.Stage < pki.Retired:
		if state, err = d.prepare(ctx); err != nil {
			return state, err
		}
	}
	d.Say("Retiring the old authority.")
	// The revocation is what shuts it out. That outlasts a rebuild of the ledger and the loss of the site.
	if _, err := access.Change(ctx, d.Client, api.Revoke, d.Authority.Trust().Retirement()); err != nil {
		return state, err
	}
	last, err := d.reach(ctx, pki.Retired)
	last.Users = state.Users
	return last, err
}

// prepare moves all that can be moved off the old authority.
func (d Driver) prepare(ctx context.Context) (state api.Authority, err error) {
	d.Say("Asking clients with old certificates to connect again.")
	if _, err = d.reach(ctx, pki.Overlap); err == nil {
		_, err = access.Await(ctx, d.Client, api.RedialOldClients, rpc.None{})
	}
	if err != nil {
		return state, err
	}
	for _, step := range []struct {
		after time.Duration
		next  pki.Stage
		say   string
	}{
		{redialTime, pki.Switching, "Giving operators, machines and members new certificates."},
		{0, pki.Leaving, "Replacing the connections between them."},
	} {
		if state, err = d.checkUnused(ctx, step.after); err != nil {
			return state, err
		}
		d.Say(step.say)
		if state, err = d.reach(ctx, step.next); err != nil {
			return state, err
		}
	}
	if state, err = d.checkUnused(ctx, leaveTime); err == nil && len(state.Behind) > 0 && !d.Force { // it was silent while the others moved
		err = fleet.Refuse(fleet.Behind, "%s has yet to follow, so the old authority stays: run this again", state.Behind[0])
	}
	return state, err
}

// ErrInUse is the refusal to retire an authority that has users. The state that comes with it lists them.
var ErrInUse = fleet.Refuse(fleet.Busy, "the old authority is still in use, so it stays. Move those who are listed, or add --force to shut them out")

func (d Driver) checkUnused(ctx context.Context, after time.Duration) (none api.Authority, _ error) {
	if err := sleep(ctx, after); err != nil {
		return none, err
	}
	state, err := access.Await(ctx, d.Client, api.GetAuthority, rpc.None{})
	if err == nil && len(state.Users) > 0 && !d.Force {
		return state, ErrInUse
	}
	return state, err
}

// reach takes every operator to a stage, unless the authority has passed that, and waits for the parts that answer.
func (d Driver) reach(ctx context.Context, stage pki.Stage) (state api.Authority, err error) {
	if err := d.Authority.Advance(stage); err != nil {
		return state, err
	} else if err := d.tellOperators(ctx); err != nil {
		return state, err
	} else if err := d.Client.Follow(ctx, d.Authority.Trust()); err != nil {
		return state, err
	}
	for began := time.Now(); ; {
		if state, err = access.Await(ctx, d.Client, api.GetAuthority, rpc.None{}); err == nil && len(state.Behind) == 0 {
			return state, nil
		} else if fleet.ReasonOf(err) != "" {
			return state, err
		}
		if time.Since(began) > stagePatience {
			if err != nil || d.Force && !slices.ContainsFunc(state.Behind, func(part string) bool { return strings.HasPrefix(part, "operator/") }) {
				return state, err
			}
			return state, fleet.Refuse(fleet.Behind, "%d parts have not followed, such as %s, and their logs say why. Run this again once they are mended, "+
				"or add --force to go on without them", len(state.Behind), state.Behind[0])
		}
		if err := sleep(ctx, surveyEvery); err != nil {
			return state, err
		}
	}
}

// tellOperators asks them in the same order each time. So of two rotations that begin at once, the first operator takes
// one, and the other reaches none.
func (d Driver) tellOperators(ctx context.Context) error {
	scratch, err := os.MkdirTemp("", "requorum-rotation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	dir, brief := pki.Dir(scratch), *d.Authority
	brief.Life = time.Hour
	if err := errors.Join(brief.Issue(dir, pki.Identity{Role: pki.KeyHolder, Name: d.Client.Identity().Name}), d.Client.Moves().Teach(dir)); err != nil {
		return err
	}
	creds, err := pki.Load(dir)
	if err != nil {
		return fmt.Errorf("the key holder's certificate: %w", err)
	}
	client := rpc.NewClient(creds, pki.Operator)
	defer client.CloseIdleConnections()
	_, operators := d.Client.Direct()
	for _, operator := range slices.Sorted(slices.Values(operators)) {
		if _, err := call(ctx, func(ctx context.Context) (rpc.None, error) {
			return api.PutRotations.Call(ctx, client, operator, d.Authority.Rotations())
		}); err != nil {
			return needed(operator, err)
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
