package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOperatorThatStaysBehindStarvesNoCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		b.add("a")
		time.Sleep(longestBacklog - time.Second)
		b.add("a")
		b.add("b")
		require.Empty(t, b.due(true))
		time.Sleep(time.Second)
		require.Len(t, b.due(true), 2)

		b.add("c")
		require.Empty(t, b.due(true))
		require.Len(t, b.due(false), 1)
		require.Empty(t, b.due(false))
	})
}
