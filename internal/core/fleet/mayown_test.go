package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClusterOwnsItsDataUntilItIsDeleted(t *testing.T) {
	c := Cluster{UID: "uid", Spec: Spec{Name: "a"}, State: State{Namesakes: []ClusterUID{"later"}}}
	require.True(t, c.MayOwn("uid"))
	require.False(t, c.MayOwn("earlier"))
	c.Deleting = true
	require.False(t, c.MayOwn("uid"))
	require.True(t, c.MayOwn("later"), "the deletion gives it the name")
	require.True(t, Cluster{UID: UnknownUID("a"), Spec: Spec{Name: "a"}}.MayOwn("any"))
}
