// Package hosts is the platform for machines that have nothing but a disk. A volume is a directory on
// one machine, and never moves. Who has what is recorded in the ledger.
//
// Driver runs in each operator and Disks beside each agent. Neither holds any recovery logic.
package hosts

import (
	"net"
	"regexp"
	"strconv"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What machines, gateways and people ask of any operator.
var (
	// IssueToken returns short-lived credentials that are good only for Enrol.
	IssueToken = rpc.New[TokenRequest, Token]("hosts/token", pki.Admin)
	// Enrol certifies a machine or a gateway. The holder of a machine's key may enrol it again, at another address.
	Enrol         = rpc.New[Enrolment, Enrolled]("hosts/enrol", pki.Joining)
	ListMachines  = rpc.New[rpc.None, []MachineState]("hosts/machines", pki.Admin, pki.Viewer)
	RemoveMachine = rpc.New[Removal, rpc.None]("hosts/remove", pki.Admin)
	// ListExpired returns the silent machines whose certificates have run out. It needs no ledger.
	ListExpired = rpc.New[rpc.None, []fleet.MachineID]("hosts/expired", pki.Admin, pki.Viewer)
	// GetRoutes answers once the routes differ from those with the given tag, or after a while.
	GetRoutes    = rpc.New[uint64, Routes]("hosts/routes", pki.Platform, pki.Admin, pki.Viewer)
	putBackPorts = rpc.New[[]Route, rpc.None]("hosts/ports", pki.Platform)
	announce     = rpc.New[announcement, stableAddresses]("hosts/announce", pki.Agent)
)

// What an operator asks of a machine's Disks.
var (
	// makeVolume takes a Create, and returns the first of the member's ports.
	makeVolume = rpc.New[scheduling.Call, int]("disks/make", pki.Operator).Version(2)
	dropVolume = rpc.New[drop, rpc.None]("disks/drop", pki.Operator)
	// dropOwned takes an Owner too.
	dropOwned = dropVolume.Version(2)
	// tellStable spares a new volume the wait for the machine's next announcement.
	tellStable = rpc.New[stableAddresses, rpc.None]("disks/stable", pki.Operator)
	// askStable returns the stable address that the machine was told for a cluster, if any.
	askStable = rpc.New[fleet.ClusterName, string]("disks/ask-stable", pki.Operator)
	// placeVolume gives a volume that the machine has its placement back, if that is lost.
	placeVolume = rpc.New[placing, rpc.None]("disks/place", pki.Operator)
)

// DefaultPort is a machine's first. Its agent listens there, Disks on the next, and members from the tenth on.
const DefaultPort = 7400

const (
	disksPort, firstMemberPort = 1, 10
	portsPerMember             = 3
	// A machine has twice as many sets of ports as volumes, so that a member's are not soon another's.
	slotsPerVolume = 2
	maxCapacity    = 1000
)

// Machine is what a machine says of itself when it enrols.
type Machine struct {
	ID   fleet.MachineID `json:"id"`
	Zone fleet.Zone      `json:"zone"`
	Rack fleet.Rack      `json:"rack"`
	// Pool is set only once the fleet's version is 0.2.
	Pool fleet.Pool `json:"pool,omitzero"`
	// Host is the name or IP address that others reach it by.
	Host     string `json:"host"`
	Port     int    `json:"port"`
	Capacity int    `json:"capacity"`
}

var (
	placeName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)
	hostName  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]*$`)
)

const maxNameBytes = 253

// CheckName refuses what can't name a machine, rack, zone or operator.
func CheckName(what, name string) error {
	if !placeName.MatchString(name) || len(name) > maxNameBytes {
		return fleet.Refuse(fleet.Invalid, "%s must be lower-case letters, digits and . _ -, not %.80q", what, name)
	}
	return nil
}

// CheckHost refuses what no other machine could dial.
func CheckHost(host string) error {
	if ip := net.ParseIP(host); ip == nil && (!hostName.MatchString(host) || len(host) > maxNameBytes) || ip.IsUnspecified() {
		return fleet.Refuse(fleet.Invalid, "%.80q is not a host name or IP address that others can reach, with no port", host)
	}
	return nil
}

// Check refuses a machine that could not work.
func (m Machine) Check() error {
	for _, err := range []error{CheckName("the name", string(m.ID)), CheckName("the zone", string(m.Zone)), CheckName("the rack", string(m.Rack)), CheckHost(m.Host), m.Pool.Check()} {
		if err != nil {
			return err
		}
	}
	switch {
	case m.Capacity < 1 || m.Capacity > maxCapacity:
		return fleet.Refuse(fleet.Invalid, "the capacity must be from 1 to %d volumes, not %d", maxCapacity, m.Capacity)
	case m.Port < 1 || m.lastPort() > 65535:
		return fleet.Refuse(fleet.Invalid, "the machine needs the ports from %d to %d, and not all of those exist", m.Port, m.lastPort())
	case string(m.ID) == string(m.Zone) || string(m.ID) == string(m.Rack) || string(m.Rack) == string(m.Zone):
		return fleet.Refuse(fleet.Invalid, "a machine, its rack and its zone need three different names")
	}
	return nil
}

// certifiedHost is Host as a certificate gives it back.
func (m Machine) certifiedHost() string {
	if ip := net.ParseIP(m.Host); ip != nil {
		return ip.String()
	}
	return m.Host
}

func (m Machine) listing(ready bool) scheduling.Machine {
	return scheduling.Machine{ID: m.ID, Zone: m.Zone, Rack: m.Rack, Pool: m.Pool, Agent: m.Agent(), Capacity: m.Capacity, Ready: ready}
}

func (m Machine) lastPort() int {
	return m.Port + firstMemberPort + portsPerMember*slotsPerVolume*m.Capacity - 1
}

func (m Machine) at(port int) string { return net.JoinHostPort(m.Host, strconv.Itoa(port)) }

// Agent is where the machine's agent listens.
func (m Machine) Agent() string { return m.at(m.Port) }

// Disks is where its Disks listens.
func (m Machine) Disks() string { return m.at(m.Port + disksPort) }

func (m Machine) address(port int) fleet.Address {
	return fleet.Address{Client: m.at(port), Peer: m.at(port + 1), Control: m.at(port + 2)}
}

// MachineState is a machine as an operator sees it.
type MachineState struct {
	Machine
	Volumes int  `json:"volumes"`
	Mirrors int  `json:"mirrors"`
	Silent  bool `json:"silent"`
	// Release is the version of Requorum that it last ran.
	Release string `json:"release"`
	// Expired is set if it is silent, and its last known certificate has run out.
	Expired bool `json:"expired,omitempty"`
}

// Enrolment asks for a machine's certificate, or with no Machine a gateway's.
type Enrolment struct {
	Machine   *Machine `json:"machine,omitempty"`
	Gateway   string   `json:"gateway,omitempty"`
	PublicKey []byte   `json:"publicKey"`
	// ConfirmedStopped is a person's word that nothing of the machine runs at its earlier address.
	ConfirmedStopped bool `json:"confirmedStopped,omitempty"`
	// Again is set if the disk has joined as this machine before. It counts only where the ledger has lost the key.
	Again bool `json:"again,omitempty"`
}

// Enrolled is what a newcomer needs in order to run.
type Enrolled struct {
	pki.Signed
	BackupURL string `json:"backupURL,omitempty"`
}

// Removal ends a machine for good. Destroyed is a person's word that its disk will never run again.
type Removal struct {
	Machine   fleet.MachineID `json:"machine"`
	Destroyed bool            `json:"destroyed,omitempty"`
}

// Routes says where each cluster's members are. Tag stands for its contents.
type Routes struct {
	Tag      uint64  `json:"tag"`
	Clusters []Route `json:"clusters,omitempty"`
}

// Route is one cluster's port on every gateway, and its members.
type Route struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Port    int               `json:"port"`
	Members []fleet.Address   `json:"members,omitempty"`
	// Zones has each member's, in the same order.
	Zones []fleet.Zone `json:"zones,omitempty"`
}

// announcement says that a machine is alive. Now and then it has all that the ledger should have of it:
// its record, and the first port of each of its volumes.
type announcement struct {
	// Leaving is set when it stops on purpose, as for a reboot or a move of its pod.
	Leaving bool                   `json:"leaving,omitempty"`
	Record  *machineRecord         `json:"record,omitempty"`
	Release string                 `json:"release"`
	Volumes map[fleet.VolumeID]int `json:"volumes,omitempty"`
}

// stableAddresses answers an announcement. Members name theirs in the member list.
type stableAddresses map[fleet.ClusterName]string

type placing struct {
	Volume fleet.VolumeID `json:"volume"`
	// Port is the one on record.
	Port int `json:"port"`
}

type drop struct {
	Volume fleet.VolumeID `json:"volume"`
	// IfBlank spares a volume that holds anything.
	IfBlank bool `json:"ifBlank,omitempty"`
	// Owner is as in scheduling.Call.
	Owner fleet.ClusterUID `json:"owner,omitempty"`
}
