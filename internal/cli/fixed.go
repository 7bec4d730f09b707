package cli

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/rpc"
)

// checkFixed refuses a file that asks for a change that apply can't make. It returns the fields that
// can't be checked from this directory.
func (g *globals) checkFixed(ctx context.Context, client *access.Client, stated fleetfile.Fixed) (unchecked []string, _ error) {
	if len(stated) == 0 {
		return nil, nil
	}
	setup, err := access.Read(ctx, client, api.GetSetup, rpc.None{})
	if err != nil {
		return nil, err
	}
	actual := fleetfile.Fixed{}
	if site, err := layout.Open(g.dir); err == nil {
		actual = site.File.Fixed()
	} else if fleet.ReasonOf(err) != fleet.NotFound {
		return nil, err
	}
	maps.Copy(actual, fleetfile.Fixed{
		"lease": setup.Lease.String(), "topology.operators": fmt.Sprint(len(setup.Operators)),
		"backups.url": setup.BackupURL, "backups.every": setup.BackupEvery.String(), "backups.keep": fmt.Sprint(setup.BackupKeep),
	})
	differences, unchecked := stated.Against(actual)
	if len(differences) > 0 {
		return nil, fleet.Refuse(fleet.Invalid, "in this fleet %s. Only a restart of its processes changes that, so nothing was applied: correct the file, or leave those fields out",
			strings.Join(differences, "; "))
	}
	return unchecked, nil
}
