package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestRule16AnOverrideBehindTheStoreKeepsTheMembersHistory(t *testing.T) {
	s := healthy(3)
	s.loseQuorum()
	s.Backup = &fleet.Backup{Key: "the original's", Applied: entry(900), Revision: 800}
	s.Cluster.BlockBehindStore(s.Backup.Applied)
	for n := 1; n <= 3; n++ {
		s.testify(n, 12, 1)
	}
	s.after(lease)
	for _, b := range []*fleet.Block{s.Cluster.Blocked, Assess(s.Observation, nil).Block} {
		require.Nil(t, b.Backup)
		require.Equal(t, vol(1), b.Source)
	}
}
