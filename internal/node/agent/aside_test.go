package agent_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// override is the rewrite that makes the volume the source of an override of its first generation.
func (c *tenant) override(t fleet.Testimony) message.RewriteRequest {
	req := c.nextRewrite(t)
	req.Origin.MinRevision, req.Origin.After = 1_000_000_000, 1
	return req
}

func (c *tenant) putBack(was fleet.Identity) message.TestifyRequest {
	req := c.sealRequest()
	req.PutBack = was.Member
	return req
}

func (c *tenant) memberDirs() []string {
	dirs, err := filepath.Glob(filepath.Join(c.data(), "member*"))
	require.NoError(c.t, err)
	return dirs
}

func TestAnOverridesSourceIsPutBackAsItWasWhereverTheAgentDies(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, step := range []string{"", "put back: intended", "put back: swapped"} {
		t.Run(step, func(t *testing.T) {
			c := newWorld(t).newMachine().create("shop")
			before := c.seal()
			for range 2 { // a second try keeps the first one's
				req := c.override(c.seal())
				must(c.machine, api.Rewrite, req)
				c.id = req.To
				require.Equal(t, before.Identity, c.look().Aside)
			}
			if c.restartAgent(step); step != "" {
				_, err := call(c.machine, api.Testify, c.putBack(before.Identity))
				require.Error(t, err)
				c.restartAgent("")
			}
			after := must(c.machine, api.Testify, c.putBack(before.Identity))
			before.SealedThrough = 3
			require.Equal(t, before, after)
			require.Zero(t, c.look().Aside)
			if step == "" {
				require.Len(t, c.memberDirs(), 1)
			}

			req := c.nextRewrite(after)
			req.From = before.Identity.Member
			c.resume(req)
		})
	}
}

func TestWhatAnOverrideSetAsideGoesWhenItOpens(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	before := c.seal()
	c.resume(c.override(before))
	c.eventually("the old directory is gone", func() bool { return len(c.memberDirs()) == 1 })
	require.Equal(t, c.id, must(c.machine, api.Testify, c.putBack(before.Identity)).Identity)
}

func TestAGenerationThatOpenedIsNotUndone(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	before := c.seal()
	req := c.override(before)
	must(c.machine, api.Rewrite, req)
	c.id = req.To
	record := fleet.Cluster{UID: c.id.UID}
	record.Opened = 2
	require.NoError(t, volume.WriteRecordCopy(c.path(), fleet.RecordCopy{Version: 1 << 40, Record: record}))
	require.Equal(t, c.id, must(c.machine, api.Testify, c.putBack(before.Identity)).Identity)
}

func TestASurvivorWithNoRoomForACopyStaysAsItWas(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	before := c.seal()
	db, err := os.Stat(filepath.Join(c.data(), "member", "snap", "db"))
	require.NoError(t, err)
	c.limitWrites(uint64(db.Size() / 2))
	_, err = call(c.machine, api.Rewrite, c.override(before))
	require.ErrorContains(t, err, "file too large")
	require.Equal(t, before, c.seal())
	require.Len(t, c.memberDirs(), 1)
}
