package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestOnlyWhatIsKnownToBeCommittedIsForTheArchive(t *testing.T) {
	none := func() fleet.Case { return caseOf(absent(1), absent(2), absent(3)) }
	reported := fleet.Floor{Commit: at(1, 12), Revision: 7}
	require.Zero(t, Committed(withFloor(none(), 2, reported)), "no copy has it")

	lone := withMirrors(none(), mirrorOf(1, tail(at(1, 14)), commit(at(1, 11))))
	require.Equal(t, at(1, 11), Committed(lone).Commit)
	lone = withFloor(lone, 2, reported)
	require.Equal(t, reported, Committed(lone))
	require.Equal(t, at(1, 11), Committed(withFloor(lone, 2, fleet.Floor{Commit: at(2, 13)})).Commit, "a later leader has replaced its tail")

	lone = withFloor(lone, 2, reported)
	lone.Disputed = true
	require.Equal(t, fleet.Floor{Commit: at(1, 12)}, Committed(lone))
	require.NotEqual(t, fleet.Generation(2), Committed(onlyThird(rewritten, tail(inGeneration2(20)), commit(inGeneration2(20)))).Commit.Term.Generation(), "it never opened")
}
