package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/platform/orchestrator"
)

// formerPlacement keeps the address that a volume had on a machine, until another needs it.
func (h *host) formerPlacement(n *node, v fleet.VolumeID) string {
	return h.Dir.Path("disks", "addresses", n.Name, string(v)+".json")
}

func (h *host) unplace(n *node, v fleet.VolumeID) error {
	placement := h.Dir.Machine(n.machine.ID).Placement(v)
	if !exists(placement) {
		return nil
	}
	return os.Rename(placement, h.formerPlacement(n, v))
}

func (h *host) place(_ context.Context, m wire.Move) (address fleet.Address, err error) {
	dir := h.Dir.Machine(m.Machine)
	err = h.onMachine(m.Machine, wire.Condition.Silent, func(n *node) error {
		if !exists(dir.Volume(m.Volume)) {
			return missing(m.Volume)
		}
		if address, err = h.addressFor(n, m.Volume); err != nil {
			return err
		}
		text, err := json.Marshal(orchestrator.Placement{Address: address, Stable: m.Stable})
		if err != nil {
			return err
		}
		draft := h.at(arriving, m.Volume) + ".json"
		if err := errors.Join(os.WriteFile(draft, text, 0o644), h.sync(draft)); err != nil {
			return err
		}
		return os.Rename(draft, dir.Placement(m.Volume))
	})
	if err != nil {
		return address, err
	}
	return address, h.sync(filepath.Dir(dir.Placement(m.Volume)))
}

// A claim is a volume's present or former address on a machine.
type claim struct {
	volume  fleet.VolumeID
	address fleet.Address
	made    time.Time
}

// addressFor prefers the address that the volume had here, then one never used, then the oldest
// whose member has ended. So addresses do pass from one tenant to another, as real ones do.
func (h *host) addressFor(n *node, v fleet.VolumeID) (fleet.Address, error) {
	dir := h.Dir.Machine(n.machine.ID)
	placed, former := claimsIn(filepath.Dir(dir.Placement(v))), claimsIn(filepath.Dir(h.formerPlacement(n, v)))
	used := map[fleet.Address]bool{}
	for _, c := range slices.Concat(placed, former) {
		if c.volume == v {
			return c.address, nil
		}
		used[c.address] = true
	}
	for _, slot := range n.machine.Slots() {
		if !used[slot] {
			return slot, nil
		}
	}
	running, err := proc.Scan(h.Dir)
	if err != nil {
		return fleet.Address{}, err
	}
	slices.SortFunc(former, func(a, b claim) int { return a.made.Compare(b.made) })
	for _, c := range former {
		if !exists(dir.Placement(c.volume)) && !runs(running, dir.Volume(c.volume)) {
			return c.address, os.Remove(h.formerPlacement(n, c.volume))
		}
	}
	return fleet.Address{}, fmt.Errorf("%s has no free ports", n.Name)
}

// claimsIn passes over what it can't read: people damage these directories on purpose.
func claimsIn(dir string) []claim {
	var claims []claim
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		c := claim{volume: fleet.VolumeID(strings.TrimSuffix(entry.Name(), ".json"))}
		text, _ := os.ReadFile(filepath.Join(dir, entry.Name()))
		if info, err := entry.Info(); errors.Join(err, json.Unmarshal(text, &c.address)) == nil {
			c.made = info.ModTime()
			claims = append(claims, c)
		}
	}
	return claims
}
