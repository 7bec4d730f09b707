package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

func TestALateArchiveStillSaysWhereItEnds(t *testing.T) {
	r, h := archive{due: time.Now(), whole: time.Now().Add(-time.Hour)}, api.VolumeHint{}
	r.reached.Store(7)
	r.describe(&h, time.Second)
	require.True(t, h.Unarchived)
	require.EqualValues(t, 7, h.Archived)
}

func TestAGapIsReportedBeforeTheArchiveIsLate(t *testing.T) {
	r, h := archive{due: time.Now(), whole: time.Now()}, api.VolumeHint{}
	r.gap.Store(true)
	r.describe(&h, time.Hour)
	require.True(t, h.ArchiveGap)
}
