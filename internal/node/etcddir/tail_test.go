package etcddir

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/walfile"
)

// topUp returns the target that makes n the source of a history that a donor has.
func (n *node) topUp(g fleet.Generation, serial uint32, donor *node) Target {
	history := donor.read().Log
	shared, ok := n.read().Log.Shared(history)
	require.True(n.t, ok)
	var tail bytes.Buffer
	require.NoError(n.t, ReadTail(donor.dir, shared, history.Last, &tail))
	target := n.target(fleet.AsSource, g, serial, history)
	target.Tail, target.Origin.Tail = filepath.Join(n.t.TempDir(), "tail"), []fleet.Stretch{{After: shared, Last: history.Last}}
	require.NoError(n.t, os.WriteFile(target.Tail, tail.Bytes(), 0o600))
	return target
}

// laggard stops b early, and leaves a with a tail that removes b and adds a member.
func laggard(t *testing.T) (a, b, c *node) {
	a, b, c = firstGeneration(t, nil)
	a.put("k", 10, 4000)
	b.get("")
	b.stop()
	a.put("later", 400, 4000) // several segments, and several batches of a tail
	c.get("")
	c.stop()
	a.stop()
	b.forgetTail(b.appendTail(putEntry("never")))
	phantom := fleet.NewMemberID(1, 8)
	a.appendTail(putEntry("tail0"), changeEntry(raftpb.ConfChangeRemoveNode, b.id, nil),
		changeEntry(raftpb.ConfChangeAddNode, phantom, newMember(phantom, "", newURL())), putEntry("tail1"))
	return a, b, c
}

func TestASourceIsABaseAndATail(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, minRevision := range map[string]fleet.Revision{"a recovery": 0, "an override": 5000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, c := laggard(t)
			target := b.topUp(2, 4, a)
			target.Origin.MinRevision = minRevision
			b.become(target).become(target).start()
			if minRevision == 0 {
				warm := c.become(c.target(fleet.AsWarm, 2, 5, target.Origin.Log)).read()
				b.ready().admit(c.start())
				requireSame(t, b, c)
				require.False(t, c.tookSnapshot(warm))
			}
			for prefix, count := range map[string]int{"k": 10, "later": 400, "tail": 2, "never": 0} {
				require.Len(t, b.ready().get(prefix).Kvs, count, prefix)
			}
		})
	}
}

// An old volume can be the base for a later generation's tail, which holds that generation's own start.
func TestATailAcrossTwoGenerations(t *testing.T) {
	t.Parallel()
	a, b, _ := laggard(t)
	second := a.target(fleet.AsSource, 2, 4, a.read().Log)
	a.become(second).start().ready().put("alone", 3, 10)
	a.stop()
	b.become(b.topUp(3, 5, a)).start().ready()
	requireSame(t, b)
	for prefix, count := range map[string]int{"later": 400, "tail": 2, "alone": 3} {
		require.Len(t, b.get(prefix).Kvs, count, prefix)
	}
}

func TestAWrongTailChangesNothing(t *testing.T) {
	t.Parallel()
	a, b, _ := laggard(t)
	before, sound := fingerprint(t, b.dir), b.topUp(2, 4, a)
	whole, err := os.ReadFile(sound.Tail)
	require.NoError(t, err)
	flipped := bytes.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	for name, content := range map[string][]byte{"empty": nil, "cut short": whole[:len(whole)-1], "flipped": flipped} {
		require.NoError(t, os.WriteFile(sound.Tail, content, 0o600))
		require.Equal(t, fleet.Mismatch, fleet.ReasonOf(Rewrite(b.dir, sound)), name)
	}
	elsewhere := b.topUp(2, 4, a)
	elsewhere.Origin.Tail[0].After.Term++
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(Rewrite(b.dir, elsewhere)))
	require.Equal(t, before, fingerprint(t, b.dir))

	log := a.read().Log
	beyond := fleet.Position{Term: log.Last.Term, Index: log.Last.Index + 1}
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(ReadTail(a.dir, log.Base, beyond, io.Discard)))
}

func TestARecentReadSparesOldSegmentsAndSaysTheSame(t *testing.T) {
	t.Parallel()
	n := newNode(t, "a")
	n.tune = func(c *embed.Config) { c.MaxWalFiles = 0 }
	n.become(n.target(fleet.AsSource, 1, 1, fleet.Log{})).start().ready().put("k", 200, 4000)
	n.stop()
	whole := n.appendTail(putEntry("tail"))
	names, err := walfile.Locate(n.dir).Segments()
	require.NoError(t, err)
	require.Greater(t, len(names), 2*recentSegments)
	var lines, tail bytes.Buffer
	require.NoError(t, ReadTail(n.dir, whole.Log.Base, whole.Log.Last, &tail))
	require.NoError(t, SalvageTail(&tail, whole.Log.Base, whole.Log.Last, whole.Commit.Index, fleet.Loss{}, &lines))
	require.Equal(t, 200, bytes.Count(lines.Bytes(), []byte(`"committed":true,"op":"put"`)))
	require.Equal(t, 1, bytes.Count(lines.Bytes(), []byte(`"committed":false,"op":"put"`)))

	old := pathsOf(walfile.Locate(n.dir), names)[1]
	require.NoError(t, os.Remove(old))
	require.NoError(t, os.Mkdir(old, 0o700)) // so that any attempt to read it fails
	got, err := ReadRecent(n.dir)
	require.NoError(t, err)
	require.Greater(t, got.Log.Base.Index, whole.Log.Base.Index)
	whole.Log = whole.Log.After(got.Log.Base.Index)
	require.Equal(t, whole, got)
	require.NoError(t, ReadTail(n.dir, got.Log.Base, got.Log.Last, io.Discard))
}
