package bubble

import (
	"context"
	"net"
	"sync"
	"time"

	"requorum/internal/wire/kernel"
)

// networks has the network of each running bubble, by the bubble's ID.
var networks sync.Map

// booted is when the machine of every bubble booted.
var booted = time.Now().Add(-time.Hour)

func init() { kernel.Replace(byCaller{}) }

// byCaller is the simulated kernel for callers in a bubble and the real one for all others, so that tests of both
// kinds can run side by side.
type byCaller struct{ real kernel.Linux }

func (k byCaller) Listen(ctx context.Context, options *net.ListenConfig, address string) (net.Listener, error) {
	if !Inside() {
		return k.real.Listen(ctx, options, address)
	}
	return currentNetwork().listen(address)
}

func (k byCaller) Dial(ctx context.Context, options *net.Dialer, address string) (net.Conn, error) {
	if !Inside() {
		return k.real.Dial(ctx, options, address)
	}
	return currentNetwork().dial(ctx, address)
}

func (k byCaller) Uptime() time.Duration {
	if !Inside() {
		return k.real.Uptime()
	}
	return time.Since(booted)
}

func currentNetwork() *network {
	n, ok := networks.Load(currentID())
	if !ok {
		panic("only a bubble that bubble.Run began has a network")
	}
	return n.(*network)
}
