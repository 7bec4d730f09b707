package ledger

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
)

// Rescued is what a rescue found and did.
type Rescued struct {
	// Operator is where the ledger now runs, as the only voter of Generation.
	Operator   fleet.OperatorID `json:"operator,omitempty"`
	Generation fleet.Generation `json:"generation,omitempty"`
	Source     string           `json:"source,omitempty"`
	Why        string           `json:"why"`
	Disks      []RescuedDisk    `json:"disks"`
}

// RescuedDisk is one of the directories given to a rescue.
type RescuedDisk struct {
	Path     string           `json:"path"`
	Operator fleet.OperatorID `json:"operator,omitempty"`
	Last     fleet.Position   `json:"last,omitzero"`
	// Problem is why it does not count.
	Problem *fleet.Refusal `json:"problem,omitempty"`

	manifest manifest
	disk     *fleet.Disk
	// seal is the manifest's, less what an unfinished try of this rescue added.
	seal seal
}

// Rescue brings back a ledger that has lost its quorum, from the directories of a majority of its
// stopped replicas, with no decision lost. It seals them all, and makes the first the only voter of a
// new generation, which the other operators join by themselves. address, if set, is a new rpc
// host:port for the first one's operator. A refusal changes nothing, and after a kill it can be run again.
func Rescue(dirs []string, address string) (Rescued, error) {
	var r rescue
	defer r.release()
	steps, err := r.prepare(dirs, address)
	for ; err == nil && len(steps) > 0; steps = steps[1:] {
		err = steps[0]()
	}
	for _, d := range r.Disks {
		if failed := directory(d.Path).giveBack(d.Operator != ""); err == nil {
			err = failed
		}
	}
	return r.Rescued, err
}

// rescue is one try. Each weighs the disks afresh, and builds on nothing that an earlier one staged.
type rescue struct {
	Rescued
	locks []*flock.Flock
	// setAside is set if an earlier try has already moved the first directory's data.
	setAside bool
}

func (r *rescue) release() {
	for _, lock := range r.locks {
		_ = lock.Close() // nothing was written to it
	}
}

// prepare reads the directories, and returns the changes to make, in order.
func (r *rescue) prepare(dirs []string, address string) ([]func() error, error) {
	useSmallSegments()
	for _, path := range dirs {
		if err := r.add(path); err != nil {
			return nil, err
		}
	}
	if len(dirs) == 0 || r.Disks[0].Operator == "" {
		return nil, fleet.Refuse(fleet.Invalid, "the first directory must be the ledger directory of the operator that is to run it")
	}
	for _, d := range r.Disks[1:] {
		if d.Operator != "" && !sameFleet(r.Disks[0], d) {
			return nil, fleet.Refuse(fleet.Foreign, "%s (%s at %s) is not of the same fleet as %s: name one fleet's directories only",
				d.Path, d.Operator, d.manifest.Address, r.Disks[0].Path)
		}
	}
	home := r.Disks[0].manifest
	if address != "" {
		moved, err := peersOf(home.Operator, map[fleet.OperatorID]string{home.Operator: address})
		if err != nil {
			return nil, err
		}
		home.Address = moved[home.Operator]
	}

	weight := weigh(r.Disks)
	r.Why = weight.Why
	if weight.Need > 0 {
		return nil, fleet.Refuse(fleet.OutOfReach, "%s; without more disks, the way on is `requorum ledger rebuild`", weight.Why)
	}
	r.Operator, r.Source = home.Operator, string(weight.Source.Volume)
	seen := slices.Max(append(home.triesFor(home), weight.Source.Member.Generation()))
	r.Generation = generationAfter(seen, time.Now(), mostOperators+uint32(home.Member)%(seats-mostOperators))
	return r.steps(home, fleet.Origin{Log: weight.Source.Disk.Log}), nil
}

