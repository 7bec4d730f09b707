package warden

import (
	"maps"
	"reflect"
	"slices"

	"requorum/internal/core/fleet"
)

// Handover is an operator's knowledge of what the wardens hold. The zero value knows nothing.
type Handover struct {
	list *List
	sets fleet.WardenSets
	// holders have had the list.
	holders map[fleet.MachineID]bool
	// held has the fences that no lease lacks, if it is asked for from now on.
	held map[fleet.ClusterUID]fleet.Generation
}

// Begin starts or goes on with handing over a list. The sets must be from the same revision of the ledger,
// and any change of them must make a new list.
func (h *Handover) Begin(list *List, sets fleet.WardenSets) {
	if h.list != nil && h.list.Stamp == list.Stamp {
		return
	}
	h.list, h.sets, h.holders = list, sets, map[fleet.MachineID]bool{}
	// A rebuild can take a fence back.
	maps.DeleteFunc(h.held, func(uid fleet.ClusterUID, through fleet.Generation) bool { return list.Fences[uid].Through < through })
	h.settle()
}

// Pending returns the wardens that are not known to hold the list.
func (h *Handover) Pending() (pending []fleet.Warden) {
	seen := maps.Clone(h.holders)
	for _, set := range all(h.sets) {
		for _, w := range set.Wardens {
			if !seen[w.Machine] {
				pending, seen[w.Machine] = append(pending, w), true
			}
		}
	}
	return pending
}

// Note takes what a warden holds after it was handed a list. The contents are compared, since a
// ledger that has gone back uses its numbers again. A restart takes nothing back: the warden is
// then mute until it has read the ledger.
func (h *Handover) Note(handed Stamp, from fleet.MachineID, holds Stamp) {
	if handed == h.list.Stamp && holds.Sum == handed.Sum {
		h.holders[from] = true
		h.settle()
	}
}

func (h *Handover) holds(w fleet.Warden) bool { return h.holders[w.Machine] }

func (h *Handover) settle() {
	if !Suffice(h.sets, h.holds) {
		return
	}
	h.held = make(map[fleet.ClusterUID]fleet.Generation, len(h.list.Fences))
	for uid, f := range h.list.Fences {
		h.held[uid] = f.Through
	}
}

// Held returns the generation through which the wardens hold a cluster's fence. A lease without it was asked for before now.
func (h *Handover) Held(uid fleet.ClusterUID) fleet.Generation { return h.held[uid] }

// Retire returns the sets without the earlier ones that can mint no more, since they have heard of their replacement.
func (h *Handover) Retire(sets fleet.WardenSets) fleet.WardenSets {
	if reflect.DeepEqual(sets, h.sets) {
		sets.Earlier = slices.DeleteFunc(slices.Clone(sets.Earlier), func(set fleet.WardenSet) bool { return stopped(set, h.holds) })
	}
	return sets
}

// Suffice reports whether no lease can be minted without one of some wardens.
func Suffice(sets fleet.WardenSets, among func(fleet.Warden) bool) bool {
	return !sets.Lost && !slices.ContainsFunc(all(sets), func(set fleet.WardenSet) bool { return !stopped(set, among) })
}

// Needs reports whether a machine is in a set that the wardens who stay are too few to fence or replace.
func Needs(sets fleet.WardenSets, machine fleet.MachineID, stays func(fleet.MachineID) bool) bool {
	for _, set := range all(sets) {
		sits := slices.ContainsFunc(set.Wardens, func(w fleet.Warden) bool { return w.Machine == machine })
		if sits && !stopped(set, func(w fleet.Warden) bool { return stays(w.Machine) }) {
			return true
		}
	}
	return false
}

// CanMint reports whether some wardens of a set are enough for a lease.
func CanMint(set fleet.WardenSet, among func(fleet.Warden) bool) bool {
	n := 0
	for _, w := range set.Wardens {
		if among(w) {
			n++
		}
	}
	return set.Quorum > 0 && n >= set.Quorum
}

func stopped(set fleet.WardenSet, among func(fleet.Warden) bool) bool {
	return !CanMint(set, func(w fleet.Warden) bool { return !among(w) })
}

func all(sets fleet.WardenSets) []fleet.WardenSet {
	return append([]fleet.WardenSet{sets.Current}, sets.Earlier...)
}
