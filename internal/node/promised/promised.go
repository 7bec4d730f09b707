// Package promised keeps a member's last promise in a file off its volume, so that a volume which silently undoes
// its last writes is found out at once, and not only when a floor covers them (rule 7).
package promised

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// A note fills one sector, so that each write replaces all of it.
const version, noteBytes = 2, 512

// envelope leaves out the generation: a member that is carried keeps its log, and its terms only rise.
func envelope(id fleet.Identity) durable.Envelope {
	return durable.Envelope{Version: version, Owner: fmt.Sprintf("%s/%s/%d", id.UID, id.Volume, uint64(id.Member))}
}

// encoder's results last until its next call.
func encoder(id fleet.Identity) func(fleet.Promise) []byte {
	wrap, note, spaces := envelope(id).Wrapper(), make([]byte, 0, noteBytes), strings.Repeat(" ", noteBytes)
	return func(p fleet.Promise) []byte {
		value, _ := json.Marshal(p) // numbers always encode
		text := wrap(note, value)
		return append(text, spaces[min(len(text), noteBytes):]...)
	}
}

// Note is a running member's file. One with no path notes nothing.
type Note struct {
	Path string
	Of   fleet.Identity

	file    *os.File
	encode  func(fleet.Promise) []byte
	last    fleet.Promise
	failing bool
}

// Raise must be called after the volume has synced the promise, and before anyone hears of it. It does not sync:
// that would double the time of a save, and a machine that loses power has its volumes read elsewhere.
// A failure leaves an earlier promise, which is still true, so the member goes on with its floor alone.
func (n *Note) Raise(p fleet.Promise) {
	if n.Path == "" || n.last.Keeps(p) {
		return
	}
	if n.encode == nil {
		n.encode = encoder(n.Of)
	}
	var err error
	if n.file == nil {
		n.file, err = os.OpenFile(n.Path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		_, err = n.file.WriteAt(n.encode(p), 0)
	}
	if err != nil && !n.failing {
		slog.Warn("can't note the member's last promise on its machine", "error", err)
	}
	n.last, n.failing = p, err != nil
}

// Become makes the next promise that of a new member in the same process.
func (n *Note) Become(id fleet.Identity) { n.Of, n.last, n.encode = id, fleet.Promise{}, nil }

// Read returns the member's highest promise in any of the files. One that is missing, damaged or another member's shows none.
func Read(id fleet.Identity, paths ...string) (highest fleet.Promise) {
	for _, path := range paths {
		var p fleet.Promise
		if text, err := os.ReadFile(path); err == nil && envelope(id).Open(text, &p) == nil && p.Keeps(highest) {
			highest = p
		}
	}
	return highest
}

// Write durably replaces a file that no member has open.
func Write(path string, id fleet.Identity, p fleet.Promise) error {
	return durable.WriteFile(path, encoder(id)(p), 0o600)
}
