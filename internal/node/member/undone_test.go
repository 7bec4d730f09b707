package member

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

// A leader never forgets, within its term, what a follower has acknowledged. An election in the meantime hides
// the bug, so a follower that goes on is tried again.
func TestAFollowerThatUndidAWriteGoesOnOnceItsMirrorIsReleased(t *testing.T) {
	t.Parallel()
	var outcome error
	for try := 0; try < 10 && outcome == nil; try++ {
		outcome = releaseAFollowerThatUndidAWrite(t)
	}
	known.Bug{Name: "a follower that undid what its leader counted", Symptom: "is out of range [lastIndex"}.Always(t, outcome)
}

// releaseAFollowerThatUndidAWrite returns what the follower logged, if its process ended.
func releaseAFollowerThatUndidAWrite(t *testing.T) error {
	c, members := whole(t)
	defer func() {
		for _, p := range members {
			p.kill()
		}
	}()
	p := members[1]
	id := c.newKeeper().attach(p)
	p.kill()
	require.NoError(t, os.CopyFS(p.Volume+".old", os.DirFS(p.Volume)))
	serve(time.Hour, p.run())
	c.put(p.client(), "k", "v")
	p.await(func(s message.MemberState) bool { return s.Floor.Revision > 1 }) // its mirror has the write
	c.put(p.client(), "k", "again")                                           // and the leader has heard so
	p.kill()
	revision := fleet.Revision(c.put(members[0].client(), "k", "without it"))

	p.Volume += ".old"
	var log bytes.Buffer
	cmd := p.command()
	cmd.Stderr = io.MultiWriter(&log, t.Output())
	p.launch(cmd).await(func(s message.MemberState) bool { return len(s.Mirrors) == 1 && s.Mirrors[0].Ahead })
	// It may crash before it replies.
	_, _ = api.TellMirrors.Call(c.context(), c.agent, p.Address.Control,
		message.MirrorsRequest{Identity: p.Identity, Notes: fleet.MirrorNotes{Released: []fleet.MirrorID{id}}})
	var outcome error
	eventually(t, func() error {
		select {
		case <-p.exited:
			outcome = errors.New(log.String())
			return nil
		default:
		}
		s, err := p.look(0)
		if err == nil && s.Revision < revision {
			err = errors.New("it has not caught up")
		}
		return err
	})
	return outcome
}
