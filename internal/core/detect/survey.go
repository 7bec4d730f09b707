package detect

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// alarmWithin is how long a majority's machines may have been quiet before a survivor's alarm is given up on.
const alarmWithin = Timeout + 3*Beat

// Sighting is the last word of one volume, and the verdict on its machine.
type Sighting struct {
	message.VolumeHint
	Standing
	// Known is false if the machine has not reported, or is late.
	Known bool
}

// Sight returns the sighting of a volume on a machine. With no volume, it is of the machine alone.
type Sight func(fleet.MachineID, fleet.VolumeID) Sighting

// Gist is the part of a hint whose change is news. It keeps whether the member is slow.
func Gist(h message.VolumeHint) message.VolumeHint {
	g := h.Gist()
	g.Latency, g.Clients = min(h.Latency, Slow).Truncate(Slow), 0
	return g
}

// Survey is what the reports say of a cluster.
type Survey struct {
	// These are as in the leader's hint.
	Unarchived, ArchiveGap bool
	ArchivedAt             message.Stamp
	// ArchiveOff is set if the agent of any voter archives nothing.
	ArchiveOff bool

	Voters, Serving, Unknown int
	// Sick counts the serving voters that are too slow to be of use, and Hung those that take no write: they seem to have stopped, or are out of mirror.
	Sick, Hung int
	// Absent counts the voters that are known not to run, or whose machines seem dead. Silent counts those on silent machines.
	Absent, Silent int
	// Stalled is set if a mirror holds a voter up.
	Stalled bool
	// Barred is set if a voter answers no client because the copies differ.
	Barred bool
	// Ailing is set if the leader is slow, or a voter is sick, lags or has restarted unseen, or the record disagrees with the alarm
	// or with the voters' limits, their clientCA or their bound on leases, or the cluster is full and could be given room.
	Ailing bool
	// Pressing is set if the cluster takes writes, and its clients wait for the operator all the same: its leader is slow
	// or in a place that is not well, or a majority or a keeper is in a sick one.
	Pressing bool
	// Rejoining is set if a member that ran through a hot recovery has yet to vote again, and Holding if it has yet
	// to be added. It holds its clients' calls until then.
	Rejoining, Holding bool
	// Attaching is set if a mirror on a keeper that answers has yet to be put in force. Until then it covers nothing.
	Attaching bool
	// Mistuned is set if a voter runs with another tuning than the spec's, or should be defragmented.
	Mistuned bool
	// Misadmits is set if a voter serves with other limits, or another clientCA, than the spec's.
	Misadmits bool
	// Outdated counts those that run an earlier program.
	Outdated int
	// Age is that of the oldest report from a machine that is not silent.
	Age            time.Duration
	NoSpace, Tight bool
	// Unheard is how long ago the last of the suspect machines was heard.
	Unheard time.Duration

	phase fleet.Phase
	hot   bool
	// willInEffect is set while all depends on the heir's answer.
	willInEffect bool
	// suspect counts the voters on such machines, and running the others that have a process.
	suspect, running int
	// inSick counts the voters in sick places.
	inSick int
	// These are set if any voter says so.
	alarm, frozen bool
	// keeperless is set if a voter that had booted is stalled, and a keeper of its own is suspect or overdue.
	keeperless bool
}

// Down reports whether the reports fail to show a quorum.
func (s Survey) Down() bool { return s.Serving < fleet.Majority(s.Voters) }

// MayServe reports whether voters of which there is no word could make up a quorum. Those on silent
// machines count while another still hears a majority, since only their agents may have hung.
func (s Survey) MayServe() bool {
	unheard := s.Unknown
	if s.Serving > 0 && !s.alarm {
		unheard += s.Silent
	}
	return s.Serving+unheard >= fleet.Majority(s.Voters)
}

// spare is how many voters the cluster can do without.
func (s Survey) spare() int { return s.Voters - fleet.Majority(s.Voters) }

// Stricken reports whether too few voters are left to elect a leader. Most clusters that are down
// after a fault are only holding an election, and a look at each of them would crowd out these.
func (s Survey) Stricken() bool { return s.Absent > s.spare() || s.alarm && s.suspect > s.spare() }

// Urgent reports whether the cluster can't take writes without the operator.
func (s Survey) Urgent() bool { return s.phase != fleet.Open || s.Stricken() || s.Stalled }

// Presses reports whether a cluster that takes writes should be looked at now. Amid others' recoveries, only calls that are held
// and cover that is missing are reasons.
func (s Survey) Presses(amidRecoveries bool) bool {
	return s.Holding || s.Attaching || (s.Pressing || s.Rejoining) && !amidRecoveries
}

// ExpectsAlarm reports whether a majority's machines have just gone quiet, and a voter runs elsewhere.
func (s Survey) ExpectsAlarm() bool {
	return s.phase == fleet.Open && s.suspect > s.spare() && s.running > 0 && s.Unheard < alarmWithin
}

// Hurried reports whether the reports already say what a look would learn by waiting for suspect machines.
func (s Survey) Hurried() bool {
	switch {
	case s.willInEffect:
		return true
	case s.phase == fleet.Opening:
		return s.hot
	case s.phase == fleet.Closing:
		return s.alarm || s.frozen
	case s.Stricken():
		return s.alarm
	}
	return s.keeperless
}

