package agent

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// The operators hear only agents, so their verdict can be wrong about members. An heir therefore acts only if a member has
// missed the majority too. That is its own, or the survivor that it follows, since a follower hears nobody but its leader.

// alarmPatience is how long a word waits for that. The word may come before the member has checked.
const alarmPatience = 250 * time.Millisecond

// awaitAlarm reports whether the heir may act on a word. It returns at once if the answer to the word no longer depends on that.
func (a *agent) awaitAlarm(s *slot, word message.Word) (alarm bool) {
	will := word.Record.Will
	var awaited bool
	var leader fleet.MemberID
	a.locked(func() {
		if awaited, alarm = s.wills.Awaits(word), s.alarmed(); s.proc != nil {
			leader = s.proc.state.Leader
		}
	})
	if !awaited || alarm {
		return alarm
	}
	ctx, cancel := context.WithTimeout(a.life, alarmPatience)
	defer cancel()
	answers, asked := make(chan bool, len(will.Voters)), 0
	for _, voter := range will.Voters {
		req := api.AlarmRequest{Volume: voter.Volume, Tenure: voter.Tenure, Down: will.Exposed()}
		switch {
		case voter.Volume == s.id:
			go func() {
				up, _ := a.watchAlarm(ctx, req) // an error is no alarm
				answers <- up
			}()
		case voter.Member == leader && voter.Tenure != "":
			go func() {
				up, _ := api.AwaitAlarm.Call(ctx, a.sharer.client, word.Agents[voter.Site.Machine], req)
				answers <- up
			}()
		default:
			continue
		}
		asked++
	}
	for range asked {
		if <-answers {
			return true
		}
	}
	return false
}

// watchAlarm returns as soon as a member's alarm is up, or after alarmPatience. The word may have overtaken the news of
// what is down, so the member is told whom to look for.
func (a *agent) watchAlarm(ctx context.Context, req api.AlarmRequest) (up bool, _ error) {
	if err := a.expectTenure(message.TestifyRequest{VolumeRef: message.VolumeRef{Volume: req.Volume}, Tenure: req.Tenure}); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, alarmPatience)
	defer cancel()
	for told := false; ; told = true {
		var news <-chan struct{}
		a.locked(func() {
			if s := a.slots[req.Volume]; s != nil && s.proc != nil {
				up, news = s.alarmed(), s.proc.nextState()
			}
		})
		if up || news == nil {
			return up, nil
		} else if !told {
			a.tellMembers(map[fleet.VolumeID]message.Down{req.Volume: {Members: req.Down}})
		}
		select {
		case <-news:
		case <-ctx.Done():
			return false, nil
		}
	}
}

// alarmed reports whether the volume's member says that it hears no majority. It needs agent.mu.
func (s *slot) alarmed() bool {
	return s.proc != nil && s.proc.state.Alarm && time.Since(s.proc.heard) < silentAfter
}
