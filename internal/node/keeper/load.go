package keeper

import (
	"encoding/json"
	"errors"
	"os"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/durable"
	"requorum/internal/wire/saves"
)

// load replays the numbered segments. A mirror that can't be read gets a fault.
func (f *files) load(numbers []int) {
	slices.Sort(numbers)
	f.must(func() error {
		f.state, f.segments, f.spans = mirror.State{}, nil, nil
		for i, n := range numbers {
			if err := f.loadSegment(n, i == len(numbers)-1); err != nil {
				return err
			}
		}
		return nil
	})
}

// loadSegment cuts off a torn end, and syncs the rest: a killed keeper may have written and not synced
// it, and the member is about to be told that the mirror has it.
func (f *files) loadSegment(number int, last bool) error {
	path := f.segmentPath(number)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	sound, err := f.replay(number, data)
	switch {
	case err != nil:
		return err
	case !last && (sound < len(data) || sound == 0), f.framed(data[sound:]):
		// Each save is synced before the next is written, so only the very last can be torn.
		return fleet.Refuse(fleet.Damaged, "%s has a bad record at byte %d, and more after it", path, sound)
	case !f.unanswered(data, sound):
		// A sector of zeros may never have been written, or may have been answered and lost. Nothing tells which.
		return fleet.Refuse(fleet.Damaged, "%s has a bad record at byte %d, which may have been answered", path, sound)
	case !last:
		return nil
	case sound == 0:
		return os.Remove(path)
	}
	return errors.Join(os.Truncate(path, int64(sound)), durable.Sync(path, f.dir))
}

// replay applies a segment's frames, and returns how many of its bytes they take.
func (f *files) replay(number int, data []byte) (sound int, _ error) {
	frame, ok := f.salt.Cut(data)
	if !ok {
		return 0, nil
	}
	if err := f.enter(number, frame); err != nil {
		return 0, err
	}
	for sound = len(frame); ; sound += len(frame) {
		frame, ok = f.salt.Cut(data[sound:])
		if !ok {
			return sound, nil
		}
		save, err := frame.Save()
		if err != nil {
			return 0, fleet.Refuse(fleet.Damaged, "%s has no save at byte %d", f.segmentPath(number), sound)
		}
		f.note(save, len(frame))
	}
}

// enter begins a segment at its heading, which must follow from the segment before.
func (f *files) enter(number int, frame saves.Frame) error {
	var h heading
	err, first := json.Unmarshal(frame.Payload(), &h), len(f.segments) == 0
	switch {
	case h.Version > formatVersion:
		return fleet.Refuse(fleet.Unchecked, "%s has format %d, and this program reads up to %d: upgrade it", f.segmentPath(number), h.Version, formatVersion)
	case err != nil || h.Version != formatVersion || h.ID != f.ref.ID:
		return fleet.Refuse(fleet.Damaged, "%s does not begin as a mirror's segment does", f.segmentPath(number))
	case first:
		f.ref, f.state, f.standby = h.Ref, h.State, h.Standby
		f.state.Log, f.state.Earlier = fleet.LogAt(h.State.Log.Last), nil // those entries were in deleted segments
	case h.Ref != f.ref || number != f.segments[len(f.segments)-1].number+1 || h.State.Hard != f.state.Hard || h.State.Log.Last != f.state.Log.Last:
		return fleet.Refuse(fleet.Damaged, "%s does not follow from the segment before it", f.segmentPath(number))
	}
	f.segments = append(f.segments, segment{number, int64(len(frame))})
	return nil
}

// framed reports whether a whole frame begins anywhere in data.
func (f *files) framed(data []byte) bool {
	for i := range data {
		if _, ok := f.salt.Cut(data[i:]); ok {
			return true
		}
	}
	return false
}
