package etcddir

import (
	"os"
	"strings"

	"github.com/coreos/go-semver/semver"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

// MakeFollower moves a snapshot to path, as the seed of a cluster that takes only the entries after it in its own log.
func (c *Copy) MakeFollower(path string, of fleet.ClusterUID) error {
	return c.writeSnapshot(path, etcddb.Settlement{Following: &adoption.Copy{Of: of, At: c.Disk.Applied}}, os.Rename)
}

// MakeStandby is MakeFollower for a cluster that is fed from another fleet's archive.
func (c *Copy) MakeStandby(path string, of fleet.ClusterUID) error {
	return c.writeSnapshot(path, etcddb.Settlement{Following: &adoption.Copy{Of: of, Standby: true, At: c.Disk.Applied}}, os.Rename)
}

// V2Write returns the key that an entry of etcd 3.5 may write for a client of the v2 API.
func V2Write(payload []byte) (key string, found bool) {
	keys := v2Keys{}
	keys.apply(parseV2(payload))
	for key := range keys {
		return strings.TrimPrefix(key, v2Root), true
	}
	return "", false
}

// MakeStock moves a snapshot to path, as one that stock etcd of that version can restore.
func (c *Copy) MakeStock(path string, version semver.Version) error {
	return c.writeSnapshot(path, etcddb.Settlement{Stock: true, Disarm: true, For: &version}, os.Rename)
}
