// Package word carries the operators' word that a rack or zone is down to every machine, and has both ends of that.
//
// An operator does not call each machine, since the calls and their answers would fill its link just when the recoveries
// need it. It signs one word for each rack and gives that to one of the rack's machines, the relay, which passes it on
// to the others. Every operator does so, and the relay passes on the first of their words that say the same. If it is
// slow, they turn to a second relay. Every route is rehearsed with an empty word, which keeps its connections open and shows whom it reaches.
//
// A relay can delay a word or drop it, and can do nothing else with it:
//
//   - It can't make or change one, since each machine checks the operator's signature, and that the operator is still certified.
//   - It can't give one to another rack, since a word names the machines that it is for.
//   - It can't use one again. A machine acts on a word once, and only within Life by the signer's own clock, which it knows
//     from the answers to its reports. So no two machines' clocks need agree.
//   - It gains nothing by changing their order. A word says only that places were down when it was signed, and none takes
//     another back, so they mean the same in any order. Whatever is added to a word must keep that true.
package word

import (
	"encoding/json"
	"slices"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Life is how long after its signing a word counts.
const Life = detect.DownLife

const purpose = "word of what is down"

var (
	// relay gives a word to a relay, which in a rehearsal returns the machines that it could not reach. pass gives it to each of the others.
	relay = rpc.New[pki.Statement, []fleet.MachineID]("agent/word/relay", pki.Operator)
	pass  = rpc.New[pki.Statement, rpc.None]("agent/word", pki.Agent)
)

// Tidings are what an operator has to say of places. Those with no news are a rehearsal.
type Tidings struct {
	// News has the paths of the places that have just fallen, and Down those of all that are down. Both are in order.
	News []string `json:"news,omitzero"`
	Down []string `json:"down,omitzero"`
	// Early is set if there is no verdict on them yet.
	Early bool `json:"early,omitzero"`
}

// For returns what a member with those neighbours is to be told. One that the news does not concern knows enough already.
func (t Tidings) For(n detect.Neighbours) (down message.Down, concerned bool) {
	if n.In(t.News).Equal(message.Down{}) {
		return down, false
	}
	down = n.In(t.Down)
	down.Early = t.Early
	return down, true
}

// says reports whether other tidings add nothing to these, as when another operator has found only some racks of a zone so far.
func (t Tidings) says(other Tidings) bool {
	within := func(some, all []string) bool {
		return !slices.ContainsFunc(some, func(path string) bool {
			return !slices.ContainsFunc(all, func(wider string) bool { return fleet.PathWithin(path, wider) })
		})
	}
	return t.Early == other.Early && within(other.News, t.News) && within(other.Down, t.Down)
}

// Moment is a reading of an operator's steady clock, in nanoseconds. Run tells one start of the operator from another.
type Moment struct {
	Run   int64 `json:"run"`
	Stamp int64 `json:"stamp"`
}

// Recipient is a machine, and the address of its agent.
type Recipient struct {
	Machine fleet.MachineID `json:"m"`
	Agent   string          `json:"a"`
}

func machinesOf(all []Recipient) (machines []fleet.MachineID) {
	for _, r := range all {
		machines = append(machines, r.Machine)
	}
	return machines
}

// word is the text that an operator signs. No two of one operator's words for a machine have the same Moment.
type word struct {
	Tidings
	Moment
	To []Recipient `json:"to"`
}

func (w word) sign(creds *pki.Credentials) (pki.Statement, error) {
	text, err := json.Marshal(w)
	if err != nil {
		return pki.Statement{}, err
	}
	return creds.Sign(purpose, text)
}

// open checks a word's signature, and returns it with its signer.
func open(creds *pki.Credentials, s pki.Statement) (w word, _ fleet.OperatorID, _ error) {
	signer, err := creds.Verify(purpose, pki.Operator, s)
	if err == nil {
		err = json.Unmarshal(s.Text, &w)
	}
	return w, fleet.OperatorID(signer.Name), err
}
