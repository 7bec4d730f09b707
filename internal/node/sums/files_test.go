package sums

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A chore may have taken the backend just before an install replaced it.
func TestACommitOfAClosedBackendDoesNothing(t *testing.T) {
	s := summed(t, newPath(t)).fill(1, 1)
	s.close()
	require.NotPanics(t, s.backend.ForceCommit)
}