// add locks and reads a directory.
func (r *rescue) add(path string) error {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return fleet.Refuse(fleet.Invalid, "%s is not a directory", path)
	}
	if i := slices.IndexFunc(r.Disks, func(d RescuedDisk) bool { return sameFile(d.Path, path) }); i >= 0 {
		return fleet.Refuse(fleet.Invalid, "%s and %s are the same directory", r.Disks[i].Path, path)
	}
	dir := directory(path)
	lock, err := dir.lock()
	if err != nil {
		return err
	}
	r.locks, r.Disks = append(r.locks, lock), append(r.Disks, RescuedDisk{Path: path})
	d := &r.Disks[len(r.Disks)-1]
	if d.manifest, err = dir.read(); err == nil {
		d.disk, err = examine(dir, d.manifest)
	}
	if m := d.manifest; fleet.ReasonOf(err) == fleet.Foreign && m.Begins > m.Member.Generation() {
		return fleet.Refuse(fleet.Busy, "%s was stopped as it took the ledger over, and needs no rescue: start it", m.Operator)
	}
	d.Operator, d.seal = d.manifest.Operator, d.manifest.Seal
	if d.manifest.sealedInVain(r.Disks[0].manifest) {
		d.seal = d.manifest.Rescue.Before
		if len(r.Disks) == 1 && err != nil {
			if old, oldErr := etcddir.Read(dir.replaced()); oldErr == nil && old.Member == d.manifest.Member && etcddir.Scrub(dir.replaced()) == nil {
				d.disk, err, r.setAside = old, nil, true
			}
		}
	}
	if err != nil && (!errors.As(err, &d.Problem) || d.Problem.Reason == fleet.Invalid) {
		return err
	}
	if d.disk != nil {
		d.Last = d.disk.Log.Last
	}
	return nil
}

// steps ends with the one write that lets the new generation run.
func (r *rescue) steps(home manifest, origin fleet.Origin) (steps []func() error) {
	member, dir := fleet.NewMemberID(r.Generation, 1), directory(r.Disks[0].Path)
	if r.setAside {
		steps = append(steps, func() error { return os.RemoveAll(dir.data()) }, func() error { return os.Rename(dir.replaced(), dir.data()) })
	}
	steps = append(steps, func() error { return dir.stageSource(directory(r.Source), origin, home, member) })
	// The first round only leaves the notes. It finds a disk that is full or read-only before any is
	// sealed, and a seal that an operator passes on afterwards finds its note there.
	tries := append(home.triesFor(home), r.Generation)
	for _, through := range []fleet.Generation{0, r.Generation - 1} {
		for _, d := range r.Disks {
			if m := d.manifest; m.Member != 0 {
				m.Rescue = &rescueNote{Home: home.Member, Tries: tries, Starts: m.Starts, Before: d.seal}
				m.Seal = m.Seal.merge(seal{Through: through})
				steps = append(steps, func() error { return directory(d.Path).write(m) })
			}
		}
	}
	return append(steps, dir.install, func() error { return dir.write(home.succeed(member)) })
}

// rescueNote lets a rescue that was killed tell its own seals from any other. Two rescues share a disk,
// since each needs a majority, and the later one replaces the note there.
type rescueNote struct {
	// Home is the member in the first directory. While that has it still, no try has finished.
	Home fleet.MemberID `json:"home"`
	// Tries has each try's generation. They differ, so that a copy of the first directory from between
	// two tries can't account for the later one's seals.
	Tries []fleet.Generation `json:"tries"`
	// Starts and Before are this disk's start counter and seal, as the rescue found them.
	Starts fleet.Starts `json:"starts"`
	Before seal         `json:"before,omitzero"`
}

// triesFor returns the tries to make home the new ledger that used this disk, unless it has run since.
func (m manifest) triesFor(home manifest) []fleet.Generation {
	if m.Rescue == nil || m.Rescue.Home != home.Member || m.Rescue.Starts != m.Starts {
		return nil
	}
	return slices.Clone(m.Rescue.Tries)
}

