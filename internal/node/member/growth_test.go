package member

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/durable"
)

// smallDisk is a file beside a data directory. It has the size of a disk that holds only the database.
const smallDisk = "small-disk"

func init() {
	diskOf = func(dir string) room.Disk {
		text, _ := os.ReadFile(filepath.Join(dir, "..", smallDisk))
		size, unset := strconv.ParseInt(string(text), 10, 64)
		db, err := os.Stat(datadir.ToBackendFileName(dir))
		if unset != nil || err != nil {
			return durable.DiskOf(dir)
		}
		return room.Disk{Size: size, Free: size - db.Size()}
	}
}

func TestADatabaseThatOutgrowsItsShareOfTheDiskIsStoppedWithNoOperator(t *testing.T) {
	t.Parallel()
	const size = 120 << 20
	p := newCluster(t).form(1)[0]
	require.NoError(t, os.WriteFile(filepath.Join(p.dataDir(), "..", smallDisk), fmt.Append(nil, size), 0o600))
	p.kill()
	serve(time.Hour, p.run())
	client, ctx, value := p.client(), p.c.bulkContext(), strings.Repeat("v", 1<<20)
	var err error
	written := 0
	for ; err == nil && written < size>>20; written++ {
		_, err = client.Put(ctx, fmt.Sprint("k", written), value)
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.Greater(t, written, size>>20/3)
	_, err = client.Defragment(ctx, p.Address.ClientURL())
	require.ErrorContains(t, err, "too little room")

	p.kill()
	serve(time.Hour, p.run())
	p.await(func(s message.MemberState) bool { return s.NoSpace && s.OutOfDisk })

	client = p.client()
	deleted, err := client.Delete(ctx, "k", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = client.Compact(ctx, deleted.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	p.c.put(client, "k", "it goes on by itself")
}
