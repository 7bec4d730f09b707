package fleet

import (
	"maps"
	"slices"
)

// Ticket is an order's place among all orders. Its giver draws it once, and every copy of the order carries it.
type Ticket int64

// Subject is what an order decides, such as a cluster's pause. Orders on different subjects don't overtake each other.
type Subject string

// Everything is the subject of a cluster's creation and of its deletion.
const Everything Subject = "*"

// other stands for the subject of an order that has none. Only a creation or a deletion gives way to it.
const other Subject = "other"

// Order is the identity of something that a person asked for.
type Order struct {
	Ticket Ticket
	About  []Subject
	// Event, unless zero, is listed if the order changes anything.
	Event Event
}

// Tickets has the last order that was carried out on each subject of one record.
type Tickets map[Subject]Ticket

// Latest returns the last ticket on any of an order's subjects. Only a later order may change them.
func (t Tickets) Latest(o Order) Ticket {
	latest := t[Everything]
	for _, subject := range o.About {
		latest = max(latest, t[subject])
	}
	return latest
}

// Overtaken reports whether a later order has decided any of this one's subjects.
func (t Tickets) Overtaken(o Order) bool {
	if slices.Contains(o.About, Everything) {
		o.About = slices.Collect(maps.Keys(t))
	}
	return t.Latest(o) > o.Ticket
}

// With returns the tickets once the order is carried out.
func (t Tickets) With(o Order) Tickets {
	next := Tickets{}
	maps.Copy(next, t)
	for _, subject := range o.About {
		next[subject] = o.Ticket
	}
	if len(o.About) == 0 {
		next[other] = max(next[other], o.Ticket)
	}
	return next
}
