package layout

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/fleetfile"
)

func hostNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("node", i))
	}
	return names
}

func requireDistinctPorts(t *testing.T, limit int, layouts ...*Layout) {
	taken := map[string]bool{}
	for _, l := range layouts {
		spots := append(append([]Spot{l.Scheduler, l.Store}, l.Hosts...), l.Gateways...)
		for _, o := range l.Operators {
			spots = append(spots, o.Spot)
		}
		for _, m := range l.Machines {
			spots = append(spots, m.Spot)
		}
		for _, s := range spots {
			require.LessOrEqual(t, s.Port+s.Ports, limit)
			for i := range s.Ports {
				if taken[s.At(i)] {
					t.Fatal(s.At(i), "is given twice")
				}
				taken[s.At(i)] = true
			}
		}
	}
}

func TestAThousandMachinesOn200Hosts(t *testing.T) {
	f := fleetfile.Default()
	f.Topology.RacksPerZone, f.Topology.MachinesPerRack, f.Clusters = 14, 24, make([]fleet.Spec, 4000)
	l, err := Spread(f, hostNames(200), 0)
	require.NoError(t, err)
	require.Len(t, l.Gateways, 8)
	requireDistinctPorts(t, 16384, l)
	racks := map[string]string{}
	for _, m := range l.Machines {
		require.Contains(t, []string{"", m.Rack}, racks[m.Host])
		racks[m.Host] = m.Rack
	}
	require.Len(t, racks, 200-1-8-3)
	for _, o := range l.Operators {
		require.Equal(t, []string{string(o.ID)}, l.Share(o.Host))
	}
}

func TestWrongHostsAreRefused(t *testing.T) {
	crowded := fleetfile.Default()
	crowded.Topology.MachinesPerRack = 60
	for want, c := range map[string]struct {
		file  fleetfile.File
		hosts []string
	}{
		"too few":      {fleetfile.Default(), hostNames(6)},
		"twice":        {fleetfile.Default(), append(hostNames(7), "node0")},
		"not a host's": {fleetfile.Default(), append(hostNames(7), "../etc")},
		"ports above":  {crowded, hostNames(7)},
	} {
		_, err := Spread(c.file, c.hosts, 0)
		require.ErrorContains(t, err, want)
		require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
	}
}

func TestLocalFleetsShareNoAddress(t *testing.T) {
	f := fleetfile.Default()
	f.Topology = fleetfile.Topology{Zones: 10, RacksPerZone: 10, MachinesPerRack: 10, Operators: 5, VolumesPerMachine: 1}
	f.Clusters = make([]fleet.Spec, 10_000)
	first, err := Local(f, Blocks-2)
	require.NoError(t, err)
	second, err := Local(f, Blocks-1)
	require.NoError(t, err)
	requireDistinctPorts(t, 32768, first, second)
	require.Regexp(t, `^127\.254\.`, second.Machines[999].Address)
}

func TestANewerFormatIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"format": 2, "value": {}}`), 0o600))
	require.ErrorContains(t, Read(path, &struct{}{}), "it has format 2, and this requorum reads format 1")
}
