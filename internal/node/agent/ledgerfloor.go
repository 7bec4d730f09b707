package agent

import (
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/node/holder"
)

// openHolder returns what this machine holds of the ledger (rules 17 and 19). It takes over the floor that release 9e8158b kept.
func openHolder(dir string, of fleet.ID, machine fleet.MachineID) (*holder.Holder, error) {
	var earlier stateFile[fleet.LedgerFloor]
	if err := earlier.load(filepath.Join(dir, "ledger.json"), machine); err != nil {
		return nil, err
	}
	earlier.getOver()
	h, err := holder.Open(filepath.Join(dir, "ledger.held"), of, string(machine))
	if err != nil || earlier.value.Fleet != of {
		return h, err
	}
	if h.Inherit(earlier.value) == nil {
		_ = os.Remove(earlier.path) // the next start tries again
	}
	return h, nil
}