// sealedInVain reports whether the seal was made for a generation in home that never ran.
func (m manifest) sealedInVain(home manifest) bool {
	next := m.Seal.Through + 1
	return m.Seal.Distrust == "" && slices.Contains(m.triesFor(home), next) && slices.Contains(home.triesFor(home), next)
}

// sameFleet comes before any seal, which would spread to every replica of the other fleet. Where a disk
// is too old to name its fleet, one of the two must have the other among its peers.
func sameFleet(a, b RescuedDisk) bool {
	if a.manifest.Fleet != "" && b.manifest.Fleet != "" {
		return a.manifest.Fleet == b.manifest.Fleet
	}
	return a.hasPeer(b) || b.hasPeer(a)
}

func (d RescuedDisk) hasPeer(other RescuedDisk) bool {
	return d.disk != nil && slices.ContainsFunc(slices.Concat(evidence.Memberships(*d.disk, 0)...), func(p fleet.Peer) bool {
		return slices.Contains(p.URLs, "https://"+other.manifest.Address)
	})
}

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}

// weigh applies rules 3, 4 and 7 to the ledger's own disks, and notes each one's problem.
func weigh(disks []RescuedDisk) evidence.Weight {
	var newest fleet.Generation
	var sealed seal
	for _, d := range disks {
		newest, sealed = max(newest, d.manifest.Member.Generation()), sealed.merge(d.seal)
	}
	var copies []evidence.Copy
	var committed fleet.Position
	for i := range disks {
		d, m := &disks[i], disks[i].manifest
		for _, f := range m.Heard {
			if f.Member.Generation() == newest && f.Commit.Index > committed.Index {
				committed = f.Commit
			}
		}
		switch {
		case d.Problem != nil:
		case sealed.Through >= m.Member.Generation():
			d.Problem = fleet.Refuse(fleet.Sealed, "%s", cmp.Or(sealed.Distrust, "its generation has been replaced by a later one"))
		case m.Out != nil:
			d.Problem = m.Out
		case slices.ContainsFunc(copies, func(c evidence.Copy) bool { return c.Member == m.Member }):
			d.Problem = fleet.Refuse(fleet.Duplicate, "it is a second copy of %s", m.Operator)
		default:
			for _, other := range disks {
				f, witness := other.manifest.Heard[m.Operator], other.Operator
				if earlier, ok := m.Unchecked[witness]; ok {
					d.Problem = cmp.Or(d.Problem, f.refute(witness, earlier))
				}
				d.Problem = cmp.Or(d.Problem, f.refute(witness, claim{m.Member, m.Starts, d.disk.Log}))
			}
		}
		if d.Problem == nil {
			copies = append(copies, evidence.Copy{Volume: fleet.VolumeID(d.Path), Member: m.Member, Disk: *d.disk})
		}
	}
	return evidence.Weigh(copies, committed)
}

// Each operator has a seat for its takeovers and rebuilds. A rescue knows no operator's, so it takes one of the rest.
const seats, mostOperators = 8, 5

// generationAfter numbers a new generation of the ledger. No ledger is there to agree on it, so the
// clock puts it above any on disks that are out of reach, and the seat keeps two replicas that
// begin one at the same time apart. The higher then seals the lower when they meet.
func generationAfter(seen fleet.Generation, now time.Time, seat uint32) fleet.Generation {
	return max(seen/seats+1, fleet.Generation(max(0, now.Unix()/60)))*seats + fleet.Generation(seat%seats)
}

// stageSource makes the only voter of a new generation, from a copy of another directory's data or,
// with no log in the origin, from nothing.
func (d directory) stageSource(from directory, origin fleet.Origin, home manifest, member fleet.MemberID) error {
	if err := os.RemoveAll(d.staging()); err != nil {
		return err
	}
	if origin.Log.Last.Index > 0 {
		if err := os.CopyFS(d.staging(), os.DirFS(from.data())); err != nil {
			return err
		}
	}
	t := target(fleet.AsSource, member)
	t.Name, t.PeerURL, t.Origin = string(home.Operator), "https://"+home.Address, origin
	return etcddir.Rewrite(d.staging(), t)
}
