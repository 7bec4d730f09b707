package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Release is this program's number and, if the go command has stamped that, the commit that it was built from: 0.2+1a2b3c4d.
var Release = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.8s", fleet.NewestVersion, setting.Value)
			}
		}
	}
	return fleet.NewestVersion.String()
})

// CommandTooOld refuses an order that only a command from before release 0.1 gives. Such a command could lose a
// deleted cluster's last writes, or restore less than the latest.
func CommandTooOld() error {
	return fleet.Refuse(fleet.Mismatch, "this requorum command is from before release 0.1, which the fleet no longer works with: install the program of release %s, and run it again", fleet.NewestVersion)
}

// RefuseOldCommands answers the call with which such a command begins a restore.
func RefuseOldCommands(mux *http.ServeMux) {
	rpc.New[json.RawMessage, rpc.None]("admin/eras", pki.Admin, pki.Viewer).Handle(mux, func(context.Context, json.RawMessage) (rpc.None, error) {
		return rpc.None{}, CommandTooOld()
	})
}
