package ledger

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"requorum/internal/etcddir"
	"requorum/internal/evidence"
	"requorum/internal/fleet"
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
}

// Rescue brings back a ledger that has lost its quorum, from the directories of a majority of its
// stopped replicas, with no decision lost. It seals them all, and makes the first the only voter of a
// new generation, which the other operators join by themselves. address, if set, is a new rpc
// host:port for the first one's operator. A refusal changes nothing.
func Rescue(dirs []string, address string) (Rescued, error) {
	useSmallSegments()
	var out Rescued
	for _, path := range dirs {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			return out, fleet.Refuse(fleet.Invalid, "%s is not a directory", path)
		}
		if i := slices.IndexFunc(out.Disks, func(d RescuedDisk) bool { return sameFile(d.Path, path) }); i >= 0 {
			return out, fleet.Refuse(fleet.Invalid, "%s and %s are the same directory", out.Disks[i].Path, path)
		}
		lock, err := directory(path).lock()
		if err != nil {
			return Rescued{}, err
		}
		defer lock.Close()
		d := RescuedDisk{Path: path}
		if d.manifest, err = directory(path).read(); err == nil {
			d.disk, err = examine(directory(path), d.manifest)
		}
		if err != nil && (!errors.As(err, &d.Problem) || d.Problem.Reason == fleet.Invalid) {
			return Rescued{}, err
		}
		if d.Operator = d.manifest.Operator; d.disk != nil {
			d.Last = d.disk.Log.Last
		}
		out.Disks = append(out.Disks, d)
	}
	if len(dirs) == 0 || out.Disks[0].Operator == "" {
		return Rescued{}, fleet.Refuse(fleet.Invalid, "the first directory must be the ledger directory of the operator that is to run it")
	}
	home := out.Disks[0].manifest
	if address != "" {
		moved, err := peersOf(home.Operator, map[fleet.OperatorID]string{home.Operator: address})
		if err != nil {
			return Rescued{}, err
		}
		home.Address = moved[home.Operator]
	}

	weight := weigh(out.Disks)
	if out.Why = weight.Why; weight.Need > 0 {
		return out, fleet.Refuse(fleet.OutOfReach, "%s; without more disks, the way on is `requorum ledger rebuild`", weight.Why)
	}
	out.Operator, out.Source = home.Operator, string(weight.Source.Volume)
	out.Generation = generationAfter(weight.Source.Member.Generation(), time.Now(), uint32(home.Member))
	member, dir := fleet.NewMemberID(out.Generation, 1), directory(dirs[0])
	if err := dir.stageSource(directory(out.Source), fleet.Origin{Log: weight.Source.Disk.Log}, home, member); err != nil {
		return out, err
	}
	// The first round changes nothing. It finds a disk that is full or read-only before any is sealed,
	// since no rescue can use the sealed ones again.
	for _, through := range []fleet.Generation{0, out.Generation - 1} {
		if err := sealAll(out.Disks, through); err != nil {
			return out, err
		}
	}
	if err := dir.install(); err != nil {
		return out, err
	}
	return out, dir.write(home.succeed(member))
}

func sealAll(disks []RescuedDisk, through fleet.Generation) error {
	for _, d := range disks {
		if m := d.manifest; m.Member != 0 {
			m.Seal = m.Seal.merge(seal{Through: through})
			if err := directory(d.Path).write(m); err != nil {
				return err
			}
		}
	}
	return nil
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
		newest, sealed = max(newest, d.manifest.Member.Generation()), sealed.merge(d.manifest.Seal)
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

// generationAfter numbers a new generation of the ledger. No ledger is there to agree on it, so the
// clock puts it above any on disks that are out of reach, and the seat keeps two replicas that
// begin one at the same time apart. The higher then seals the lower when they meet.
func generationAfter(seen fleet.Generation, now time.Time, seat uint32) fleet.Generation {
	const seats = 8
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
