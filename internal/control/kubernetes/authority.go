package kubernetes

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/wait"

	"requorum/internal/control/rotation"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// rotationsKey, in fleetSecret, has the file of that name in an authority's directory.
const rotationsKey = "rotations.json"

// authorityEvery is how often the controller looks for a new intermediate, and at the stage that the fleet has reached.
const authorityEvery = 5 * time.Second

// managed is what `requorum authority rotate` answers in the controller's pod, whose directory does not outlast it.
const managed = "on Kubernetes the controller brings a new authority in: put a new key in the Secret that the chart's authority.secret names, or if it names none, raise authority.rotations by one"

// intermediate reads the company's, or returns the zero value if the chart names none.
func (c *Controller) intermediate(ctx context.Context) (none pki.Intermediate, _ error) {
	if c.AuthoritySecret == "" {
		return none, nil
	}
	secret, err := get[corev1.Secret](ctx, c.live, c.Namespace, c.AuthoritySecret)
	if err == nil {
		none, err = pki.ReadIntermediate(secret.Data[corev1.TLSCertKey], secret.Data[corev1.TLSPrivateKeyKey])
	}
	if err != nil {
		return none, fmt.Errorf("tls.crt and tls.key of the Secret %s, which authority.secret names: %w", c.AuthoritySecret, err)
	}
	return none, nil
}

// keepAuthority begins each rotation that the chart asks for. A person ends it, with `requorum authority retire`.
func (c *Controller) keepAuthority(ctx context.Context) error {
	var last string
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		err := c.followAuthority(ctx)
		if err == nil {
			err = c.rotateIfAsked(ctx)
		}
		if why := fmt.Sprint(err); why != last && ctx.Err() == nil {
			if last = why; err != nil {
				slog.Warn("the authority can't be looked at or rotated", "error", err)
			}
		}
	}, authorityEvery)
	return nil
}

// followAuthority gives the fleet's Secret the stage that the operators have reached, for the next that gets a new disk.
func (c *Controller) followAuthority(ctx context.Context) error {
	if c.authority.Trust().Rotation == 0 {
		return nil
	}
	fleets, err := access.Read(ctx, c.fleet, api.Ping, rpc.None{})
	if err == nil {
		err = c.authority.CatchUp(fleets)
	}
	if err != nil {
		return err
	}
	if was := c.reached.Load(); was == nil || fleets.After(*was) {
		c.reached.Store(&fleets)
	}
	return c.saveRotations(ctx, c.authority.Rotations())
}

// saveRotations takes the Secret's instead if those are later, as when another controller has just written them.
func (c *Controller) saveRotations(ctx context.Context, r pki.Rotations) error {
	secret, err := get[corev1.Secret](ctx, c.live, c.Namespace, fleetSecret)
	if err != nil {
		return err
	}
	text, err := json.Marshal(r)
	if saved := secret.Data[rotationsKey]; err != nil || bytes.Equal(text, saved) {
		return err
	} else if saved != nil {
		var theirs pki.Rotations
		if err := json.Unmarshal(saved, &theirs); err != nil {
			return err
		} else if later, err := c.authority.Adopt(theirs); err != nil {
			return err
		} else if later {
			return fleet.Refuse(fleet.Busy, "the Secret %s has a later state of the authority", fleetSecret)
		}
	}
	secret.Data[rotationsKey] = text
	return c.kube.Update(ctx, secret)
}

func (c *Controller) rotateIfAsked(ctx context.Context) error {
	d := rotation.Driver{Client: c.fleet, Authority: c.authority, Say: func(step string) { slog.Info("rotating the authority", "step", step) }}
	if trust := c.authority.Trust(); !trust.UnderWay() || trust.Stage > pki.Overlap || c.introduced == trust.Rotation {
		next, err := c.intermediate(ctx)
		if asked := c.AuthoritySecret != "" && !c.authority.IsNewest(next) || c.AuthoritySecret == "" && trust.Rotation < c.Rotations; err != nil || !asked {
			return err
		}
		r, err := c.authority.Next(next)
		if err == nil {
			err = d.Check(ctx)
		}
		// The Secret gets the key first. If only the operators had it, a new controller could sign nothing.
		if err == nil {
			err = c.saveRotations(ctx, r)
		}
		if err == nil {
			_, err = c.authority.Adopt(r)
		}
		if err != nil {
			return err
		}
	}
	_, err := d.Introduce(ctx)
	if err == nil {
		c.introduced = c.authority.Trust().Rotation
	}
	return err
}
