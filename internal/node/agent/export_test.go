package agent

import (
	"os"
	"path/filepath"

	"requorum/internal/node/etcddir"
	"requorum/internal/node/limits"
	"requorum/internal/platform/orchestrator"
)

// FullMark is a file in a data directory that makes its volume seem full to the agent, for as long as the path in it exists.
const FullMark = "full"

// StandInKernel is a directory of a machine's that takes the place of the root, for proc and sys, if it exists.
const StandInKernel = "kernel"

func init() {
	kernelOf = func(machine orchestrator.MachineDir) limits.Kernel {
		dir := filepath.Join(string(machine), StandInKernel)
		if _, err := os.Stat(dir); err != nil {
			return limits.Host
		}
		return limits.Kernel(dir)
	}
	freeBytes = func(dir string) int64 {
		filler, _ := os.ReadFile(filepath.Join(dir, FullMark)) // with no mark it names nothing
		if _, err := os.Stat(string(filler)); err == nil {
			return 0
		}
		return etcddir.FreeBytes(dir)
	}
}
