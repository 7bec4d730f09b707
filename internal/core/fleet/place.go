package fleet

import (
	"slices"
	"strings"
)

// Zone is a zone's name.
type Zone string

// Rack is a rack's name within its zone. Another zone may have a rack of the same name.
type Rack string

// Level is how wide a place is.
type Level string

// The levels, the widest first.
const (
	ZoneLevel    Level = "zone"
	RackLevel    Level = "rack"
	MachineLevel Level = "machine"
)

// Place is one zone, rack or machine. Two are equal only if they are the same place, whatever they are called.
type Place struct {
	level Level
	// zone is set for a rack.
	zone Zone
	name string
}

// Level is how wide it is.
func (p Place) Level() Level { return p.level }

// Name is what people call it. Another place may be called the same.
func (p Place) Name() string { return p.name }

// Path names this place and no other: zone/z1, rack/z1/r0 or machine/m7.
func (p Place) Path() string {
	if p.level == RackLevel {
		return string(p.level) + "/" + string(p.zone) + "/" + p.name
	}
	return string(p.level) + "/" + p.name
}

// PathWithin reports whether a path names the same place as another, or a rack of that zone.
func PathWithin(path, wider string) bool {
	zone, isZone := strings.CutPrefix(wider, string(ZoneLevel)+"/")
	return path == wider || isZone && strings.HasPrefix(path, string(RackLevel)+"/"+zone+"/")
}

// IsRackOf reports whether it is one of a zone's racks.
func (p Place) IsRackOf(z Zone) bool { return p.level == RackLevel && p.zone == z }

// Is reports whether the text is the place's name or its path.
func (p Place) Is(text string) bool { return text == p.name || text == p.Path() }

// Place is the zone as a place.
func (z Zone) Place() Place { return Place{level: ZoneLevel, name: string(z)} }

// Place is the machine as a place.
func (m MachineID) Place() Place { return Place{level: MachineLevel, name: string(m)} }

// Site is where a machine is.
type Site struct {
	Zone    Zone      `json:"zone"`
	Rack    Rack      `json:"rack"`
	Machine MachineID `json:"machine"`
}

// RackPlace is its rack as a place.
func (s Site) RackPlace() Place { return Place{level: RackLevel, zone: s.Zone, name: string(s.Rack)} }

// Places are its zone, rack and machine, in that order.
func (s Site) Places() [3]Place { return [3]Place{s.Zone.Place(), s.RackPlace(), s.Machine.Place()} }

// Within reports whether the site is in a place.
func (s Site) Within(p Place) bool {
	places := s.Places()
	return slices.Contains(places[:], p)
}

// In reports whether the site is in any place that has this name or path.
func (s Site) In(text string) bool {
	places := s.Places()
	return slices.ContainsFunc(places[:], func(p Place) bool { return p.Is(text) })
}

// Among reports whether a list of machines has this one. An entry may be the path of a zone or rack, and stands
// for every machine that is ever there.
func (s Site) Among(machines []MachineID) bool {
	return len(machines) > 0 && (slices.Contains(machines, s.Machine) ||
		slices.Contains(machines, s.Zone.Place().AllMachines()) || slices.Contains(machines, s.RackPlace().AllMachines()))
}

// AllMachines is that entry for a zone or rack. No machine has such a name.
func (p Place) AllMachines() MachineID { return MachineID(p.Path()) }
