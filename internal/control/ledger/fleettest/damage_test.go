package fleettest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAReplicaThatMeetsDamageWhileItRunsGivesNoWrongAnswer(t *testing.T) {
	pass(t, by(t, func(p person) {
		before := p.await(3, votes)[1]
		creds, err := pki.Load(pki.Dir(filepath.Join(p.Fleet.Dir, "access", "admin")))
		require.NoError(t, err)
		client := rpc.NewClient(creds, pki.Operator)
		db, err := os.OpenFile(etcddir.DatabasePath(filepath.Join(p.disk("op1"), "etcd")), os.O_RDWR, 0)
		require.NoError(t, err)
		defer db.Close()

		// The record may be written again, so every copy is altered until the replica has gone.
		field := []byte(`"priority":7`)
		require.Eventually(t, func() bool {
			text, _ := os.ReadFile(db.Name())
			for at := bytes.Index(text, field); at >= 0; at = bytes.Index(text, field) {
				text[at+len(field)-1] ^= 1
				_, _ = db.WriteAt(text[at+len(field)-1:at+len(field)], int64(at+len(field)-1))
			}
			history, err := api.GetHistory.Call(p.ctx, client, before.Address, "lost")
			if err == nil && history.Record.Spec.Priority != 7 {
				t.Errorf("op1 answered with the priority %d", history.Record.Spec.Priority)
			}
			return err != nil
		}, time.Minute, 100*time.Millisecond)

		p.await(3, func(s ledger.Status) bool { return votes(s) && s.Member != before.Member })
		require.Equal(t, 7, p.record("lost").Spec.Priority)
	}))
}
