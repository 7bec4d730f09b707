package member

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// undoWrites has a mirrored member take two writes and die, and puts its volume back to before them.
func (p *process) undoWrites() {
	p.c.newKeeper().attach(p)
	p.kill()
	require.NoError(p.c.t, os.CopyFS(p.Volume+".old", os.DirFS(p.Volume)))
	serve(time.Hour, p.run())
	p.c.put(p.client(), "first", "v")
	revision := fleet.Revision(p.c.put(p.client(), "k", "acknowledged")) // the leader has counted it for the first
	p.await(func(s message.MemberState) bool { return s.Floor.Revision >= revision })
	p.kill()
	p.Volume += ".old"
}

func (p *process) requireValue(key, value string) {
	reply, err := p.client().Get(p.c.context(), key)
	require.NoError(p.c.t, err)
	require.Len(p.c.t, reply.Kvs, 1)
	require.Equal(p.c.t, value, string(reply.Kvs[0].Value))
}

// A leader never forgets, within its term, what a follower has acknowledged.
func TestAFollowerThatUndidAWriteGoesOnUnderTheLeaderThatCountedIt(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	p := members[1]
	p.undoWrites()
	c.put(members[0].client(), "later", "without it")
	serve(time.Hour, p.run())
	p.requireValue("k", "acknowledged")
	p.requireValue("later", "without it")
}

func TestAWriteThatOnlyAMirrorHasIsPutBackOnItsVolume(t *testing.T) {
	t.Parallel()
	p := newCluster(t).form(1)[0]
	p.undoWrites()
	serve(time.Hour, p.run())
	p.requireValue("k", "acknowledged")

	p.tell(fleet.MirrorNotes{Released: []fleet.MirrorID{p.state().Mirrors[0].ID}})
	p.kill()
	serve(time.Hour, p.run())
	p.requireValue("k", "acknowledged")
}
