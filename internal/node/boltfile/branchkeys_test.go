package boltfile

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/node/offheap"
)

func branchOf(keys [][]byte) node {
	n := make(node, pageHeadBytes+len(keys)*elementBytes)
	for i, key := range keys {
		element := n.element(i)
		native.PutUint32(element, uint32(len(element)))
		native.PutUint32(element[4:], uint32(len(key)))
		native.PutUint64(element[8:], uint64(100+i))
		n = slices.Concat(n, key)
	}
	return n.finish(branchPage, len(keys), 4096)
}

func requireUnpacked(t *testing.T, keys [][]byte) branchKeys {
	n := branchOf(keys)
	packed, ok := packKeys(n, new(offheap.Arena), new([]byte))
	require.True(t, ok)
	children := make([]limb, len(keys))
	for i, key := range keys {
		require.Equal(t, key, packed.key(int32(i), new([]byte)))
		children[i].id = uint32(100 + i)
	}
	require.Equal(t, n, packed.node(children, 4096))
	return packed
}

func TestABranchOfAnyKeysIsMadeAgainAsItWas(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, longest := range []uint64{1, 20, 300, 5000} {
		for _, count := range []int{1, 2, 200} {
			keys := make([][]byte, count)
			for i := range keys {
				keys[i] = make([]byte, 1+random.Uint64()%longest)
				_, _ = random.Read(keys[i][random.Uint64()%uint64(len(keys[i])):]) // it never fails
			}
			requireUnpacked(t, keys)
		}
	}
}

func TestABranchOfRevisionsTakesAFewBytesForEach(t *testing.T) {
	keys := make([][]byte, 120)
	for i := range keys {
		keys[i] = append(binary.BigEndian.AppendUint64(nil, uint64(1<<24+7*i)), "_\x00\x00\x00\x00\x00\x00\x00\x00t"[:9+i%2]...)
	}
	require.Less(t, len(requireUnpacked(t, keys).bytes), 5*len(keys))
}

func TestABranchWhoseKeysOverlapIsNotKept(t *testing.T) {
	n := branchOf([][]byte{[]byte("a"), []byte("b")})
	native.PutUint32(n.element(0)[4:], 4000)
	native.PutUint32(n.element(1)[4:], 4000)
	require.True(t, n.wellFormed())
	_, ok := packKeys(n, new(offheap.Arena), new([]byte))
	require.False(t, ok)
}
