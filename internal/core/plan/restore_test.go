package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAGenerationThatIsBlockedBeforeItOpensCanBeRestored(t *testing.T) {
	c := fleet.Cluster{Phase: fleet.Opening, Opened: 1, Generation: 2}
	require.NotNil(t, MayRestore(c, message.Assessment{Record: c}, true), "it is on its way")
	look := message.Assessment{Record: c, Block: &fleet.Block{}}
	require.Nil(t, MayRestore(c, look, true))
	c.Generation++
	require.NotNil(t, MayRestore(c, look, true), "another has been decided since the look")
}
