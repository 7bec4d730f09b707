package admin

import (
	"context"
	"errors"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// The subjects of orders. Of two on one subject, the later stands, whichever arrives last.
const (
	aboutPause fleet.Subject = "pause"
	// aboutSpec is what a fleet file says, of a cluster or of the fleet.
	aboutSpec fleet.Subject = "spec"
	// aboutSource is what a cluster is rebuilt from: an override, a choice of a copy or a restore.
	aboutSource fleet.Subject = "source"
)

func aboutDrainOf(m fleet.MachineID) fleet.Subject { return "drain/" + fleet.Subject(m) }

// order returns the call's identity. A caller of the HTTP API may have drawn no ticket, and then gets one now.
func (s *Server) order(ctx context.Context, about ...fleet.Subject) (o fleet.Order, err error) {
	o = (fleet.Order{Ticket: rpc.TicketOf(ctx), About: about, Event: eventOf(ctx)})
	if o.Ticket == 0 {
		o.Ticket, err = s.Store.Ticket(ctx)
	}
	return o, err
}

// describedOrder fails for an order that would leave no event, so that the first test of a new one shows it.
func (s *Server) describedOrder(ctx context.Context, about []fleet.Subject) (fleet.Order, error) {
	if eventOf(ctx).What == "" {
		return fleet.Order{}, errors.New("the order does not say what it is doing")
	}
	return s.order(ctx, about...)
}

// update changes a record by compare-and-swap, unless this order or a later one has already decided its
// subjects. It calls change again after each lost race. change says whether there was anything to do.
func (s *Server) update(ctx context.Context, name fleet.ClusterName, change func(*fleet.Cluster) (bool, error), about ...fleet.Subject) error {
	_, err := s.updated(ctx, name, change, about...)
	return err
}

// updated is update that returns the record.
func (s *Server) updated(ctx context.Context, name fleet.ClusterName, change func(*fleet.Cluster) (bool, error), about ...fleet.Subject) (none fleet.Cluster, _ error) {
	if err := api.CheckName(name); err != nil {
		return none, err
	}
	o, err := s.describedOrder(ctx, about)
	if err != nil {
		return none, err
	}
	return s.Store.Carry(ctx, o, name, func(c *fleet.Cluster) (bool, error) {
		if c.UID == "" {
			return false, fleet.Refuse(fleet.NotFound, "there is no cluster named %q", name)
		}
		return change(c)
	})
}

func (s *Server) updateSettings(ctx context.Context, change func(*fleet.Settings) (bool, error), about ...fleet.Subject) (fleet.Settings, error) {
	o, err := s.describedOrder(ctx, about)
	if err != nil {
		return fleet.Settings{}, err
	}
	return s.Store.CarryOnSettings(ctx, o, change)
}
