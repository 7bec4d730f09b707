package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheNewestPolicyTakesTwoMachines(t *testing.T) {
	all, none := Policy{Mirror: MirrorAll}, Policy{Mirror: MirrorNone}
	require.Equal(t, PolicyCopy{all, 7}, NewestPolicy([]PolicyCopy{{none, 3}, {all, 9}, {none, 3}, {all, 7}}))
	require.Equal(t, PolicyCopy{all, 3}, NewestPolicy([]PolicyCopy{{all, 3}, {none, 99}, {all, 3}}), "one agent's word is not enough")
	require.Equal(t, PolicyCopy{all, 3}, NewestPolicy([]PolicyCopy{{}, {all, 3}, {}}), "new machines have no say")
	require.Zero(t, NewestPolicy(nil))
}
