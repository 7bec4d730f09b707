package access

import (
	"context"
	"time"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// locateWait is how long Locate waits for any operator.
const locateWait = time.Second

// Locate learns the operators' moves, for a caller that goes on to ask each of them directly. Other calls do so by themselves.
func (c *Client) Locate(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, locateWait)
	defer cancel()
	_, _ = Read(ctx, c, api.Ping, rpc.None{}) // the caller finds out which are silent
}

// Moves returns the operators' moves, as of the client's last call.
func (c *Client) Moves() rpc.Moves { return rpc.MovesOf(c.creds.Dir) }

// Plan keeps where replacements may appear that no operator could tell of, and returns all such plans.
func (c *Client) Plan(moves rpc.Moves) (rpc.Moves, error) {
	err := moves.Plan(pki.Dir(c.dir))
	return c.dir.plans(), err
}

func (d directory) plans() rpc.Moves { return rpc.PlansOf(pki.Dir(d)) }

// moves returns the latest that any of the person's roles has learned.
func (d directory) moves() rpc.Moves {
	all := rpc.Moves{}
	for _, role := range []pki.Role{pki.Admin, pki.Provisioner, pki.Viewer} {
		all.Add(rpc.MovesOf(d.person(role)))
	}
	return all
}

// relist brings the directory's list of operators up to date with their moves.
func (c *Client) relist() error {
	if moves := c.dir.moves(); len(moves) > 0 {
		return c.dir.writeOperators(c.operators, moves)
	}
	return nil
}
