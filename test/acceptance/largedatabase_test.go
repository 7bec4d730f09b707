//go:build external

package acceptance

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

var largeMB = flag.Int("large-mb", 0, "the size of the database in TestTimesOfALargeDatabase, which is skipped without one")

// It logs how long each command takes, and each long wait of a client.
func TestTimesOfALargeDatabase(t *testing.T) {
	if *largeMB == 0 {
		t.Skip("it is a benchmark, which needs -large-mb")
	}
	program := earlier(t, "etcd", etcd36)
	u := up(t, emptyFleet)
	timed := func(name string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s took %.1f s from %s", name, time.Since(began).Seconds(), began.Format(toTheMillisecond))
	}
	old := u.startOld(program, 3, true, "--quota-backend-bytes", fmt.Sprint(8<<30))
	old.fill(*largeMB << 20)
	filled, err := old.root.Put(t.Context(), "filled", "")
	require.NoError(t, err)

	// Stock etcd applies no write while it reads a watch's backlog, with or without an adoption.
	alone := u.newMover()
	alone.write(old.root, true, writerRest)
	<-old.root.Watch(t.Context(), "filled", clientv3.WithRev(1))
	alone.awaitMore(20)
	alone.stop()
	alone.writers.Wait()
	t.Logf("a watch of all history held the old cluster up for %s", alone.longest.Round(time.Millisecond))

	var m *mover
	old.filledTo = filled.Header.Revision
	timed("adopt start", func() { m = u.follow(old) })
	m.write(u.dialShop("", "--user", "app"), true, writerRest)
	timed("adopt cutover", func() { u.run("adopt", "cutover", "shop") })
	m.awaitMore(1500)
	m.check(u.dialShop("", "--user", "root"))

	saved := filepath.Join(t.TempDir(), "shop.db")
	timed("backup", func() { u.run("backup", "shop") })
	timed("adopt export", func() { u.run("adopt", "export", "shop", saved, "--for", "3.6") })
	timed("a plain copy", func() { must(t, exec.Command("dd", "if="+saved, "of="+saved+".copy", "bs=4M", "conv=fsync")) })
	timed("restore", func() { u.run("restore", "shop", "--latest", "--as", "restored") })
	timed("import", func() { u.run("import", "imported", saved) })
}
