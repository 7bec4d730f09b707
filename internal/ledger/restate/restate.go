// Package restate works out a cluster's record from its volumes, for a ledger that has lost its
// newest decisions or all of them.
package restate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"requorum/internal/evidence"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

const (
	// serialLeap puts new volumes and members above any that the lost decisions named.
	serialLeap = 1000
	// copiesToOpen is the fewest volumes that a generation opens on (rule 6).
	copiesToOpen = 2
)

// Finding is a volume that exists, and what it said. Testimony is nil if it could not be read.
type Finding struct {
	Where     orchestrator.Volume
	Testimony *fleet.Testimony
}

// Record returns what the ledger should say of a cluster. old is what is left of its record: a hint,
// which may be any number of decisions behind, or have only a name. If the volumes don't prove the
// cluster's state, the result has Unproved set, unless old carries an override of just that.
func Record(old fleet.Cluster, found []Finding) fleet.Cluster {
	r := read(old, found)
	if r.old.Deleting || r.old.Generation == 0 && r.old.Unproved == nil && len(found) == 0 {
		return r.old
	}
	if block := r.doubt(); block != nil {
		if old.Override == nil || old.Override.Plan != block.Plan {
			held := r.old
			held.Phase, held.Unproved, held.Blocked, held.Override = fleet.Closing, block, block, nil
			held.UID = cmp.Or(held.UID, fleet.ClusterUID(block.Plan))
			held.Spec.Members = r.size()
			return held
		}
		r.givenUp = true
	}
	return r.record()
}

// reading is what a cluster's volumes show.
type reading struct {
	old   fleet.Cluster
	found []Finding
	// own has the testimony of each volume that holds its own manifest, and unread lists those that
	// may hold anything.
	own    map[fleet.VolumeID]fleet.Testimony
	unread []fleet.VolumeID
	// opened is the newest generation that may have taken writes, and newest is the newest of all.
	opened, newest fleet.Generation
	// history is what the copies of opened say together, and sealed is set if one was sealed.
	history evidence.Weight
	sealed  bool
	// givenUp is set if a person has given up on the unread volumes.
	givenUp bool
}

func read(old fleet.Cluster, found []Finding) reading {
	r := reading{old: old.Clone(), found: found, own: map[fleet.VolumeID]fleet.Testimony{}}
	if uid := commonUID(old.UID, found); uid != old.UID {
		r.old = fleet.Cluster{UID: uid, Spec: fleet.Spec{Name: old.Spec.Name}, Override: old.Override}
	}
	r.opened, r.newest = r.old.Opened, r.old.Generation
	for _, f := range found {
		t := f.Testimony
		switch {
		case t != nil && t.Identity.UID != "" && t.Identity.UID == r.old.UID && t.Identity.Volume == f.Where.ID:
			r.own[f.Where.ID] = *t
		case t != nil && t.Identity == fleet.Identity{} && t.Fault != nil && t.Fault.Reason == fleet.Empty:
		case !r.retired(f.Where.ID):
			r.unread = append(r.unread, f.Where.ID)
		}
	}
	for _, t := range r.own {
		g := t.Identity.Generation()
		r.newest = max(r.newest, g, t.SealedThrough)
		// Nothing on a disk says whether a generation opened. Taking one for opened is the safe
		// mistake, since it began with every write. Only a later record rules it out.
		if g >= r.old.Generation && t.Disk != nil && votesIn(*t.Disk, g) {
			r.opened = max(r.opened, g)
		}
	}
	var copies []evidence.Copy
	for _, f := range found {
		t, ok := r.own[f.Where.ID]
		if !ok || r.retired(f.Where.ID) {
			continue
		}
		r.sealed = r.sealed || t.SealedThrough >= r.opened && !r.removed(t.Identity.Member)
		if t.Fault == nil && t.Identity.Generation() >= r.opened && t.Disk.Log.Last.Term.Generation() == r.opened {
			copies = append(copies, evidence.Copy{Volume: f.Where.ID, Member: t.Identity.Member, Disk: *t.Disk})
		}
	}
	r.history = evidence.Weigh(copies, fleet.Position{})
	return r
}

