package layout

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/fleetfile"
)

const (
	// A local fleet has a block of loopback addresses to itself, and uses ports below the ephemeral ones.
	blockSize, firstLocalPort, localPortLimit = 1024, 20000, 32768
	// Blocks is how many such blocks there are. They leave out 127.0.0.0/16 and 127.255.0.0/16.
	Blocks = 254 << 16 / blockSize
	// MaxLocalMachines leaves room in a block for the host and its gateways.
	MaxLocalMachines = 1000
	maxLocalGateways = 16
	// On many hosts, all ports are in this range.
	firstPort, portLimit = 4096, 16384
	// MaxHosts is the most hosts of one fleet.
	MaxHosts = 2000

	clustersPerGateway = 500
	gatewayPorts       = 4000
)

var hostName = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?$`)

// planner hands out each address's ports in order.
type planner struct {
	*Layout
	first, limit int
	used         map[string]int
	err          error
}

func (p *planner) spot(host, address string, ports int) Spot {
	s := Spot{Host: host, Address: address, Port: p.first + p.used[address], Ports: ports}
	p.used[address] += ports
	if s.Port+ports > p.limit {
		p.err = fleet.Refuse(fleet.Invalid, "%s would need ports above %d: use more hosts, or fewer volumes a machine", host, p.limit-1)
	}
	return s
}

// services places the scheduler, the backup store and the operators.
func (p *planner) services(scheduler, store string, operatorHost func(i int) string) {
	p.Scheduler, p.Store = p.spot(scheduler, scheduler, 1), p.spot(store, store, 1)
	for i := range p.File.Topology.Operators {
		spot := p.spot(operatorHost(i), operatorHost(i), operatorPorts)
		id, zone := p.File.Topology.Operator(i)
		p.Operators = append(p.Operators, Operator{id, zone, spot})
	}
}

func (p *planner) machine(place fleetfile.Place, host, address string) {
	p.Machines = append(p.Machines, Machine{place.Machine, place.Zone, place.Rack, p.spot(host, address, machinePorts(p.File.Topology))})
}

func gatewaysFor(f fleetfile.File) int { return 1 + max(0, len(f.Clusters)-1)/clustersPerGateway }

// Local lays a fleet out on one host, in one of the Blocks of loopback addresses. Each machine and
// gateway has an address of its own.
func Local(f fleetfile.File, block int) (*Layout, error) {
	machines := f.Topology.Machines()
	if len(machines) > MaxLocalMachines {
		return nil, fleet.Refuse(fleet.Invalid, "one host takes up to %d machines, not %d: see `requorum sim layout --help`", MaxLocalMachines, len(machines))
	}
	n := 1<<16 + block*blockSize
	last := netip.AddrFrom4([4]byte{127, byte(n >> 16), byte(n >> 8), 0})
	next := func() string { last = last.Next(); return last.String() }
	p, host := &planner{Layout: &Layout{File: f}, first: firstLocalPort, limit: localPortLimit, used: map[string]int{}}, next()
	p.Hosts = []Spot{p.spot(host, host, 1)}
	p.services(host, host, func(int) string { return host })
	for range min(gatewaysFor(f), maxLocalGateways) {
		p.Gateways = append(p.Gateways, p.spot(host, next(), gatewayPorts))
	}
	for _, m := range machines {
		p.machine(m, host, next())
	}
	return p.Layout, p.err
}

// Spread lays a fleet out on many hosts. The first ones take the scheduler, the backup store and
// the gateways (by default one for each 500 clusters, a host each); then comes one for each
// operator. The rest are shared out among the racks, and none has machines of two racks. If they are
// given as ZONE=HOST, each zone's are shared out among its own racks.
func Spread(f fleetfile.File, given []string, gateways int) (*Layout, error) {
	hosts, zones := slices.Clone(given), map[string]string{}
	for i, text := range given {
		if zone, host, found := strings.Cut(text, "="); found {
			hosts[i], zones[host] = host, zone
		}
	}
	if gateways == 0 {
		gateways = gatewaysFor(f)
	}
	t := f.Topology
	racks := t.Zones * t.RacksPerZone
	if err := checkHosts(hosts); err != nil {
		return nil, err
	}
	if gateways < 0 || gateways > MaxHosts || len(f.Clusters) > gateways*gatewayPorts {
		return nil, fleet.Refuse(fleet.Invalid, "%d gateways can't serve %d clusters: each takes up to %d", gateways, len(f.Clusters), gatewayPorts)
	}
	services := gateways
	if gateways > 1 { // a fleet that large keeps its clients' traffic off the scheduler's host
		services++
	}
	if len(hosts) < services+t.Operators+racks {
		return nil, fleet.Refuse(fleet.Invalid, "%d hosts are too few: the scheduler and gateways need %d, the operators %d and the racks %d", len(hosts), services, t.Operators, racks)
	}
	p := &planner{Layout: &Layout{File: f}, first: firstPort, limit: portLimit, used: map[string]int{}}
	for _, host := range hosts {
		p.Hosts = append(p.Hosts, p.spot(host, host, 1))
	}
	p.services(hosts[0], hosts[0], func(i int) string { return hosts[services+i] })
	for _, host := range hosts[services-gateways : services] {
		p.Gateways = append(p.Gateways, p.spot(host, host, gatewayPorts))
	}
	rest := hosts[services+t.Operators:]
	if len(zones) == 0 {
		p.shareOut(t.Machines(), rest)
		return p.Layout, p.err
	}
	used := 0
	for machines := range slices.Chunk(t.Machines(), t.RacksPerZone*t.MachinesPerRack) {
		own := slices.DeleteFunc(slices.Clone(rest), func(host string) bool { return zones[host] != machines[0].Zone })
		if len(own) < t.RacksPerZone {
			return nil, fleet.Refuse(fleet.Invalid, "%s is given %d hosts for its %d racks", machines[0].Zone, len(own), t.RacksPerZone)
		}
		p.shareOut(machines, own)
		used += len(own)
	}
	if used != len(rest) || used != len(zones) {
		return nil, fleet.Refuse(fleet.Invalid, "give one of the fleet's zones for every host but the first %d, or for none", services+t.Operators)
	}
	return p.Layout, p.err
}

// shareOut puts whole racks on hosts, of which there are at least as many.
func (p *planner) shareOut(machines []fleetfile.Place, hosts []string) {
	perRack := p.File.Topology.MachinesPerRack
	racks := len(machines) / perRack
	for i, m := range machines {
		rack := i / perRack
		share := hosts[rack*len(hosts)/racks : (rack+1)*len(hosts)/racks]
		host := share[i%perRack%len(share)]
		p.machine(m, host, host)
	}
}

func checkHosts(hosts []string) error {
	if len(hosts) > MaxHosts {
		return fleet.Refuse(fleet.Invalid, "%d hosts are over the limit of %d", len(hosts), MaxHosts)
	}
	for i, host := range hosts {
		if !hostName.MatchString(host) {
			return fleet.Refuse(fleet.Invalid, "%.80q is not a host's name or IPv4 address", host)
		}
		if slices.Contains(hosts[:i], host) {
			return fleet.Refuse(fleet.Invalid, "the host %s is listed twice", host)
		}
	}
	return nil
}
