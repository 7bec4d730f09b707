// Package fleetfile reads the YAML file that describes a fleet.
package fleetfile

import (
	"cmp"
	"fmt"
	"time"

	"requorum/internal/core/fleet"
)

// The limits of a fleet file.
const (
	MaxBytes             = 8 << 20
	MaxClusters          = 50_000
	MaxMachines          = 10_000
	MaxVolumesPerMachine = 500
	MaxNameLength        = 48
	MaxPriority          = 1_000_000
)

// File is a fleet file, with its defaults filled in and its counts expanded.
type File struct {
	Seed     uint64        `json:"seed"`
	World    World         `json:"world"`
	Topology Topology      `json:"topology"`
	Lease    time.Duration `json:"lease"`
	// Clocks is empty unless the file states it, since the default is the platform's.
	Clocks fleet.Clocks `json:"clocks,omitempty"`
	// Mirror, Rebalance and SuspectAfter are empty unless the file states them. The fleet then keeps what it has.
	Mirror       fleet.MirrorPolicy `json:"mirror,omitempty"`
	Rebalance    *bool              `json:"rebalance,omitempty"`
	SuspectAfter time.Duration      `json:"suspectAfter,omitzero"`
	Backups      Backups            `json:"backups"`
	Clusters     []fleet.Spec       `json:"clusters"`
}

// StatedMirror is nil if the file leaves the policy as it is.
func (f File) StatedMirror() *fleet.MirrorPolicy {
	if f.Mirror == "" {
		return nil
	}
	return &f.Mirror
}

// SimulatedClocks returns Clocks for a simulated fleet, whose pauses are signals and stop no clock.
func (f File) SimulatedClocks() fleet.Clocks { return cmp.Or(f.Clocks, fleet.ClocksRun) }

// The presets, and the kinds of volume.
const (
	Instant   = "instant"
	Reference = "reference"
	Regional  = "regional"
	Zonal     = "zonal"
	Local     = "local"
)

// World chooses the simulated orchestrator's behaviour.
type World struct {
	Preset string `json:"preset"`
	// OpsPerSecond and Burst, unless zero, replace the preset's for each bucket.
	OpsPerSecond float64 `json:"opsPerSecond,omitempty"`
	Burst        int     `json:"burst,omitempty"`
	Volumes      string  `json:"volumes"`
	// GatewayZone, if set, is the zone that the gateways and their clients are taken to be in.
	GatewayZone fleet.Zone `json:"gatewayZone,omitempty"`
	// PassiveGateway stands for a load balancer that resets no connection.
	PassiveGateway bool `json:"passiveGateway,omitempty"`
}

// Backups says where and how often clusters are backed up. Zero values are the agents' defaults.
type Backups struct {
	URL   string        `json:"url,omitempty"`
	Every time.Duration `json:"every,omitempty"`
	Keep  int           `json:"keep,omitempty"`
}

// Topology is the shape of the fleet's machines.
type Topology struct {
	Zones             int `json:"zones"`
	RacksPerZone      int `json:"racksPerZone"`
	MachinesPerRack   int `json:"machinesPerRack"`
	Operators         int `json:"operators"`
	VolumesPerMachine int `json:"volumesPerMachine"`
	// OperatorZones is how many zones the operators are spread over. Zero is Zones.
	OperatorZones int `json:"operatorZones,omitempty"`
}

func (t Topology) zonesOfOperators() int { return cmp.Or(t.OperatorZones, t.Zones) }

// Operator returns the name and the zone of the i'th operator.
func (t Topology) Operator(i int) (fleet.OperatorID, string) {
	return fleet.OperatorID(fmt.Sprint("op", i)), fmt.Sprint("z", i%t.zonesOfOperators())
}

// Default returns what an empty file would mean: three zones of three machines, and no clusters.
func Default() File {
	return File{
		Seed: 1, World: World{Preset: Instant, Volumes: Regional}, Lease: time.Minute,
		Topology: Topology{Zones: 3, RacksPerZone: 1, MachinesPerRack: 3, Operators: 3, VolumesPerMachine: 39},
	}
}

// Place is a machine, with the rack and zone that it is in.
type Place struct {
	Zone, Rack string
	Machine    fleet.MachineID
}

// Machines lists the machines that run members, rack by rack.
func (t Topology) Machines() []Place {
	var all []Place
	for z := range t.Zones {
		for r := range t.RacksPerZone {
			rack := fmt.Sprintf("z%dr%d", z, r)
			for m := range t.MachinesPerRack {
				all = append(all, Place{fmt.Sprint("z", z), rack, fleet.MachineID(fmt.Sprint(rack, "m", m))})
			}
		}
	}
	return all
}
