package sums

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
)

func TestASnapshotIsCheckedBeforeRaftHearsOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		make func(path string)
		want fleet.Reason
	}{
		"sound":                   {func(path string) { summed(t, path).fill(16, 20).close() }, ""},
		"from an older release":   {func(path string) { stock(t, path).fill(16, 20).close() }, ""},
		"short of what it claims": {func(path string) { summed(t, path).fill(15, 20).close() }, fleet.Damaged},
		"altered on the way": {func(path string) {
			summed(t, path).fill(16, 20).close()
			edit(t, path, func(b []byte) { copy(b, bytes.ReplaceAll(b, []byte("value0000003"), []byte("value0000004"))) })
		}, fleet.Damaged},
		"with a flipped index": {func(path string) {
			summed(t, path).fill(16, 20).close()
			const index = "consistent_index\x00\x00\x00\x00\x00\x00"
			edit(t, path, func(b []byte) { copy(b, bytes.ReplaceAll(b, []byte(index+"\x00\x10"), []byte(index+"\x01\x10"))) })
		}, fleet.Damaged},
		"not admitted": {func(path string) {
			s := summed(t, path).fill(16, 20)
			schema.NewAlarmBackend(zap.NewNop(), s.backend).MustPutAlarm(&pb.AlarmMember{Alarm: pb.AlarmType_CORRUPT})
			s.close()
		}, fleet.Diverged},
	} {
		g := &Guard{path: newPath(t), Admit: func(t *Table) error {
			if t.Corrupt() {
				return fleet.Refuse(fleet.Diverged, "the copies differ")
			}
			return nil
		}}
		require.NoError(t, writeRequired(g.path))
		sent, received := newPath(t), filepath.Join(filepath.Dir(g.path), "0000000000000010.snap.db")
		c.make(sent)
		require.NoError(t, os.Rename(sent, received))
		if err := g.receive(16); c.want != "" {
			require.Equal(t, c.want, fleet.ReasonOf(err), name)
			require.NoFileExists(t, received, name)
		} else {
			require.NoError(t, err, name)
			_, err = prove(received, required, "")
			require.NoError(t, err, name)
		}
	}
}
