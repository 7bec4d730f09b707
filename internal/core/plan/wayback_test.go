package plan

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// An operator of 9e8158b stops at a record with a field that it does not know.
func TestAnUpgradeAloneLeavesARecordThat9e8158bCanRead(t *testing.T) {
	s := healthy(3)
	s.Cluster.LeaseBound = fleet.LeaseBound{}
	s.next()
	stored, err := json.Marshal(s.Cluster)
	require.NoError(t, err)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(stored, &fields))
	var result error
	if fields["leaseBound"] != nil {
		result = errors.New("the record has gained leaseBound")
	}
	known.Bug{Name: "no-way-back-to-9e8158b", Symptom: "gained leaseBound"}.Always(t, result)
}
