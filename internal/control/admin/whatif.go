package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"requorum/internal/control/ledger"
	"requorum/internal/core/cover"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

func (s *Server) whatIf(ctx context.Context, req api.WhatIfRequest) (api.Forecast, error) {
	view, err := s.overview()
	if err != nil {
		return api.Forecast{}, err
	}
	volumes, err := s.Scheduler.Volumes(ctx)
	if err != nil {
		return api.Forecast{}, fmt.Errorf("asking the scheduler for its volumes: %w", err)
	}
	records, drained := s.records(), s.Store.CachedSettings().Drained
	for i := range records {
		if !s.paused(records[i]) {
			records[i].Pause = nil
		} else if records[i].Pause == nil {
			records[i].Pause = s.Store.CachedSettings().Pause
		}
	}
	f, err := foresee(req, records, view, s.setup().Operators, s.Store.Layout(), volumes, drained, s.Inspector.Floors)
	f.BytesNeeded, f.Bytes = foreseeBytes(req, records, view, volumes, drained)
	f.Load = foreseeLoad(req, view.Machines, drained)
	return f, err
}

// foresee counts voters, volumes and mirrors by where they are. It takes every volume in reach to be sound, and every pause to last.
func foresee(req api.WhatIfRequest, records []fleet.Cluster, view api.Overview, operators fleet.OperatorZones, layout ledger.Layout, volumes []scheduling.Volume, drained []fleet.MachineID,
	floors func(fleet.ClusterUID) fleet.Floors,
) (api.Forecast, error) {
	none := []fleet.ClusterName{}
	f := api.Forecast{Degraded: none, Recover: none, Blocked: none, Shut: none, Concentration: operators.Concentration()}
	named, lost, alive, zoneLives := map[string]bool{}, map[fleet.MachineID]bool{}, map[fleet.MachineID]bool{}, map[fleet.Zone]bool{}
	for _, id := range slices.Sorted(maps.Keys(operators)) {
		dies := !slices.Contains(view.Operators, id) && !slices.Contains(view.Sidelined, id)
		for _, place := range req.Lose {
			if place == string(id) || place != "" && place == operators[id] {
				named[place], dies = true, true
			}
		}
		if dies {
			f.OperatorsLost = append(f.OperatorsLost, id)
		} else if operators[id] == "" {
			f.OperatorsUnplaced = append(f.OperatorsUnplaced, id)
		}
	}
	for _, m := range view.Machines {
		for _, place := range req.Lose {
			if m.Site().In(place) {
				named[place], lost[m.ID] = true, true
			}
		}
		if lost[m.ID] || m.Silent {
			continue
		}
		alive[m.ID], zoneLives[m.Zone] = true, true
		if !m.Site().Among(drained) {
			f.Room += m.Capacity - m.Volumes
		}
	}
	for _, place := range req.Lose {
		if !named[place] && place != api.TheStore {
			return api.Forecast{}, fleet.Refuse(fleet.NotFound, "this fleet has no zone, rack, machine or operator named %.80q", place)
		}
	}
	decides := foreseeLedger(&f, layout, alive, slices.Contains(req.Lose, api.TheStore) && !named[api.TheStore])
	wardens := view.Wardens
	wardens.Ready = slices.DeleteFunc(slices.Clone(wardens.Ready), func(m fleet.MachineID) bool { return !alive[m] })
	f.Machines, f.WardensLost = len(lost), !wardens.CanMint()
	after, land := aftermath{map[fleet.VolumeID]scheduling.Volume{}, lost, alive, zoneLives, req.WithVolumes}, terrainOf(view, floors)
	for _, v := range volumes {
		after.volumes[v.ID] = v
	}
	for _, c := range records {
		if c.Opened == 0 || c.Deleting {
			continue
		}
		n := after.count(c, land)
		f.RoomNeeded += n.voters - n.running
		switch majority := fleet.Majority(n.voters); {
		// These answer nobody now, and no loss changes that.
		case c.Dispute != "" || c.Blocked != nil && c.Hold == nil:
			f.Blocked = append(f.Blocked, c.Spec.Name)
		// With neither an operator nor the wardens, a lease takes every voter (rule 11). Only the ledger releases a mirror.
		case n.running >= majority && (f.LedgerLost && f.WardensLost && n.running-n.stalled < n.voters || !decides && n.running-n.stalled < majority):
			f.Shut = append(f.Shut, c.Spec.Name)
		case n.running >= majority && n.running-n.stalled < majority:
			f.Stall = append(f.Stall, c.Spec.Name)
		case n.running == n.voters:
			f.Unaffected++
		case n.running >= majority:
			f.Degraded = append(f.Degraded, c.Spec.Name)
		case n.witnesses >= majority && n.base && decides && c.Pause == nil:
			f.Recover = append(f.Recover, c.Spec.Name)
			if n.running > 0 && n.atHand >= majority {
				f.Hot = append(f.Hot, c.Spec.Name)
			}
			if c.Will.At(fleet.WillMade) && c.WillStands() && c.Will.Covers(func(s fleet.Site) bool { return !alive[s.Machine] }) {
				f.ByWill = append(f.ByWill, c.Spec.Name)
			}
		default:
			f.Blocked = append(f.Blocked, c.Spec.Name)
		}
	}
	return f, nil
}

// aftermath is where each volume is, and what is left after the loss.
type aftermath struct {
	volumes     map[fleet.VolumeID]scheduling.Volume
	lost, alive map[fleet.MachineID]bool
	zoneLives   map[fleet.Zone]bool
	withVolumes bool
}

// remains counts a cluster's voters after the loss. Each counts once, however many of its logs are left.
type remains struct {
	voters, running int
	// stalled run, and have a mirror on a machine that does not.
	stalled int
	// witnesses could testify, and atHand could do so with no volume moved.
	witnesses, atHand int
	base              bool
}

func (a aftermath) count(c fleet.Cluster, land terrain) (n remains) {
	covered, _ := land.coverOf(c)
	n.base = land.archived[c.Spec.Name]
	for _, m := range c.Members {
		v := a.volumes[m.Volume]
		running := v.Status == scheduling.Available && a.alive[v.Machine]
		movable := v.Status == scheduling.Available && !v.Local && (v.Zone == "" || a.zoneLives[v.Zone])
		inReach := running || movable && (!a.withVolumes || !a.lost[v.Machine])
		n.base = n.base || inReach && m.Role != fleet.Joining
		if m.Role != fleet.Voter {
			continue
		}
		mirrored := slices.ContainsFunc(covered, func(member cover.Member) bool {
			return member.ID == m.ID && slices.ContainsFunc(member.Keepers, func(k cover.Place) bool { return a.alive[k.Machine] })
		})
		stalled := running && slices.ContainsFunc(c.Mirrors, func(mirror fleet.Mirror) bool {
			return mirror.Of == c.Identity(m) && mirror.Awaited() && !a.alive[mirror.Keeper]
		})
		n.voters, n.running, n.stalled = n.voters+1, n.running+oneIf(running), n.stalled+oneIf(stalled)
		n.witnesses, n.atHand = n.witnesses+oneIf(inReach || mirrored), n.atHand+oneIf(running || mirrored)
	}
	return n
}
