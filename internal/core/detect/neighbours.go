package detect

import (
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// Word of a verdict names only places. Each agent knows beforehand where its members' peers and keepers are, and so
// works out for itself what the word means for them.

// Neighbours says where a cluster's members and the keepers of its mirrors are.
type Neighbours struct {
	Members []Neighbour  `json:"members,omitzero"`
	Keepers []fleet.Site `json:"keepers,omitzero"`
}

// Neighbour is where one member is.
type Neighbour struct {
	ID   fleet.MemberID `json:"id"`
	Site fleet.Site     `json:"site"`
}

// NeighboursOf reads them from a record.
func NeighboursOf(c *fleet.Cluster, site func(fleet.MachineID) fleet.Site) (n Neighbours) {
	for i := range c.Members {
		n.Members = append(n.Members, Neighbour{c.Members[i].ID, site(c.Members[i].Machine)})
	}
	for i := range c.Mirrors {
		if m := &c.Mirrors[i]; m.Of.Generation() == c.Generation {
			n.Keepers = append(n.Keepers, site(m.Keeper))
		}
	}
	return n
}

// In returns those that are in the places with these paths, which must be in order.
func (n Neighbours) In(paths []string) (word message.Down) {
	for _, m := range n.Members {
		if within(m.Site, paths) {
			word.Members = append(word.Members, m.ID)
		}
	}
	for _, keeper := range n.Keepers {
		if within(keeper, paths) {
			word.Keepers = append(word.Keepers, keeper.Machine)
		}
	}
	return word
}

func within(s fleet.Site, paths []string) bool {
	_, inZone := slices.BinarySearch(paths, s.Zone.Place().Path())
	_, inRack := slices.BinarySearch(paths, s.RackPlace().Path())
	return inZone || inRack
}

// Outline is Paths without the racks of a zone that is down whole.
func (d Down) Outline() []string {
	var zones []fleet.Zone
	for place := range d {
		if place.Level() == fleet.ZoneLevel {
			zones = append(zones, fleet.Zone(place.Name()))
		}
	}
	return pathsOf(slices.DeleteFunc(slices.Collect(maps.Keys(d)), func(p fleet.Place) bool { return slices.ContainsFunc(zones, p.IsRackOf) }))
}

// Implied reports whether a change in a member's hint is no more than the election that follows the loss of a place.
// Most of a fleet holds one then, and no operator has a part in it, so such news can wait for the agent's next beat.
func Implied(was, now message.VolumeHint) bool {
	was.Serving, was.Leads, was.OutFrom, was.OutTo, was.Found = now.Serving, now.Leads, now.OutFrom, now.OutTo, now.Found
	return was.Gist() == now.Gist()
}