// SurveyOf sums up the sightings of a cluster's voters.
func SurveyOf(c fleet.Cluster, sight Sight) Survey {
	s, bounded := Survey{phase: c.Phase, hot: c.Origin.Hot, willInEffect: c.Will.At(fleet.WillInEffect)}, 0
	var halted []fleet.VolumeID
	var ledFromUnwell, heirs bool
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			s.countRejoiner(&c, &m, sight)
			continue
		}
		seen := sight(m.Machine, m.Volume)
		ledFromUnwell, heirs = ledFromUnwell || seen.Leads && seen.Health != Well, heirs || seen.Serving && seen.Health == Well
		s.countMachine(&seen)
		s.ArchiveOff = s.ArchiveOff || seen.ArchiveOff
		if seen.SeemsDead() || seen.Known && (!seen.Running || seen.Member != m.ID) {
			s.Absent++
		}
		if !seen.Known {
			continue
		}
		if seen.Identity() == c.Identity(m) {
			if seen.Running {
				s.running++
			}
			s.alarm, s.frozen, s.Stalled = s.alarm || seen.Alarm, s.frozen || seen.Frozen, s.Stalled || seen.Stalled
			// A start that waits is no reason to hurry: its mirror is released only by the proof that a hurry would end.
			if seen.Stalled && !seen.Starting {
				halted, s.keeperless = append(halted, m.Volume), s.keeperless || seen.Overdue
			}
		}
		if seen.Member == m.ID {
			s.countMember(&c, &m, &seen.VolumeHint)
		}
		if !seen.Serving {
			continue
		}
		if seen.Unarchived || seen.ArchiveGap {
			s.Unarchived, s.ArchivedAt, s.ArchiveGap = seen.Unarchived, seen.ArchivedAt, seen.ArchiveGap
		}
		s.NoSpace, s.Tight = s.NoSpace || seen.NoSpace, s.Tight || seen.Tight
		if seen.LeaseBound != 0 {
			bounded++
			s.Ailing = s.Ailing || c.LeaseBound.Known && seen.LeaseBound > c.LeaseBound.Longest
		}
	}
	s.Ailing = s.Ailing || s.Sick > 0 || s.Barred != (c.Dispute != "") || bounded > 0 && bounded == s.Voters && !c.LeaseBound.Known
	for _, m := range c.Mirrors {
		if m.Awaited() && m.Of.Generation() == c.Generation {
			keeper := sight(m.Keeper, "")
			s.keeperless = s.keeperless || keeper.State >= Suspect && slices.Contains(halted, m.Of.Volume)
			s.Pressing = s.Pressing || keeper.Health == Sick
			s.Attaching = s.Attaching || m.State == fleet.Attaching && keeper.State < Suspect
		}
	}
	s.Pressing = s.Pressing || s.inSick > s.spare() || ledFromUnwell && heirs
	s.Ailing = s.Ailing || s.Pressing || s.inSick > 0 || s.NoSpace && s.Mistuned
	return s
}

// countRejoiner looks for a member that needs neither a boot nor a copy.
func (s *Survey) countRejoiner(c *fleet.Cluster, m *fleet.Member, sight Sight) {
	if c.Phase != fleet.Open || !c.Origin.Hot || m.Former == 0 || m.Evict != nil {
		return
	}
	if seen := sight(m.Machine, m.Volume); seen.Known && seen.Running && seen.State < Suspect {
		s.Rejoining, s.Holding = true, s.Holding || m.Role == fleet.Joining
	}
}

func (s *Survey) countMachine(seen *Sighting) {
	s.Voters++
	s.inSick += count(seen.Health == Sick)
	if seen.State >= Suspect {
		s.suspect++
		if s.suspect == 1 || seen.Age < s.Unheard {
			s.Unheard = seen.Age
		}
	}
	if seen.State == Silent {
		s.Silent++
		return
	}
	s.Age = max(s.Age, seen.Age)
	if !seen.Known {
		s.Unknown++
	}
}

func (s *Survey) countMember(c *fleet.Cluster, m *fleet.Member, hint *message.VolumeHint) {
	s.Pressing = s.Pressing || hint.Leads && hint.Latency >= Slow
	s.Ailing = s.Ailing || hint.Lagging || hint.Floor.Starts > m.Starts
	if hint.Tuning.Outdated {
		s.Outdated++
	}
	if !hint.Serving {
		return
	}
	s.Serving++
	if hint.Latency >= message.SickAfter {
		s.Sick++
	}
	if hint.Latency >= message.HungAfter || hint.OutOfMirror {
		s.Hung++
	}
	s.Barred = s.Barred || hint.Barred
	s.Misadmits = s.Misadmits || hint.Limits != c.Spec.Limits || hint.ClientCA != c.Spec.ClientCA.Sum()
	s.Ailing = s.Ailing || s.Misadmits
	s.Mistuned = s.Mistuned || hint.Tuning != c.Spec.Tuning || hint.Bloated
}
