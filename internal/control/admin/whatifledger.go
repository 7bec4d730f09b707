package admin

import (
	"slices"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/api"
)

// foreseeLedger fills in what becomes of the ledger, given the forecast's lost operators. It reports whether that still makes decisions.
func foreseeLedger(f *api.Forecast, layout ledger.Layout, alive map[fleet.MachineID]bool, storeLost bool) bool {
	voters := 0
	for _, id := range layout.Voters {
		voters += oneIf(!slices.Contains(f.OperatorsLost, id))
	}
	outlook := layout.Foresee(func(h place.Holder) bool {
		return alive[h.Machine] || h.Store && !storeLost || h.Operator != "" && !slices.Contains(f.OperatorsLost, h.Operator)
	}, voters == len(layout.Voters) || voters >= fleet.Majority(len(layout.Voters)))
	f.LedgerLost, f.LedgerTakenOver, f.LedgerLacks = !outlook.Answers, outlook.TakesOver, outlook.Lacks
	f.LedgerFragile = outlook.Fragile
	return outlook.Answers && len(outlook.Lacks) == 0
}
