package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

const (
	// listLeasesFor bounds the wait for a listing, which may have to download a backup and search the archive.
	listLeasesFor = 35 * time.Second
	// The text of a plan shows this many leases, and keys of each.
	leasesShown, keysShown = 20, 5

	lostLocks = "Locks taken in lost writes are unknown, unless a copy in reach shows them: their holders may go on while others take them."
)

// planLeases is what an override would do to the tenant's leases.
type planLeases struct {
	// RevokeUpTo is in seconds.
	RevokeUpTo int64 `json:"revokeUpTo"`
	// Either the leases are listed, or Unlisted says why not.
	*fleet.TenantLeases
	Unlisted string `json:"unlisted,omitempty"`
	Caution  string `json:"caution"`
}

// leasesOf asks for the leases of a plan that can be overridden. many is set when every blocked cluster is asked.
func leasesOf(ctx context.Context, client *access.Client, p shownPlan, upTo time.Duration, many bool) *planLeases {
	leases := &planLeases{RevokeUpTo: int64(upTo / time.Second), Caution: lostLocks}
	switch {
	case client.Identity().Role != pki.Admin:
		leases.Unlisted = "only an admin is shown keys"
	case many && p.Block.Backup != nil:
		leases.Unlisted = "that takes a download of the backup, which the plan of this cluster alone makes"
	default:
		ctx, cancel := context.WithTimeout(ctx, listLeasesFor)
		defer cancel()
		// As for a change, since a second copy of this call would only read it all again.
		found, err := access.Change(ctx, client, api.ListLeases, api.LeasesRequest{Cluster: p.Cluster, Plan: p.ID, UpTo: upTo})
		switch {
		case err == nil:
			leases.TenantLeases = &found
		case errors.Is(ctx.Err(), context.DeadlineExceeded):
			leases.Unlisted = fmt.Sprintf("they could not be read in %s, as happens with a large backup", listLeasesFor)
		default:
			leases.Unlisted = err.Error()
		}
	}
	return leases
}

func inSeconds(n int64) string { return fmt.Sprintf("%ds", n) }

// revokeArgument is what an override needs in order to revoke what a plan listed.
func revokeArgument(limit time.Duration) string {
	if limit == fleet.DefaultRevokeLeases {
		return ""
	}
	return fmt.Sprintf(" --%s %s", revokeFlag, limit)
}

// show begins each line with the prefix.
func (l *planLeases) show(w io.Writer, prefix string) {
	line := func(format string, args ...any) { fmt.Fprintln(w, prefix+oneLine(fmt.Sprintf(format, args...))) }
	defer line("%s", l.Caution)
	limit := inSeconds(l.RevokeUpTo)
	if l.TenantLeases == nil {
		line("An override revokes the tenant's leases of up to %s, with their keys, and stays shut for as long as the longest.", limit)
		line("Longer leases come back alive, unless a copy shows that they were released since. The tenant may have either kind, and they are not listed: %s.", l.Unlisted)
		return
	}
	if l.Unread {
		line("Not all of the logs and the archive could be read, so the tenant may have more leases and locks than are shown here.")
	}
	switch {
	case l.Revoked == 0 && l.Unread:
		line("No lease of up to %s was found, which an override would revoke.", limit)
	case l.Revoked == 0:
		line("The tenant has no lease of up to %s, which an override would revoke.", limit)
	default:
		line("An override revokes %s of up to %s, with their keys, and stays shut for %s more.", counted(l.Revoked, "lease"), limit, inSeconds(l.LongestRevoked))
	}
	if l.LongestLost > l.LongestRevoked {
		line("It stays shut for %s, for the holder of a lease that was granted in the lost writes.", inSeconds(l.LongestLost))
	}
	if l.KeptCount > 0 {
		line("These come back alive, unless a copy shows that they were released since. A higher --revoke-leases revokes them too:")
	}
	list := func(leases []fleet.TenantLease, count int) {
		for _, lease := range leases[:min(len(leases), leasesShown)] {
			keys := ""
			for _, key := range lease.Keys[:min(len(lease.Keys), keysShown)] {
				keys += " " + strconv.Quote(key)
			}
			line("  lease %x, of %s, with %s:%s", lease.ID, inSeconds(lease.TTL), counted(lease.KeyCount, "key"), keys)
		}
		if count > leasesShown {
			line("  and %d more; -o json lists them", count-leasesShown)
		}
	}
	list(l.Kept, l.KeptCount)
	if l.LostCount > 0 {
		line("These were granted, or given these keys, in the lost writes. Others can take such a lock at once, while its holder goes on. A higher --revoke-leases waits for them:")
	}
	list(l.Lost, l.LostCount)
	if l.Partial {
		line("Only the newest part of the database could be searched in time, so older keys may be missing.")
	}
}
