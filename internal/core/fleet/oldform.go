package fleet

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// This file is the only one that knows how earlier releases stored a record. All other code works with today's fields.
//
// Release 0.1 refuses a value in the ledger, or a request, that has a field which it does not know. So until the fleet's
// version is raised, values are written in the old form, by Form. They are read in any form, by Convert.

// Form returns a value as a fleet of this version stores it. A field that 0.1 lacks is either left out, or moved to
// where 0.1 kept the same fact. The result is only for encoding, and the value itself is not changed.
func (v Version) Form(value any) any {
	if v >= Version02 {
		return value
	}
	switch value := value.(type) {
	case Cluster:
		return value.oldForm()
	case Certificate:
		return value.oldForm()
	}
	return value
}

// owedIn01 is what release 0.1 keeps in Baseless in place of LastWritesOwed.
const owedIn01 Generation = math.MaxUint32

func (c Cluster) oldForm() Cluster {
	c.StartUnknown, c.Outages = false, slices.Clone(c.Outages)
	for i := range c.Outages {
		c.Outages[i].StartUnknown = false
	}
	c.Spec.Limits, c.Spec.ClientCA = Limits{}, "" // neither is accepted until the version is raised
	c.Spec.Pool = ""                              // nor is a pool
	c.Spec.Tuning.Retry = false                   // nor the gateway that ends TLS
	c.Will = nil                                  // none is made until the version is raised
	c.Contested = nil                             // nor contested
	c.StandbyCluster = StandbyCluster{}           // nor does a standby cluster follow it
	c.Partial = nil                               // no such deletion is accepted until the version is raised
	if c.Provisional != nil {
		c.Provisional = &Provisional{Before: c.Provisional.Before, Sources: slices.Clone(c.Provisional.Sources)}
		for i, t := range c.Provisional.Sources {
			c.Provisional.Sources[i] = t.OldForm()
		}
	}
	if c.LastWritesOwed {
		c.LastWritesOwed, c.Baseless = false, owedIn01
	}
	return c
}

func witnessesInOldForm(witnesses []Witness) []Witness {
	witnesses = slices.Clone(witnesses)
	for i, w := range witnesses {
		if w.Testimony != nil {
			witnesses[i].Testimony = new(w.Testimony.OldForm())
		}
	}
	return witnesses
}

// OldForm leaves out what no verdict may rest on until the version is raised.
func (t Testimony) OldForm() Testimony {
	t.LogOnly, t.Certificate = nil, nil
	return t
}

func (c Certificate) oldForm() Certificate {
	c.Case.Base, c.Case.Mirrors = "", slices.Clone(c.Case.Mirrors) // only wills set these
	for i, m := range c.Case.Mirrors {
		if m.Testimony != nil {
			c.Case.Mirrors[i].Testimony = new(*m.Testimony)
			c.Case.Mirrors[i].Testimony.Unused, c.Case.Mirrors[i].Testimony.Certificate = false, nil
		}
	}
	c.Case.Witnesses, c.Case.Older, c.Case.Kept = witnessesInOldForm(c.Case.Witnesses), witnessesInOldForm(c.Case.Older), witnessesInOldForm(c.Case.Kept)
	c.StartUnknown = false
	c.Rules = min(c.Rules, rulesOf01)
	return c
}

// rulesOf01 is evidence.Rules in release 0.1. Later rules give the same verdicts on the cases that a fleet of that version can have.
const rulesOf01 = 10

// Convert moves what an earlier release stored into today's fields. It is for a record that has just been decoded.
func (c *Cluster) Convert() {
	if c.Baseless == owedIn01 {
		c.LastWritesOwed, c.Baseless = true, 0
	}
	if c.Unconverted != 0 { // before 0.1, LeapPast was once kept in History's place, with the difference beside it
		c.History, c.LeapPast, c.Unconverted = c.History-c.Unconverted, c.History, 0
	}
}

// String gives the ID as every release stores it, EPOCH:NAME+REBUILDS, where a number that is zero is left out. It keeps
// that form at every version, since the holders of a floor compare it with IDs that they were given years before.
func (id StartID) String() string {
	text := id.Name
	if id.Epoch != 0 {
		text = fmt.Sprintf("%d:%s", id.Epoch, text)
	}
	if id.Rebuilds != 0 {
		text = fmt.Sprintf("%s+%d", text, id.Rebuilds)
	}
	return text
}

// MarshalText writes that form.
func (id StartID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads any text, and String gives the same back. So a number that is zero or out of range stays in the name.
func (id *StartID) UnmarshalText(text []byte) error {
	*id = StartID{Name: string(text)}
	if digits, rest, found := strings.Cut(id.Name, ":"); found {
		if n, err := strconv.ParseUint(digits, 10, 32); err == nil && digits[0] != '0' {
			id.Epoch, id.Name = Epoch(n), rest
		}
	}
	if rest, digits, _ := strings.Cut(id.Name, "+"); ParseRebuilds(digits) != 0 && digits[0] != '0' {
		id.Rebuilds, id.Name = ParseRebuilds(digits), rest
	}
	return nil
}

// plainCopy is a RecordCopy without its methods.
type plainCopy RecordCopy

// MarshalJSON writes the record in the form of the fleet's version, wherever the copy goes.
func (c RecordCopy) MarshalJSON() ([]byte, error) {
	if c.FleetVersion < Version02 {
		c.Record = c.Record.oldForm()
	}
	return json.Marshal(plainCopy(c))
}

// UnmarshalJSON reads the record in any form.
func (c *RecordCopy) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*plainCopy)(c))
	c.Record.Convert()
	return err
}
