package healing

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/node/volume"
)

// Under load, a stored value is altered in running members. No read may ever give it, and no sound
// copy may be lost for the sake of a damaged one. The drill reads every value back in the end.
func TestDamagedCopies(t *testing.T) {
	run(t, `
fleet: {rebalance: false, clusters: [{name: follower}, {name: leader}, {name: alike}, {name: alike-read}]}
groups:
  - {name: follower, data: 1MB}
  - {name: leader, data: 1MB}
  - {name: alike, data: 1MB, outcome: either}
  - {name: alike-read, data: 1MB, outcome: either}
`, cases{
		"follower":   func(p patient) { p.whole(); p.damagedAlone(p.follower()) },
		"leader":     func(p patient) { p.whole(); p.damagedAlone(p.leader()) },
		"alike":      func(p patient) { p.damagedAlike(false) },
		"alike-read": func(p patient) { p.damagedAlike(true) },
	}.step(t))
}

// damagedAlone expects the member to be replaced with no person, and no other to be.
func (p patient) damagedAlone(m drill.Member) {
	serial, began := p.record().Serial, time.Now()
	stored, client := p.alter(m), p.dial(m.ClientURL)
	p.until("it is found out", func() bool {
		p.readsRight(client, stored)
		on := new(p.record()).Member(m.Volume)
		return on == nil || on.Evict != nil
	})
	p.measure("found", began)
	after := p.replaced(m.Volume, began)
	require.Equal(p, serial+1, after.Serial, "only it is replaced")
	require.Empty(p, after.Dispute)
}

// damagedAlike alters the leader and a follower in the same way, so that they agree and are a majority,
// and has the only sound member removed. If read is not set, no client comes upon the value first.
func (p patient) damagedAlike(read bool) {
	p.whole()
	sound := p.follower()
	damaged := slices.DeleteFunc(p.members(drill.All), func(m drill.Member) bool { return m.Volume == sound.Volume })
	stored, stable := p.alter(damaged...), p.dial("")
	isDamaged := func(v fleet.VolumeID) bool {
		return slices.ContainsFunc(damaged, func(m drill.Member) bool { return m.Volume == v })
	}
	p.replace(sound.Volume)
	var look message.Assessment
	p.until("the damaged copies are replaced, or the cluster is blocked", func() bool {
		if read {
			p.readsRight(stable, stored)
		}
		var err error
		if look, err = p.d.Admin.Assess(p.ctx, p.name); err != nil {
			return false
		}
		r := look.Record
		left := slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return isDamaged(m.Volume) })
		require.True(p, !left || r.Member(sound.Volume) != nil || r.HasRetired(sound.Volume), "the sound volume went before its successors had proved themselves")
		return !left && r.Settled() || r.Blocked != nil && look.Block != nil
	})
	require.Empty(p, look.Record.Dispute, "damage is no dispute")
	if look.Block == nil {
		p.until("the value is read", func() bool { return p.readsRight(stable, stored) })
		return
	}
	p.Logf("%s is blocked: %s", p.name, look.Block.Why)
	require.True(p, look.Block.Source != "" && !isDamaged(look.Block.Source), "an override would keep %q", look.Block.Source)
	require.Zero(p, look.Block.LostRevisions)
}

// storedValue is a key, and the value that was written to it.
type storedValue struct{ key, value []byte }

// alter changes one byte of a preloaded value in the database files of running members.
func (p patient) alter(members ...drill.Member) (stored storedValue) {
	client := p.dial("")
	p.until("a value is read", func() bool {
		reply, err := p.do(client, clientv3.OpGet("", clientv3.WithFirstCreate()...))
		if err == nil {
			stored = storedValue{reply.Get().Kvs[0].Key, reply.Get().Kvs[0].Value}
		}
		return err == nil
	})
	require.Contains(p, string(stored.key), "preload/")
	require.NoError(p, p.d.Harm(p.ctx, members, func() error {
		for _, m := range members {
			path := filepath.Join(volume.DataDir(m.Dir), "member", "snap", "db")
			var database []byte
			p.until("the value is in the database file", func() bool {
				database, _ = os.ReadFile(path)
				return bytes.Contains(database, stored.value)
			})
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(p, err)
			for from := 0; ; {
				at := bytes.Index(database[from:], stored.value)
				if at < 0 {
					break
				}
				from += at + len(stored.value)
				_, err = file.WriteAt([]byte{^database[from-1]}, int64(from-1))
				require.NoError(p, err)
			}
			require.NoError(p, file.Close())
		}
		return nil
	}))
	return stored
}

// readsRight reports whether a read was answered. An answer must be the value that was written.
func (p patient) readsRight(client *clientv3.Client, stored storedValue) bool {
	reply, err := p.do(client, clientv3.OpGet(string(stored.key)))
	if err == nil {
		require.Equal(p, stored.value, reply.Get().Kvs[0].Value)
	}
	return err == nil
}
