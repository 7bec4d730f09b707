package rotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func TestWhoStillUsesTheOldAuthority(t *testing.T) {
	now, shop, dana := time.Now(), pki.TenantOf("shop", "uid"), pki.Identity{Role: pki.Admin, Name: "dana"}
	old := func(holder pki.Identity, ago time.Duration) api.Sighting {
		return api.Sighting{Holder: holder, Key: "one", Old: true, At: now.Add(-ago)}
	}
	moved := func(key string, ago time.Duration) api.Sighting {
		return api.Sighting{Holder: shop, Key: key, At: now.Add(-ago)}
	}
	open := old(shop, 0)
	open.Open = true
	for name, c := range map[string]struct {
		sightings []api.Sighting
		listed    bool
	}{
		"a client that came lately":             {[]api.Sighting{old(shop, time.Minute)}, true},
		"one that has long gone":                {[]api.Sighting{old(shop, 2*time.Hour)}, false},
		"a person who came as long ago":         {[]api.Sighting{old(dana, 2*time.Hour)}, true},
		"one that came back with a new one":     {[]api.Sighting{old(shop, time.Minute), moved("one", time.Second)}, false},
		"the same, where the clock is behind":   {[]api.Sighting{old(shop, time.Second), moved("one", 2*time.Second)}, false},
		"a copy that came after the other":      {[]api.Sighting{old(shop, time.Second), moved("one", time.Minute)}, true},
		"a copy that is connected":              {[]api.Sighting{open, moved("one", 0)}, true},
		"another client of the cluster's moved": {[]api.Sighting{old(shop, time.Minute), moved("other", 0)}, true},
	} {
		require.Equal(t, c.listed, len(oldUsers(c.sightings, nil, now)) == 1, name)
	}
	require.Empty(t, oldUsers([]api.Sighting{old(dana, 0)}, pki.Revoked{"admin/dana"}, now))
	require.Empty(t, oldUsers([]api.Sighting{old(shop, 0)}, pki.Revoked{"key/one"}, now))
}
