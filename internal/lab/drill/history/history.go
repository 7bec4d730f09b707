// Package history is the record of what one cluster's clients sent and got back, and the checks
// that judge it afterwards. It is pure: no I/O, and no knowledge of how the cluster is run.
package history

import (
	"fmt"
	"time"

	"requorum/internal/core/fleet"
)

// Token identifies one write. Every value carries its own, so a read names the write that it saw.
type Token uint64

// Garbled is the token of a value whose bytes are not those of any write.
const Garbled = ^Token(0)

// Kind is a kind of request.
type Kind string

// The kinds of request.
const (
	Probe      Kind = "probe" // a put of a new key
	Put        Kind = "put"
	Swap       Kind = "swap" // put if the key's revision is Expect, and otherwise read it
	Get        Kind = "get"
	SerialRead Kind = "serializable"
)

// Writes reports whether a request of this kind can change a key.
func (k Kind) Writes() bool { return k != Get && k != SerialRead }

// Cell is a key's content. The zero cell is an absent key.
type Cell struct {
	Token    Token          `json:"token,omitempty"`
	Revision fleet.Revision `json:"revision,omitempty"`
}

// Era says which incarnation of the cluster sent a reply.
type Era struct {
	Cluster fleet.EtcdClusterID `json:"cluster,omitempty"`
	Term    fleet.Term          `json:"term,omitempty"`
}

// Op is a request and its reply. Times count from the start of the traffic.
type Op struct {
	Kind Kind   `json:"kind"`
	Key  string `json:"key"`
	// Extra is set on a probe that only times an outage. It is not counted among the failed requests.
	Extra bool `json:"extra,omitempty"`
	// Pinned is set if it went to a member's own address.
	Pinned bool           `json:"pinned,omitempty"`
	Token  Token          `json:"token,omitempty"`
	Expect fleet.Revision `json:"expect,omitempty"`
	// Due is when it should have been sent.
	Due   time.Duration `json:"due"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Answered is false after any error or time-out. Such a write may still take effect.
	Answered bool   `json:"answered,omitempty"`
	Error    string `json:"error,omitempty"`
	Wrote    bool   `json:"wrote,omitempty"`
	// Saw is what a read, or a swap that did not write, found.
	Saw      Cell           `json:"saw,omitzero"`
	Revision fleet.Revision `json:"revision,omitempty"`
	Era      Era            `json:"era,omitzero"`
}

func (o Op) String() string {
	return fmt.Sprintf("%s of %s (%.3f to %.3f s, revision %d, generation %d)",
		o.Kind, o.Key, o.Start.Seconds(), o.End.Seconds(), o.Revision, o.Era.Term.Generation())
}

// Event is one write as a watch delivered it.
type Event struct {
	Key string `json:"key"`
	Cell
	Era Era `json:"era,omitzero"`
}

// Watch is one unbroken watch: it must deliver every write from a revision on, until it ends.
type Watch struct {
	From   fleet.Revision `json:"from"`
	Events []Event        `json:"events"`
	// Compacted is set if it ended by being told to list again.
	Compacted bool `json:"compacted,omitempty"`
}

// Final is what the cluster held once the traffic had stopped.
type Final struct {
	// Base is the oldest state that could still be read, at BaseRevision. Log is every write since.
	BaseRevision fleet.Revision  `json:"baseRevision"`
	Base         map[string]Cell `json:"base"`
	Log          []Event         `json:"log"`
	Keys         map[string]Cell `json:"keys"`
	// BadPreload counts the preloaded keys that are missing, changed or unknown.
	BadPreload int `json:"badPreload,omitempty"`
}

// Override is leave to lose the writes of Generation, and earlier ones, past Guaranteed.
type Override struct {
	Generation fleet.Generation `json:"generation"`
	Guaranteed fleet.Revision   `json:"guaranteed"`
}

// Window is a stretch of the run.
type Window struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// History is everything recorded about one cluster.
type History struct {
	Ops     []Op    `json:"ops"`
	Watches []Watch `json:"watches"`
	// Final is nil if the cluster did not answer at the end.
	Final *Final `json:"final,omitempty"`
	// Overrides are in the order given.
	Overrides []Override `json:"overrides,omitempty"`
	// Silent has the windows in which the cluster must answer nothing.
	Silent []Window `json:"silent,omitempty"`
	// Compacts is set if the cluster is meant to compact its history by itself.
	Compacts bool `json:"compacts,omitempty"`
}

// timeline numbers the stretches between overrides. Inside one, no write may be lost.
func (h *History) timeline(e Era) int {
	n := 0
	for _, o := range h.Overrides {
		if e.Term.Generation() > o.Generation {
			n++
		}
	}
	return n
}
