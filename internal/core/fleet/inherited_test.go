package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheRestoreOfAnInheritedClusterWasInherited(t *testing.T) {
	restore := func(c *Cluster, witnesses ...Witness) {
		c.Begin()
		c.Members = []Member{{Volume: "new", Fresh: true}}
		c.Losses = c.Losses.After(Certificate{Generation: c.Generation, Case: Case{Opened: c.Opened, Witnesses: witnesses}, Override: new(Override)})
	}
	heir := Inherit("lost", Spec{}, 7, LeaseBound{})
	require.False(t, heir.WasInherited(), "it has yet to be restored")
	heir.CloseForOverride(Override{Restore: true})
	heir.Succeed("heir")
	require.True(t, heir.WasInherited())
	restore(&heir)
	require.True(t, heir.WasInherited())
	restore(&heir, Witness{Volume: "new"})
	require.True(t, heir.WasInherited(), "its restore was begun again")
	heir.Opened = heir.Generation
	restore(&heir, Witness{Volume: "new"})
	require.True(t, heir.WasInherited(), "it has since been restored in place")

	namesake := NewCluster("namesake", Spec{})
	require.False(t, namesake.WasInherited())
	namesake.Generation, namesake.Opened, namesake.Members = 1, 1, []Member{{Volume: "first"}}
	namesake.CloseForOverride(Override{Restore: true})
	require.False(t, namesake.WasInherited())
	restore(&namesake, Witness{Volume: "first"})
	require.False(t, namesake.WasInherited())
}
