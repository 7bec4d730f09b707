// Package heir is all that an agent decides when it recovers a cluster under a will (rule 23). It is pure. The agent
// makes the calls that it asks for, in this order, and gives it the answers:
//
//	Memory.Hear          takes the word, and either declines the will or begins a Recovery
//	Recovery.Seals       are the calls that freeze the heir and the other survivors, and seal the mirrors
//	Recovery.Testified   takes each answer, and returns the carry once the evidence proves an origin
//	Recovery.Leads       takes the heir's state, and says when its gate may open
//	Recovery.Rejoin      then says how to bring back the other survivor, if there is one
//
// No operator and no ledger is on that path. If anything goes wrong the heir only stops, and an operator contests the will.
package heir

import (
	"slices"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// Patience is how long a recovery may make no progress before the agent gives it up. One that keeps making some, as with a
// long tail, has as long as an operator would give it, which is Longest.
const Patience, Longest = 2 * time.Second, 90 * time.Second

// Memory is what an agent remembers of wills for one tenure of one volume. It is kept only in memory, since no later tenure may use it.
type Memory struct {
	tenure fleet.Tenure
	wills  map[fleet.WillID]*Recovery
}

// Tenure names the present one. It is empty while no member runs on the volume.
func (m *Memory) Tenure() fleet.Tenure { return m.tenure }

// Renew ends the tenure, and every recovery that has yet to open under it. The next one must be random, or empty.
func (m *Memory) Renew(next fleet.Tenure) {
	for _, r := range m.wills {
		r.Fail("its tenure has ended")
	}
	*m = Memory{tenure: next}
}

// Survey goes with a survey's reading of the volume. A rebuilt ledger may let the generation run on, so no will that was
// made before may be carried out after (rule 16).
func (m *Memory) Survey(next fleet.Tenure) {
	if m.tenure != "" {
		m.Renew(next)
	}
}

// Admits returns why a volume does not take a request for testimony, or nil. One from an heir names the tenure that its
// will does, so no heir can seal a survivor that a rebuild of the ledger has found unsealed (rule 16).
func (m *Memory) Admits(req message.TestifyRequest) *fleet.Refusal {
	if req.Tenure != "" && req.Tenure != m.tenure {
		return fleet.Refuse(fleet.Mismatch, "volume %s has restarted, or has been surveyed, since the will was made", req.Volume)
	}
	return nil
}

// Awaits reports whether the answer to a word still depends on the member's alarm.
func (m *Memory) Awaits(word message.Word) bool {
	will := word.Record.Will
	return will.At(fleet.WillInEffect) && m.wills[will.ID] == nil && m.isNamedBy(will)
}

func (m *Memory) isNamedBy(will *fleet.Will) bool {
	return m.tenure != "" && will.Voter(will.Heir.Volume).Tenure == m.tenure
}

// Hear takes a word, and returns what has become of its will. If begun is set, the agent must make the recovery's calls.
// alarm says that the member itself hears no majority. Without it the will is declined for good, so that a false verdict
// costs one write of the ledger, and no generation.
func (m *Memory) Hear(word message.Word, alarm bool) (r *Recovery, begun bool) {
	will := word.Record.Will
	if !will.At(fleet.WillInEffect) {
		return &Recovery{reply: message.HeirReply{Stage: message.HeirFailed, Why: "the word has no will in effect"}}, false
	}
	if r := m.wills[will.ID]; r != nil {
		return r, false
	}
	r = &Recovery{word: word, will: will, reply: message.HeirReply{Will: will.ID, Stage: message.HeirActing}}
	if !m.isNamedBy(will) {
		r.Fail("the will names another tenure")
		return r, false
	}
	if m.wills == nil {
		m.wills = map[fleet.WillID]*Recovery{}
	}
	m.wills[will.ID] = r
	if !alarm {
		r.reply.Stage = message.HeirDeclined
		return r, false
	}
	r.facts = recovery.UnderWill(word.Record, word.Floors)
	return r, true
}

// Recovery is one will at its heir. It decides at most once.
type Recovery struct {
	word        message.Word
	will        *fleet.Will
	facts       recovery.Facts
	certificate *fleet.Certificate
	reply       message.HeirReply
}

// Reply is the answer to the word, so far.
func (r *Recovery) Reply() message.HeirReply { return r.reply }

// Acting reports whether the recovery is under way.
func (r *Recovery) Acting() bool { return r.reply.Stage == message.HeirActing }

// Certificate is nil until the evidence has proved an origin.
func (r *Recovery) Certificate() *fleet.Certificate { return r.certificate }

// Fail stops a recovery that is under way.
func (r *Recovery) Fail(why string) {
	if r.Acting() {
		r.reply.Stage, r.reply.Why = message.HeirFailed, why
	}
}

// Seal is a call to an agent, which may be the heir's own. One of Volume and Mirror is set.
type Seal struct {
	Machine fleet.MachineID
	Volume  *message.TestifyRequest
	Mirror  *message.TestifyMirrorRequest
}

// Seals returns the calls that gather the evidence. They may be made at once, and again.
func (r *Recovery) Seals() (seals []Seal) {
	c := &r.word.Record
	for _, voter := range r.will.Voters {
		if voter.Tenure != "" {
			freeze := message.TestifyRequest{VolumeRef: message.VolumeRef{UID: c.UID, Volume: voter.Volume}, Seal: c.Generation, Freeze: true, Tenure: voter.Tenure}
			seals = append(seals, Seal{Machine: voter.Site.Machine, Volume: &freeze})
		}
	}
	for _, m := range r.will.Mirrors {
		seals = append(seals, Seal{Machine: m.Site.Machine, Mirror: &message.TestifyMirrorRequest{ID: m.ID, Seal: true}})
	}
	return seals
}

// Testified takes a volume's answer. The first time that the evidence proves an origin, it returns the carry to make,
// once the origin's tail has been fetched. A volume at rest counts for nothing here, since it may have gone back (rule 12).
func (r *Recovery) Testified(t fleet.Testimony, now time.Time) *message.CarryRequest {
	if !r.gathering() || !t.Running {
		return nil
	}
	r.facts.Volumes[t.Volume] = recovery.Volume{Testimony: &t, Placed: true}
	return r.decide(now)
}

// MirrorTestified is Testified for a keeper's answer.
func (r *Recovery) MirrorTestified(t fleet.MirrorTestimony, now time.Time) *message.CarryRequest {
	if !r.gathering() {
		return nil
	}
	r.facts.Mirrors[t.ID] = &t
	return r.decide(now)
}

func (r *Recovery) gathering() bool { return r.Acting() && r.certificate == nil }

func (r *Recovery) decide(now time.Time) *message.CarryRequest {
	found := r.facts.Case()
	verdict := evidence.Judge(found)
	if verdict.Origin == nil {
		return nil
	}
	heir, next := r.facts.Volumes[r.will.Heir.Volume].Testimony, r.facts.Cluster.Clone()
	certificate := r.facts.Certify(&next, r.facts.Begin(&next, recovery.Choice{
		Case: found, Origin: *verdict.Origin, Why: verdict.Why, Bytes: heir.Disk.Bytes, At: now, DownSince: r.word.DownSince, By: fleet.OperatorID(heir.Machine),
	}))
	if _, refusal := recovery.Inherit(r.word.Record, certificate); refusal != nil { // so no operator will refuse it later
		r.Fail(refusal.Detail)
		return nil
	}
	r.certificate = &certificate
	standbys, from := Standbys(r.will, r.word.Agents), r.word.StandbysFrom
	return &message.CarryRequest{From: heir.Identity, To: r.will.Heir, Origin: certificate.Origin, Mirrors: standbys, StandbysFrom: from, Certificate: r.certificate}
}

// Standbys returns the mirrors that a will's heir is carried with, given the addresses of their keepers.
func Standbys(will *fleet.Will, agents map[fleet.MachineID]string) (notes fleet.MirrorNotes) {
	for _, s := range will.StandbyMirrors() {
		notes.Waits = append(notes.Waits, fleet.MirrorLink{ID: s.ID, Keeper: s.Keeper, Address: agents[s.Keeper]})
	}
	return notes
}

// slowBytes is how much a standby may take a second longer for.
const slowBytes = 4 << 20

// AtWork reports whether an heir that is being carried is worth waiting for. It is not if a standby has refused it, or has
// left it waiting for longer than the entries on their way there explain.
func AtWork(heir message.MemberState) bool {
	return !slices.ContainsFunc(heir.Mirrors, func(m message.MirrorStatus) bool {
		return m.Sealed || m.Lost || m.Waited >= Patience+time.Duration(m.Sending/slowBytes)*time.Second
	})
}

// Leads takes the state of the heir's process after its carry, and reports whether its gate opens now. The machine's
// own lease then covers it. Otherwise the agent asks the member again, for as long as the recovery is Acting.
func (r *Recovery) Leads(state *message.MemberState) (opens bool) {
	if !r.Acting() || r.certificate == nil || !recovery.HeirMayOpen(r.will, state) {
		return false
	}
	r.reply.Stage, r.reply.Certificate, r.reply.Member = message.HeirOpened, r.certificate, state
	return true
}
