// Package layout says where each part of a simulated fleet runs: its host, ports and directory.
package layout

import (
	"net"
	"strconv"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/fleetfile"
)

const (
	// A machine's ports are its agent's, one relay for each operator, then three for each slot.
	maxOperators, portsPerSlot = 5, 3
	// An operator's are for its calls, its ledger and its console.
	operatorPorts = 3
)

// Layout is a whole fleet. Every host has the same one.
type Layout struct {
	File      fleetfile.File `json:"file"`
	Hosts     []Spot         `json:"hosts"`
	Scheduler Spot           `json:"scheduler"`
	Store     Spot           `json:"store"`
	Gateways  []Spot         `json:"gateways"`
	Operators []Operator     `json:"operators"`
	Machines  []Machine      `json:"machines"`
	// Bare is set for a fleet with no operators or agents running, whose user starts the members.
	Bare          bool     `json:"bare,omitempty"`
	OperatorFlags []string `json:"operatorFlags,omitempty"`
	AgentFlags    []string `json:"agentFlags,omitempty"`
}

// Spot is a range of ports at an address of a host.
type Spot struct {
	Host    string `json:"host"`
	Address string `json:"address"`
	Port    int    `json:"port"`
	Ports   int    `json:"ports"`
}

// At returns the spot's i'th port, as host:port.
func (s Spot) At(i int) string { return net.JoinHostPort(s.Address, strconv.Itoa(s.Port+i)) }

// Addr returns the spot's first port, as host:port.
func (s Spot) Addr() string { return s.At(0) }

// Operator runs on a machine of its own, which has its name.
type Operator struct {
	ID   fleet.OperatorID `json:"id"`
	Zone string           `json:"zone"`
	Spot
}

// Machine runs an agent and members.
type Machine struct {
	ID   fleet.MachineID `json:"id"`
	Zone string          `json:"zone"`
	Rack string          `json:"rack"`
	Spot
}

// machinePorts leaves room for twice the capacity, since a member that was detached by force keeps
// its ports for as long as it lives.
func machinePorts(t fleetfile.Topology) int {
	return 1 + maxOperators + 2*t.VolumesPerMachine*portsPerSlot
}

// Relay is where the machine's agent sends its reports for the i'th operator.
func (m Machine) Relay(i int) string { return m.At(1 + i) }

// Slots are the addresses that the machine can give its members.
func (m Machine) Slots() []fleet.Address {
	var slots []fleet.Address
	for i := 1 + maxOperators; i < m.Ports; i += portsPerSlot {
		slots = append(slots, fleet.Address{Client: m.At(i), Peer: m.At(i + 1), Control: m.At(i + 2)})
	}
	return slots
}

// Node is whatever a fault can hit: a machine, or an operator's machine, which is in no rack.
type Node struct{ Name, Zone, Rack, Host string }

// In reports whether a fault's target covers the node.
func (n Node) In(target string) bool {
	return target == "all" || target == n.Name || target == n.Zone || n.Rack != "" && target == n.Rack
}

// Nodes lists the machines, then the operators.
func (l *Layout) Nodes() []Node {
	var nodes []Node
	for _, m := range l.Machines {
		nodes = append(nodes, Node{string(m.ID), m.Zone, m.Rack, m.Host})
	}
	for _, o := range l.Operators {
		nodes = append(nodes, Node{string(o.ID), o.Zone, "", o.Host})
	}
	return nodes
}

// Durable reports whether a move must be on disk before it is reported done, because hosts can lose
// power one at a time. On one host it would wait for syncs on the disk that all the members share,
// and take far longer than the world says.
func (l *Layout) Durable() bool { return len(l.Hosts) > 1 }

// HostAddr returns the host:port of a host's disk host.
func (l *Layout) HostAddr(host string) string {
	for _, h := range l.Hosts {
		if h.Host == host {
			return h.Addr()
		}
	}
	return ""
}

// Peers returns each operator's host:port by name.
func (l *Layout) Peers() map[fleet.OperatorID]string {
	peers := map[fleet.OperatorID]string{}
	for _, o := range l.Operators {
		peers[o.ID] = o.Addr()
	}
	return peers
}

// OperatorAddrs returns each operator's host:port, in order.
func (l *Layout) OperatorAddrs() []string {
	var addrs []string
	for _, o := range l.Operators {
		addrs = append(addrs, o.Addr())
	}
	return addrs
}

// Share names what a host runs.
func (l *Layout) Share(host string) []string {
	share := []string{}
	add := func(name, on string) {
		if on == host {
			share = append(share, name)
		}
	}
	add("scheduler", l.Scheduler.Host)
	add("store", l.Store.Host)
	for i, g := range l.Gateways {
		add("gateway"+strconv.Itoa(i), g.Host)
	}
	for _, n := range l.Nodes() {
		add(n.Name, n.Host)
	}
	return share
}
