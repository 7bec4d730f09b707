package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnObjectOfAnySizeFitsInTheNumberOfPartsThatS3Takes(t *testing.T) {
	for _, size := range []int64{0, 1, 78 << 30, 79 << 30, 1 << 40, 5 << 40} {
		each := int64(partSize(size))
		require.LessOrEqual(t, size, 10_000*each, "%d bytes", size)
		require.GreaterOrEqual(t, each, int64(5<<20))
		require.LessOrEqual(t, each, int64(5<<30))
	}
}
