package agent_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/lab/slow"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/saves"
)

// standIn plays a member's end of a link to a keeper.
type standIn struct {
	link io.ReadWriteCloser
	in   *bufio.Reader
	salt saves.Salt
	last fleet.Position
}

func (m *machine) linkAs(caller pki.Identity, ref mirror.Ref) (*standIn, error) {
	link, err := api.KeeperLink.Link(m.t.Context(), rpc.NewLinkClient(m.credentials(caller), pki.Agent), m.Listen, ref)
	if err != nil {
		return nil, err
	}
	m.t.Cleanup(func() { _ = link.Close() }) // the keeper may have closed it
	s := &standIn{link: link, in: bufio.NewReader(link), salt: saves.SaltOf(ref.ID), last: fleet.Position{Term: 1, Index: 1}}
	_, err = s.salt.ReadAnswer(s.in)
	return s, err
}

func (m *machine) link(ref mirror.Ref) *standIn {
	s, err := m.linkAs(pki.MemberOf(ref.Of.Volume.Cluster(), ref.Of.UID), ref)
	require.NoError(m.t, err)
	return s
}

func (s *standIn) save(data []byte) error {
	save := mirror.Save{Hard: mirror.Hard{Term: 1, Commit: s.last.Index}, After: s.last, Entries: []mirror.Entry{{Term: 1, Data: data}}}
	if s.last.Index == 1 {
		save.Config = &mirror.Config{At: s.last}
	}
	if _, err := s.link.Write(s.salt.Encode(save)); err != nil {
		return err
	}
	_, err := s.salt.ReadAnswer(s.in)
	if err == nil {
		s.last = save.Last()
	}
	return err
}

func (m *machine) readTail(uid fleet.ClusterUID, stretch fleet.Stretch) ([]byte, error) {
	stream, err := api.ReadTail.Open(m.t.Context(), m.operators[0].agents, m.Listen, api.TailRequest{UID: uid, Stretch: stretch})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return io.ReadAll(stream)
}

func (m *machine) putTail(req api.PutTailRequest, tail []byte) error {
	line, err := json.Marshal(req)
	require.NoError(m.t, err)
	_, err = api.PutTail.Upload(m.t.Context(), m.operators[0].agents, m.Listen, bytes.NewReader(append(append(line, '\n'), tail...)))
	return err
}

func TestAKeeperServesOnlyItsClustersMembersAndOutlivesItsAgent(t *testing.T) {
	w := newWorld(t)
	m, ref := w.newMachine(), mirror.Ref{ID: "first", Of: identity("shop", 1, 1)}
	for _, stranger := range []pki.Identity{pki.MemberOf("bank", "uid-bank"), pki.MemberOf("shop", "deleted"), {Role: pki.Agent, Name: "other"}} {
		_, err := m.linkAs(stranger, ref)
		refused(t, fleet.Denied, err)
	}

	w.eachOperator(func(o *operator) { o.silent = o != w.operators[2] })
	s := m.link(ref)
	first := s.last
	require.NoError(t, s.save([]byte("one")))
	require.NoError(t, s.save([]byte("two")))
	stretch := fleet.Stretch{Mirror: ref.ID, After: first, Last: s.last}
	_, err := m.readTail(ref.Of.UID, stretch)
	refused(t, fleet.Unsealed, err)

	m.restartAgent("")
	sealed := must(m, api.TestifyMirror, message.TestifyMirrorRequest{ID: ref.ID, Seal: true})
	require.True(t, sealed.Sealed)
	require.Equal(t, s.last, sealed.Disk.Log.Last)
	require.Equal(t, []fleet.MirrorTestimony{sealed}, must(m, api.ListMirrors, rpc.None{}))
	_, err = m.linkAs(pki.MemberOf("shop", ref.Of.UID), ref)
	refused(t, fleet.Sealed, err)

	_, err = m.readTail("uid-bank", stretch)
	refused(t, fleet.Foreign, err)
	tail, err := m.readTail(ref.Of.UID, stretch)
	require.NoError(t, err)
	var got []string
	for save, err := range saves.ReadTail(bytes.NewReader(tail), first, s.last) {
		require.NoError(t, err)
		for _, e := range save.Entries {
			got = append(got, string(e.Data))
		}
	}
	require.Equal(t, []string{"one", "two"}, got)

	require.Equal(t, fleet.Empty, must(m, api.DeleteMirror, ref.ID).Fault.Reason)
	left, err := os.ReadDir(filepath.Join(m.Machine.State(), "mirrors"))
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAnOldCopyIsToppedUp(t *testing.T) {
	slow.Test(t)
	t.Run("from a sealed volume", func(t *testing.T) { topUp(t, (*tenant).seal) })
	t.Run("from a frozen member", func(t *testing.T) { topUp(t, (*tenant).freeze) })
}

func topUp(t *testing.T, sealDonor func(*tenant) fleet.Testimony) {
	t.Helper()
	w := newWorld(t)
	c, second := w.newMachine().create("shop"), w.newMachine()
	c.copyTo(second.Machine.Volume(c.id.Volume))
	c.write(20)
	base := &tenant{machine: second, id: c.id, written: c.written}
	base.place()
	behind := base.seal()

	stretch := fleet.Stretch{Volume: c.id.Volume, After: behind.Disk.Log.Last}
	_, err := c.readTail(c.id.UID, stretch)
	require.Error(t, err, "its member is not sealed")
	fresh := sealDonor(c)
	stretch.Last = fresh.Disk.Log.Last
	_, err = c.readTail("uid-bank", stretch)
	refused(t, map[bool]fleet.Reason{false: fleet.Foreign, true: fleet.Mismatch}[fresh.Running], err)
	tail, err := c.readTail(c.id.UID, stretch)
	require.NoError(t, err)

	req := base.nextRewrite(fresh)
	req.Origin.Tail = []fleet.Stretch{stretch}
	put := api.PutTailRequest{To: req.To, After: stretch.After, Last: stretch.Last}
	require.Error(t, second.putTail(put, tail[:len(tail)-1]))
	require.NoFileExists(t, volume.TailPath(base.path()))
	_, err = call(second, api.Rewrite, req)
	refused(t, fleet.Mismatch, err)

	require.NoError(t, second.putTail(put, tail))
	base.resume(req)
	require.NoError(t, second.putTail(put, tail), "a late copy of the call")
	left, err := filepath.Glob(volume.TailPath(base.path()) + "*")
	require.NoError(t, err)
	require.Empty(t, left)
}
