package traffic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/history"
)

func TestExtraProbesRunFromAFaultUntilAnAnswer(t *testing.T) {
	const ms = time.Millisecond
	early, waiting, late := &history.Op{Start: 900 * ms, Answered: true}, &history.Op{Start: 1010 * ms}, &history.Op{Start: 1200 * ms, Answered: true}
	for name, c := range map[string]struct {
		chase
		probes    []*history.Op
		now       time.Duration
		due, over bool
	}{
		"it answers while the fault is injected": {chase{injecting: 1}, []*history.Op{early}, 925 * ms, false, false},
		"it has not been asked for a while":      {chase{injecting: 1}, []*history.Op{early}, 1000 * ms, true, false},
		"a probe has met the fault":              {chase{injecting: 1}, []*history.Op{early, waiting}, 1035 * ms, true, false},
		"it has not been asked since the fault":  {chase{injected: 910 * ms}, []*history.Op{early}, 925 * ms, true, false},
		"it has not answered since":              {chase{injected: 1000 * ms}, []*history.Op{early, waiting}, 1100 * ms, true, false},
		"it answers again":                       {chase{injected: 1000 * ms}, []*history.Op{early, waiting, late}, 1225 * ms, false, true},
	} {
		due, over := c.next(c.probes, c.now)
		require.Equal(t, [2]bool{c.due, c.over}, [2]bool{due, over}, name)
	}
}
