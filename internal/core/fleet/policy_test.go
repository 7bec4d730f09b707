package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheNewestPolicyTakesTwoMachines(t *testing.T) {
	all, none := Policy{Mirror: MirrorAll}, Policy{Mirror: MirrorNone}
	require.Equal(t, PolicyCopy{Policy: all, Revision: 7}, NewestPolicy([]PolicyCopy{{Policy: none, Revision: 3}, {Policy: all, Revision: 9}, {Policy: none, Revision: 3}, {Policy: all, Revision: 7}}))
	require.Equal(t, PolicyCopy{Policy: all, Revision: 3}, NewestPolicy([]PolicyCopy{{Policy: all, Revision: 3}, {Policy: none, Revision: 99}, {Policy: all, Revision: 3}}), "one agent's word is not enough")
	require.Equal(t, PolicyCopy{Policy: all, Revision: 3}, NewestPolicy([]PolicyCopy{{}, {Policy: all, Revision: 3}, {}}), "new machines have no say")
	require.Zero(t, NewestPolicy(nil))
}
