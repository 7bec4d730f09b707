package traffic

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/history"
)

func TestACrowdNoticesAChangeThatIsLateMissedOrRepeated(t *testing.T) {
	c, client, due := newCrowd(nil, ""), new(crowdClient), time.Unix(100, 0)
	defer c.end()
	hear := func(version int64, after time.Duration) {
		c.hear(client, version, strconv.FormatInt(due.UnixNano(), 10), due.Add(after))
	}
	hear(1, 3*time.Second)
	hear(2, time.Second)
	require.Equal(t, CrowdResult{Behind: 3 * time.Second}, c.result)
	hear(4, 0)
	hear(4, 0)
	require.Equal(t, history.WatchGap, c.result.Findings[0].Breach)
	require.Equal(t, 2, c.result.Findings[0].Count)
}
