package drill

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCrowdsGoToTheBusiestClustersFirst(t *testing.T) {
	parse := func(crowds string) (*Scenario, error) {
		return Parse("test", []byte("fleet: {clusters: [{name: a, count: 4}]}\ntraffic: {crowds: "+crowds+"}"))
	}
	for crowds, want := range map[string][]int{
		"[{clusters: 1, clients: 9}, {clients: 2}]":              {9, 2, 2, 2},
		"[{clusters: 1, clients: 9}, {clusters: 2, clients: 2}]": {9, 2, 2, 0},
	} {
		sc, err := parse(crowds)
		require.NoError(t, err)
		require.Equal(t, want, []int{sc.crowdAt(0), sc.crowdAt(1), sc.crowdAt(2), sc.crowdAt(3)})
	}
	for crowds, cause := range map[string]string{
		"[{clusters: 1}]": "needs a number of clients", "[{clusters: 5, clients: 1}]": "more clusters than", "[{clients: 1}, {clients: 1}]": "more clusters than",
	} {
		_, err := parse(crowds)
		require.ErrorContains(t, err, cause)
	}
}
