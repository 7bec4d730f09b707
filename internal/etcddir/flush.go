package etcddir

import (
	"path/filepath"

	"requorum/internal/durable"
)

// Flush makes durable whatever a killed etcd wrote and did not sync. Call it before etcd starts again.
// etcd takes all that it reads at boot to be on the disk: it acknowledges entries that it has already
// without a sync, and bbolt reuses the pages that its newest meta page has freed.
func Flush(dataDir string) error {
	m := locate(dataDir)
	names, err := m.segments()
	if err != nil {
		return err
	}
	paths := []string{m.db(), m.snap(), m.wal()}
	if len(names) > 0 { // etcd syncs a segment before it begins the next
		paths = append(paths, filepath.Join(m.wal(), names[len(names)-1].String()))
	}
	return durable.Sync(paths...)
}
