package seeded

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/core/scheduling"
)

// pass is one of a reconciler's decisions, with what was true when it looked. Only the checks read it.
type pass struct {
	plan.Observation
	decision *plan.Decision
	version  int
	outset
	witnessed map[fleet.VolumeID]*witnessed
	// mirrors has what each really held when it testified.
	mirrors map[fleet.MirrorID]mirrorFiles
	// heldUp is how long a slow store kept its record from the ledger.
	heldUp time.Duration
}

// outset is what was true when a pass began.
type outset struct {
	began time.Duration
	// steady is the leader of a quorum that was plain to see.
	steady *process
	// audible are the floors of the members that an override gives up, and that would have answered.
	audible fleet.Floors
}

// onlooker keeps the truth behind all that one reconciler is told.
type onlooker struct {
	look outset
	// pass is the last.
	pass     *pass
	volumes  map[*fleet.Testimony]*witnessed
	mirrored map[*fleet.Disk]mirrorFiles
	permits  []issued
	// started has where its permits have gone.
	started map[placement]bool
	// seenBlank says whether the last pass that ordered a volume's deletion was told that it held nothing.
	seenBlank map[fleet.VolumeID]bool
	// seenOwn has the volumes that had no other cluster's data when their agent checked the next order to delete them.
	seenOwn map[fleet.VolumeID]bool
	// sent has the requests that have gone once, and askedPromise when each machine was last asked for one.
	sent         map[*message.TestifyRequest]bool
	askedPromise map[fleet.MachineID]time.Duration
}

// issued is a permit, and all the floors that its pass had.
type issued struct {
	permit *message.Permit
	known  fleet.Floors
}

func newOnlooker() onlooker {
	return onlooker{
		volumes: map[*fleet.Testimony]*witnessed{}, mirrored: map[*fleet.Disk]mirrorFiles{}, seenBlank: map[fleet.VolumeID]bool{}, seenOwn: map[fleet.VolumeID]bool{},
		started: map[placement]bool{}, sent: map[*message.TestifyRequest]bool{}, askedPromise: map[fleet.MachineID]time.Duration{},
	}
}

func (k *worker) lookBegins() { k.look = outset{k.w.now, k.w.steadyLeader(k.o), k.w.audibleTo(k.o)} }

// stillAudible leaves out the members that have since fallen silent, since the look's question may have come too late.
func (k *worker) stillAudible() fleet.Floors {
	both, now := maps.Clone(k.look.audible), k.w.audibleTo(k.o)
	maps.DeleteFunc(both, func(id fleet.FloorKey, _ fleet.Floor) bool {
		_, answers := now[id]
		return !answers
	})
	return both
}

func (k *worker) decided(e reconcile.Decided) {
	w := k.w
	p := &pass{
		Observation: *e.Seen, decision: e.Decision, version: int(e.Version), outset: k.look,
		witnessed: map[fleet.VolumeID]*witnessed{}, mirrors: map[fleet.MirrorID]mirrorFiles{},
	}
	w.count("passes")
	if !e.Looked {
		w.count("pass with no look")
		if w.disturbed >= p.began {
			p.steady = nil
		}
		p.began = w.now
	}
	p.audible = k.stillAudible()
	for v, s := range p.Volumes {
		if s.Testimony != nil {
			p.witnessed[v] = k.volumes[s.Testimony]
		}
	}
	for id, t := range p.Mirrors {
		p.mirrors[id] = k.mirrored[t.Disk]
	}
	for _, s := range e.Decision.Steps {
		if s.Run != nil {
			k.permits = append(k.permits, issued{s.Run, p.knownFloors()})
		}
		if agent := p.Volumes[s.Volume].Agent; s.Schedule == scheduling.Delete {
			k.seenBlank[s.Volume] = agent != nil && agent.Mounted && agent.Identity == (fleet.Identity{})
		}
	}
	k.pass = p
	w.noteShown(p)
	w.leftAlone(p)
	if !p.Paused {
		w.keptUnheld(p, *e.Decision)
	}
	if e.Decision.Record != nil {
		w.reached("decided", nil, k.o)
	}
}

// knownFor returns the floors of the last pass that issued a permit.
func (k *worker) knownFor(permit message.Permit) fleet.Floors {
	permit.Promised = message.Promised{}
	for _, given := range slices.Backward(k.permits) {
		if reflect.DeepEqual(*given.permit, permit) {
			return given.known
		}
	}
	k.w.breach("every start is planned", "no decision has %+v", permit)
	return nil
}

// showPerson lets whoever is on call see a pass that was acted on. Their own look would ask the backup store too.
func (k *worker) showPerson() {
	p := k.pass
	if p.Cluster.Blocked != nil {
		p.Backup = k.w.newestBackup(p.Cluster.UID)
	}
	k.w.chooseCopy(p, p.decision.Memory)
	if p.decision.Verdict == plan.Blocked {
		k.w.consider(p, *p.decision.Block)
	}
}

// knownFloors are all the floors that survived to this pass.
func (p *pass) knownFloors() fleet.Floors {
	known := fleet.Floors{}
	known.Merge(p.Floors)
	for _, m := range p.Cluster.Members {
		known[p.Cluster.Identity(m).FloorKey()] = known[p.Cluster.Identity(m).FloorKey()].Merge(fleet.Floor{Starts: m.Starts})
	}
	return known
}