// commonUID returns the UID on record if any volume has it or none has another, and otherwise the
// one that most volumes have.
func commonUID(recorded fleet.ClusterUID, found []Finding) fleet.ClusterUID {
	count, best := map[fleet.ClusterUID]int{}, recorded
	for _, f := range found {
		if t := f.Testimony; t != nil && t.Identity.Volume == f.Where.ID {
			if count[t.Identity.UID]++; count[t.Identity.UID] > count[best] {
				best = t.Identity.UID
			}
		}
	}
	if count[recorded] > 0 {
		return recorded
	}
	return best
}

// votesIn reports whether the disk's history has reached a membership of the generation.
func votesIn(d fleet.Disk, g fleet.Generation) bool {
	memberships := evidence.Memberships(d, d.Log.Last.Index)
	return slices.ContainsFunc(memberships[len(memberships)-1].Voters(), func(id fleet.MemberID) bool { return id.Generation() == g })
}

func (r reading) retired(v fleet.VolumeID) bool {
	return slices.ContainsFunc(r.old.Retired, func(x fleet.Retired) bool { return x.Volume == v })
}

// removed reports whether any volume has seen the member leave for good.
func (r reading) removed(id fleet.MemberID) bool {
	for _, t := range r.own {
		if t.Disk != nil && slices.Contains(t.Disk.Removed, id) {
			return true
		}
	}
	return false
}

// peer returns a member's entry in the last membership that has it.
func (r reading) peer(id fleet.MemberID) (fleet.Peer, bool) {
	for _, m := range slices.Backward(r.history.Memberships) {
		if p, ok := m.Find(id); ok {
			return p, true
		}
	}
	return fleet.Peer{}, false
}

func (r reading) voters() []fleet.MemberID {
	if n := len(r.history.Memberships); n > 0 {
		return r.history.Memberships[n-1].Voters()
	}
	return nil
}

// size is the size to want. A resize may be among the lost decisions, and to shrink by mistake
// would cost copies, so it is never below what the cluster has.
func (r reading) size() int {
	if len(r.voters()) > 3 {
		return 5
	}
	return max(3, r.old.Spec.Members)
}

// memberOn returns who a volume is in the generation that opened, or zero.
func (r reading) memberOn(v orchestrator.Volume) fleet.MemberID {
	candidates := []fleet.MemberID{r.own[v.ID].Identity.Member}
	if m := r.old.Member(v.ID); m != nil {
		candidates = append(candidates, m.ID, m.Former)
	}
	// An address may have been reused, so it names only a member that no manifest does.
	for _, membership := range r.history.Memberships {
		for _, p := range membership {
			if slices.Contains(p.URLs, v.Address.PeerURL()) && !r.seen(p.ID) {
				candidates = append(candidates, p.ID)
			}
		}
	}
	if i := slices.IndexFunc(candidates, func(id fleet.MemberID) bool { return id != 0 && id.Generation() == r.opened }); i >= 0 {
		return candidates[i]
	}
	return 0
}

func (r reading) seen(id fleet.MemberID) bool {
	for _, t := range r.own {
		if t.Identity.Member == id {
			return true
		}
	}
	return false
}

// doubt returns why the volumes don't prove which generation is the truth, or nil if they do.
func (r reading) doubt() *fleet.Block {
	// placed has the voters whose volume is known, read or not.
	placed := map[fleet.MemberID]bool{}
	for _, f := range r.found {
		if _, read := r.own[f.Where.ID]; read || slices.Contains(r.unread, f.Where.ID) {
			placed[r.memberOn(f.Where)] = true
		}
	}
	lost := len(slices.DeleteFunc(r.voters(), func(id fleet.MemberID) bool { return placed[id] }))
	b := &fleet.Block{Cause: fleet.OutOfReach, Missing: r.unread, Need: max(1, len(r.unread)-copiesToOpen+1)}
	switch {
	case len(r.unread) >= copiesToOpen:
		b.Why = fmt.Sprintf("%d of its volumes can't be read, and a later generation may have opened on them", len(r.unread))
	case len(r.unread) > 0 && lost > 0:
		b.Why = fmt.Sprintf("%s can't be read, and may be a voter that is not accounted for", r.unread[0])
	case r.sealed && r.newest == r.opened && lost >= copiesToOpen:
		b.Cause, b.Why = fleet.Empty, fmt.Sprintf("generation %d was sealed, and the next may have opened on %d volumes that are lost", r.opened, lost)
	case r.opened == 0:
		b.Cause, b.Why = fleet.Empty, "no volume holds its data, and nothing proves that it never took a write"
	default:
		return nil
	}
	b.Why = "the ledger was rebuilt, and the cluster's state is not proved: " + b.Why
	if source := r.history.Source; source != nil {
		b.Source = source.Volume
		b.Guaranteed, b.GuaranteedRevision = evidence.Guarantee(source.Disk, nil)
	}
	sum := sha256.Sum256(fmt.Append(nil, r.old.Spec.Name, " ", r.opened, r.newest, r.unread, lost))
	b.Plan = fmt.Sprintf("u%x", sum[:6])
	return b
}

