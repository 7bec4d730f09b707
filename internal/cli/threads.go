package cli

import (
	"context"
	"runtime"

	"requorum/internal/node/threads"
	"requorum/internal/platform/hosts"
)

// slowMonitor starts the program again with a slow monitor thread, if the arguments run an operator, an agent or a gateway.
func slowMonitor(args []string) {
	var part hosts.Part
	if len(args) < 2 {
		return
	} else if args[0] == "serve" {
		part, _ = hosts.Site(args[1]).Read() // the command says what is wrong
	}
	switch {
	case args[0] == "gateway": // on a real platform, its minder starts it so
		threads.Restart(threads.SeldomBlocks)
	case args[0] == "operator", part.Operator != nil:
		threads.Restart(threads.SometimesBlocks)
	case args[0] == "agent", part.Machine != nil: // each volume that hangs takes a turn at its core
		threads.Restart(threads.OftenBlocks)
	}
}

// fitCores gives an operator or a gateway as many of its cores as its load needs.
// Each works for many clusters at once, so it goes ahead of the members on its host.
func fitCores(ctx context.Context) {
	threads.GoFirst()
	go threads.Cores{Most: runtime.GOMAXPROCS(0), Busy: 0.4}.Fit(ctx)
}
