package layout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/fleetfile"
)

func TestAZoneCanBeGivenMoreHosts(t *testing.T) {
	l, err := Spread(fleetfile.Default(), append(hostNames(4), "z1=b", "z0=a", "z1=c", "z1=d", "z2=e", "z2=f"), 0)
	require.NoError(t, err)
	var hosts string
	for _, m := range l.Machines {
		hosts += m.Host
	}
	require.Equal(t, "aaabcdefe", hosts)

	for want, rest := range map[string][]string{
		"z2 is given 0 hosts":  {"z0=a", "z1=b", "z1=c"},
		"for every host":       {"z0=a", "z1=b", "z2=c", "d"},
		"of the fleet's zones": {"z0=a", "z1=b", "z2=c", "z3=d"},
		"twice":                {"z0=a", "z1=b", "z2=a"},
	} {
		_, err := Spread(fleetfile.Default(), append(hostNames(4), rest...), 0)
		require.ErrorContains(t, err, want)
	}
}