func (r reading) record() fleet.Cluster {
	c := r.old
	c.Generation, c.Opened, c.Members = r.newest, r.opened, nil
	c.Proposal, c.Override, c.Blocked, c.Unproved = nil, nil, nil, nil
	c.UID, c.Spec.Members = cmp.Or(c.UID, fleet.ClusterUID(c.Spec.Name)), r.size()
	if r.newest != r.old.Generation {
		c.Origin = fleet.Origin{Memberships: r.history.Memberships, Committed: r.history.Committed}
	}
	c.Phase = fleet.Open
	if r.sealed || r.givenUp || r.newest != r.opened || len(r.voters()) < copiesToOpen {
		c.Phase = fleet.Closing
	}

	volumes := make([]orchestrator.Volume, 0, len(r.found))
	for _, f := range r.found {
		volumes = append(volumes, f.Where)
	}
	for _, m := range r.old.Members {
		if !slices.ContainsFunc(volumes, func(v orchestrator.Volume) bool { return v.ID == m.Volume }) {
			volumes = append(volumes, orchestrator.Volume{ID: m.Volume, Status: orchestrator.Gone})
		}
	}
	for _, v := range volumes {
		held := r.own[v.ID].Identity.Member
		c.Serial = max(c.Serial, serialOf(v.ID), uint32(held))
		if m, ok := r.member(v); ok {
			c.Members, c.Serial = append(c.Members, m), max(c.Serial, uint32(m.ID))
		} else if !r.retired(v.ID) && v.Status != orchestrator.Gone {
			// An override that is now forgotten may have left lost writes on it.
			c.Retired = append(c.Retired, fleet.Retired{
				Volume: v.ID, Member: held, Why: "it was no member when the ledger was rebuilt",
				Keep: held != 0 && !r.removed(held) || slices.Contains(r.unread, v.ID),
			})
		}
	}
	c.Serial += serialLeap
	return c
}

// member returns a volume's entry among the members, if it has one.
func (r reading) member(v orchestrator.Volume) (fleet.Member, bool) {
	t, id := r.own[v.ID], r.memberOn(v)
	m := fleet.Member{Volume: v.ID, ID: id, Role: fleet.Joining}
	if t.Identity.Generation() > r.opened {
		m.ID = t.Identity.Member
	}
	if m.ID == 0 || r.retired(v.ID) || r.removed(id) && r.newest == r.opened || r.givenUp && slices.Contains(r.unread, v.ID) {
		return m, false
	}
	if was := r.old.Member(v.ID); was != nil && was.ID == m.ID {
		m = *was
	}
	if r.newest != r.opened {
		m.Former = id
	}
	if t.Identity.Member == m.ID {
		m.Starts = max(m.Starts, t.Starts)
	}
	if p, ok := r.peer(m.ID); ok {
		if m.Role, m.Fresh = fleet.Voter, false; p.Learner {
			m.Role = fleet.Learner
		}
		if slices.Contains(p.URLs, v.Address.PeerURL()) {
			m.Machine, m.Address = v.Machine, v.Address
		}
	}
	return m, true
}

func serialOf(v fleet.VolumeID) uint32 {
	_, text, _ := strings.Cut(string(v), ".")
	serial, _ := strconv.ParseUint(text, 10, 32) // a name that Requorum did not issue takes no serial
	return uint32(serial)
}
