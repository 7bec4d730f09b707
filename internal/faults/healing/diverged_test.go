package healing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/api"
	"requorum/internal/drill"
	"requorum/internal/fleet"
)

// In each cluster one member's database is altered while it is stopped. The drill reads every
// preloaded value back in the end, so the wrong one must not have won.
func TestDivergedCopies(t *testing.T) {
	pause := func(p patient) { p.whole(); p.pause() }
	run(t, `
fleet: {rebalance: false, clusters: [{name: follower}, {name: leader}, {name: split}]}
groups: [{name: follower, data: 1MB}, {name: leader, data: 1MB}, {name: split, data: 1MB}]
`,
		cases{"follower": pause, "leader": pause, "split": pause}.step(t),
		drill.Step{Do: drill.Corrupt, Damage: drill.WrongValue, Members: drill.Followers, Count: 1},
		cases{
			"follower": func(p patient) { p.outvoted(p.altered()) },
			"leader": func(p patient) {
				wrong := p.altered()
				p.crown(wrong.Volume)
				p.outvoted(wrong)
			},
			"split": oneAgainstOne,
		}.step(t))
}

// altered returns the member whose database was changed, once it answers again.
func (p patient) altered() drill.Member {
	var wrong drill.Member
	p.until("it runs again", func() bool {
		wrong = p.members(drill.Previous)[0]
		return wrong.PID != 0
	})
	client := p.dial(wrong.ClientURL)
	p.until("it answers", func() bool { return p.answers(client) })
	return wrong
}

func (p patient) outvoted(wrong drill.Member) {
	client, serial, began := p.dial(wrong.ClientURL), p.record().Serial, time.Now()
	p.resume()
	p.until("it is found out", func() bool {
		m := new(p.record()).Member(wrong.Volume)
		return m == nil || m.Unsound()
	})
	p.measure("found", began)
	p.until("it answers no client", func() bool { return !p.answers(client) })
	require.Equal(p, serial+1, p.replaced(wrong.Volume, began).Serial, "only it is replaced")
}

// oneAgainstOne loses the third copy while the wrong one leads. The replacement is copied from the
// leader and agrees with it, which must not outvote the right copy.
func oneAgainstOne(p patient) {
	wrong := p.altered()
	p.crown(wrong.Volume)
	others := slices.DeleteFunc(p.members(drill.All), func(m drill.Member) bool { return m.Volume == wrong.Volume })
	right, lost, client, began := others[0], others[1], p.dial(wrong.ClientURL), time.Now()
	p.wipe(lost)
	p.resume()
	var r fleet.Cluster
	p.until("the copies are compared", func() bool {
		r = p.record()
		return r.Dispute != "" || r.Member(wrong.Volume) == nil || slices.ContainsFunc(r.Members, fleet.Member.Unsound)
	})
	require.False(p, r.Member(right.Volume).Unsound())
	// If a busy host brought an election about, the right copy was the one copied, and has won.
	if r.Dispute != "" {
		p.measure("a person is asked", began)
		time.Sleep(watchFor)
		r = p.record()
		require.True(p, r.Settled() && r.Dispute != "", "nothing is decided without a person")
		require.True(p, r.HasRetired(lost.Volume), "no volume is deleted while the copies differ")
		began = time.Now()
		order(p, api.Replace, api.ReplaceRequest{Volume: wrong.Volume, Reason: "its value is wrong", WrongData: true})
	}
	p.until("it answers no client", func() bool { return !p.answers(client) })
	r = p.replaced(wrong.Volume, began)
	require.NotNil(p, r.Member(right.Volume))
	require.Empty(p, r.Dispute)
}
