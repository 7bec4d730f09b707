package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestOnlyASettingThatARepeatGivesMustBeTheCopys(t *testing.T) {
	t.Parallel()
	copied := fleet.Spec{Name: "shop", Members: 3, Priority: 1, Tuning: fleet.Tuning{QuotaBytes: 1 << 30}, Seed: new(fleet.Backup)}
	has := func(members int, tuning fleet.Tuning) bool {
		return hasSettings(copied, fleet.Spec{Name: "shop", Members: members, Tuning: tuning})
	}
	require.True(t, has(0, fleet.Tuning{}))
	require.True(t, has(3, copied.Tuning))
	require.False(t, has(5, copied.Tuning))
	require.False(t, has(3, fleet.Tuning{QuotaBytes: 2 << 30}))
	require.False(t, has(3, fleet.Tuning{Compaction: time.Hour}))
}
