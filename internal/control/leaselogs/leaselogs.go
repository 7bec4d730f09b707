// Package leaselogs reads what volumes and mirrors show of tenants' leases, for an agent that can't fetch from them itself.
package leaselogs

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// The result must fit a request. An event takes up to eventBytes there, and six times its user's name and twice its key.
const maxBytes, eventBytes = 6 << 20, 200

// moveBytes is further room, only for puts that may take a key off one of the source's leases.
const moveBytes = 4 << 20

// Read returns what it could read of the parts before the context ended, oldest first. The first parts have the first claim on its room.
// kept lists the source's long leases. It is called only if the room runs out, and may be nil.
func Read(
	ctx context.Context, agents *http.Client, agentOf func(fleet.MachineID) string, uid fleet.ClusterUID, parts []fleet.LogPart, kept func() []fleet.TenantLease,
) (logs []fleet.LeaseLog) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make([]chan fleet.LeaseLog, len(parts))
	for i, part := range parts {
		results[i] = make(chan fleet.LeaseLog, 1)
		go func() {
			log, err := read(ctx, agents, agentOf(part.Machine), uid, part)
			if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
				slog.Warn("a log could not be searched for leases", "volume", part.Volume, "mirror", part.Mirror, "error", err)
			}
			results[i] <- log
		}()
	}
	room := maxBytes
	for i, part := range parts {
		if covers(logs, part) {
			continue
		}
		if log := newest(<-results[i], &room); log.After != log.Last {
			logs = append(logs, log)
		}
	}
	fitKeys(logs, &room, kept)
	slices.SortStableFunc(logs, func(a, b fleet.LeaseLog) int { return a.After.Compare(b.After) })
	return logs
}

// Lacks reports whether Read fell short of some part, for want of time or room, or at damage.
func Lacks(logs []fleet.LeaseLog, parts []fleet.LogPart) bool {
	return slices.ContainsFunc(parts, func(part fleet.LogPart) bool { return part.After != part.Last && !covers(logs, part) })
}

func covers(logs []fleet.LeaseLog, part fleet.LogPart) bool {
	return slices.ContainsFunc(logs, func(l fleet.LeaseLog) bool { return l.After.Compare(part.After) <= 0 && l.Last.Compare(part.Last) >= 0 })
}

func read(ctx context.Context, agents *http.Client, agent string, uid fleet.ClusterUID, part fleet.LogPart) (fleet.LeaseLog, error) {
	stream, err := api.ReadTail.Open(ctx, agents, agent, api.TailRequest{UID: uid, Stretch: part.Stretch, Salvage: true})
	if err != nil {
		return fleet.LeaseLog{}, err
	}
	defer stream.Close()
	return etcddir.ReadLeaseLog(stream, part)
}

// newest returns as much of a log's end as there is room for, and takes that room. What fitKeys sees to is not counted.
// It leaves the earlier puts to that too, since one may have moved a key.
func newest(log fleet.LeaseLog, room *int) fleet.LeaseLog {
	for _, e := range slices.Backward(log.Events) {
		if !slices.Contains(keyKinds, e.Kind) && !fits(e, room) {
			log.After, log.Events = e.At, slices.DeleteFunc(log.Events, func(other fleet.LeaseEvent) bool {
				return other.At.Index <= e.At.Index && other.Kind != fleet.KeyReplaced
			})
			break
		}
	}
	return log
}

// keyKinds are in the order of their claims on the room. Nearly every write is one, so they must not crowd out a grant or a release.
var keyKinds = []fleet.LeaseEventKind{fleet.KeyReplaced, fleet.KeysDeleted, fleet.KeyCreated}

// fitKeys keeps the events of those kinds that there is room for, and the moves among the rest. A source that
// heard of a release, and not of a move before it, would delete that key.
func fitKeys(logs []fleet.LeaseLog, room *int, kept func() []fleet.TenantLease) {
	leased, spare := sync.OnceValue(func() etcddir.LeasedKeys { return etcddir.KeysOf(kept()) }), moveBytes
	for _, kind := range keyKinds {
		for i := range logs {
			met := map[move]bool{}
			logs[i].Events = slices.DeleteFunc(logs[i].Events, func(e fleet.LeaseEvent) bool {
				if e.Kind != kind || fits(e, room) {
					return false
				}
				if kind != fleet.KeyReplaced || kept == nil || !leased().Moves(e) || met[move{string(e.Key), e.Lease}] {
					return true
				}
				met[move{string(e.Key), e.Lease}] = true
				return !fits(e, &spare)
			})
		}
	}
}

// move is a key and the lease that it is put under. Only the first of a log says anything new.
type move struct {
	key string
	to  int64
}

func fits(e fleet.LeaseEvent, room *int) bool {
	*room -= eventBytes + 6*len(e.User) + 2*(len(e.Key)+len(e.End))
	return *room >= 0
}
