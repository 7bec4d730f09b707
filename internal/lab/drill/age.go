package drill

import (
	"io/fs"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
)

// AgeVolumes writes the data of the scenario's aged groups straight into their volumes under dir, and returns which those
// were. The clusters must be new, and none of a cluster's members may run until all of them have the data.
func (sc *Scenario) AgeVolumes(dir string) (aged []fleet.VolumeID, _ error) {
	groups := map[fleet.ClusterName]Group{}
	for _, spec := range sc.Fleet.Clusters {
		groups[spec.Name] = sc.groupOf(spec.Name)
	}
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		manifest, refusal := volume.Read(path)
		id := manifest.Identity.Volume
		if refusal != nil || id == "" {
			return nil // it is not a volume
		}
		if group := groups[id.Cluster()]; group.Aged {
			aged = append(aged, id)
			writers.Go(func() error {
				return traffic.AgeFile(etcddir.DatabasePath(volume.DataDir(path)), id.Cluster(), group.Data)
			})
		}
		return filepath.SkipDir
	})
	if failed := writers.Wait(); failed != nil {
		return nil, failed
	}
	return aged, err
}
