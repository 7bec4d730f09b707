package agent

import (
	"os"
	"path/filepath"

	"requorum/internal/node/etcddir"
)

// FullMark is a file in a data directory that makes its volume seem full to the agent.
const FullMark = "full"

func init() {
	freeBytes = func(dir string) int64 {
		if _, err := os.Stat(filepath.Join(dir, FullMark)); err == nil {
			return 0
		}
		return etcddir.FreeBytes(dir)
	}
}

// AfterStep returns the configuration with a function to call between steps.
func (c Config) AfterStep(f func(step string)) Config {
	c.afterStep = f
	return c
}
