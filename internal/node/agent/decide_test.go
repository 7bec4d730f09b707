package agent

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
)

func memberOf(g fleet.Generation, serial uint32) fleet.Identity {
	return fleet.Identity{UID: "u", Volume: "shop.1", Member: fleet.NewMemberID(g, serial)}
}

func reason(r *fleet.Refusal) fleet.Reason {
	if r == nil {
		return ""
	}
	return r.Reason
}

func TestMayRewrite(t *testing.T) {
	old, to, data := volume.Manifest{Identity: memberOf(2, 1)}, memberOf(3, 5), Contents{HasData: true}
	warm, empty := message.RewriteRequest{Kind: fleet.AsWarm, From: old.Identity.Member, To: to}, message.RewriteRequest{Kind: fleet.AsEmpty, To: to}
	for name, test := range map[string]struct {
		m    volume.Manifest
		c    Contents
		req  message.RewriteRequest
		want fleet.Reason
	}{
		"warm":                          {old, data, warm, ""},
		"warm, sealed before":           {old.Seal(2), data, warm, ""},
		"a new volume":                  {volume.Manifest{}, Contents{}, empty, ""},
		"a wiped volume":                {old, Contents{}, empty, ""},
		"sealed through the target":     {old.Seal(3), data, warm, fleet.Sealed},
		"empty, and sealed by an agent": {volume.Manifest{}.Seal(3), Contents{}, empty, fleet.Sealed},
		"in the target's generation":    {volume.Manifest{Identity: memberOf(3, 4)}, Contents{}, empty, fleet.Mismatch},
		"another member":                {volume.Manifest{Identity: memberOf(2, 2)}, data, warm, fleet.Mismatch},
		"another cluster":               {volume.Manifest{Identity: fleet.Identity{UID: "v", Volume: to.Volume, Member: warm.From}}, data, warm, fleet.Foreign},
		"another volume":                {volume.Manifest{Identity: fleet.Identity{UID: "u", Volume: "shop.2", Member: warm.From}}, data, warm, fleet.Foreign},
		"warm with no data":             {old, Contents{}, warm, fleet.Empty},
		"warm with no manifest":         {volume.Manifest{}, data, warm, fleet.Mismatch},
		"empty over data":               {old, data, empty, fleet.Mismatch},
		"a target that has run":         {old, Contents{HasData: true, TargetRan: true}, warm, fleet.RolledBack},
		"the zero request":              {old, data, message.RewriteRequest{}, fleet.Invalid},
	} {
		done, refusal := MayRewrite(test.m, test.c, test.req)
		require.False(t, done, name)
		require.Equal(t, test.want, reason(refusal), name)
	}
	done, refusal := MayRewrite(Intend(old, to).Settle(to.Member), data, warm)
	require.True(t, done && refusal == nil)
}

func TestMayRun(t *testing.T) {
	id := memberOf(2, 1)
	m, permit := volume.Manifest{Identity: id, Starts: 3, SealedThrough: 1}, message.Permit{Identity: id, Starts: 3}
	for want, manifests := range map[fleet.Reason][]volume.Manifest{
		"":               {m},
		fleet.Sealed:     {m.Seal(2), Intend(m, memberOf(3, 1)).Settle(0), Intend(m, memberOf(3, 1)).Settle(memberOf(3, 1).Member)},
		fleet.Mismatch:   {{Identity: id, Starts: 4}},
		fleet.RolledBack: {{Identity: id, Starts: 2}},
		fleet.Foreign:    {{Identity: memberOf(2, 2), Starts: 3}, {Identity: fleet.Identity{UID: "v", Volume: id.Volume, Member: id.Member}, SealedThrough: 9}},
		fleet.Empty:      {{}},
	} {
		for _, m := range manifests {
			require.Equal(t, want, reason(MayRun(m, permit)), "%+v", m)
		}
	}
	require.NotNil(t, MayRun(volume.Manifest{}, message.Permit{}))
}

func TestFloorsAreBoundedAndKeepWhatMatters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "floors.json")
	f, err := loadFloors(path, "m")
	require.NoError(t, err)
	at := func(i int) fleet.Floor { return fleet.Floor{Commit: fleet.Position{Term: 1, Index: fleet.Index(i)}} }
	f.raise(memberOf(1, 1), at(9))
	f.raise(memberOf(1, 1), at(8))
	f.raise(memberOf(2, 1), at(1000))
	require.Equal(t, at(9), f.member(memberOf(1, 1)), "generation 2 may yet be abandoned")
	f.opened(memberOf(2, 1), nil)
	f.raise(memberOf(1, 1), at(10))
	require.Equal(t, fleet.Floors{fleet.FloorKey(memberOf(2, 1).Member): at(1000)}, f.of("u"))

	for i := 2; i < 200; i++ {
		f.raise(memberOf(2, uint32(i)), at(i))
	}
	for i := range 200 {
		f.raise(fleet.Identity{UID: fleet.ClusterUID(fmt.Sprint(i))}, at(1))
	}
	require.NoError(t, f.save(map[fleet.ClusterUID]bool{"u": true}))
	f, err = loadFloors(path, "m")
	require.NoError(t, err)
	require.Len(t, f.of("u"), maxFloors)
	require.Equal(t, at(1000), f.member(memberOf(2, 1)))
	require.Len(t, f.file.value.Clusters, 1+maxDeparted)
	require.NotEmpty(t, f.of("199"))
}
