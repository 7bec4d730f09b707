package plan

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// The two voters in one zone serve on behind a partition. All that reaches the operators is the same as if it had died.
func TestAMajorityThatServesBehindAPartitionIsLeftAlone(t *testing.T) {
	s := struck()
	s.next()
	var result error
	if s.Cluster.Phase != fleet.Open {
		result = errors.New("the generation is closed under its majority")
	}
	require.Nil(t, s.last.Certificate, "nothing begins before the seals")
	known.Bug{Name: "hang-4", Symptom: "closed under its majority"}.Always(t, result)
}
