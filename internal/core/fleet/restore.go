package fleet

import "time"

// Moment is a point in a cluster's history. A request sets one of the two.
type Moment struct {
	Revision Revision  `json:"revision,omitempty"`
	Time     time.Time `json:"time,omitzero"`
}

// Era is an unbroken part of a cluster's history, any revision of which can be restored.
type Era struct {
	From Moment `json:"from"`
	To   Moment `json:"to"`
	// Untimed had writes whose times were not noted. Any other time can be restored.
	Untimed []Interval `json:"untimed,omitempty"`
}

// Interval is the time between two others.
type Interval struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}
