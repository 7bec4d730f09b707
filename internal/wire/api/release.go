package api

import (
	"runtime/debug"
	"sync"
)

// Release is this program's version.
var Release = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "unknown"
})
