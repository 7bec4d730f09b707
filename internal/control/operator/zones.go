package operator

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

// zonesEvery is how often the operator looks whether one of them has been replaced in another zone.
const zonesEvery = time.Second

// zones says where the operators are now. The result must not be changed.
func (o *Operator) zones() fleet.OperatorZones {
	if moved := o.moved.Load(); moved != nil {
		return *moved
	}
	return o.Zones
}

func (o *Operator) readZones() {
	o.moved.Store(new(rpc.MovesOf(o.Credentials.Dir).Zones(o.Peers, o.Zones)))
}

func (o *Operator) followZones(ctx context.Context) { every(ctx, zonesEvery, o.readZones) }
