package evidence

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

const population = 6

// roster is a membership kept the naive way: each member's role and URL, and who has ever left.
type roster struct {
	learner, removed map[int]bool
	url              map[int]int
}

// apply is etcd's validation, written out case by case.
func (r roster) apply(kind fleet.ChangeKind, n, url int) {
	_, member := r.url[n]
	taken := false
	for other, theirs := range r.url {
		taken = taken || other != n && theirs == url
	}
	switch {
	case r.removed[n]:
	case (kind == fleet.AddVoter || kind == fleet.AddLearner) && !member && !taken:
		r.url[n], r.learner[n] = url, kind == fleet.AddLearner
	case kind == fleet.Promote && member:
		r.learner[n] = false
	case kind == fleet.UpdateURL && member && !taken:
		r.url[n] = url
	case kind == fleet.Remove && member:
		delete(r.url, n)
		r.removed[n] = true
	}
}

func (r roster) voters() (set uint) {
	for n := range maps.Keys(r.url) {
		if !r.learner[n] {
			set |= 1 << n
		}
	}
	return set
}

// halfIsUnheard tries every set of voters for one that has half of them and no witness. Half
// is too many: the witnesses are then no majority, and may all have missed a commit.
func halfIsUnheard(voters, sealed uint) bool {
	for quorum := range uint(1 << (population + 1)) {
		if quorum&^voters == 0 && quorum&sealed == 0 && 2*bits.OnesCount(quorum) >= bits.OnesCount(voters) {
			return true
		}
	}
	return false
}

func TestRule3AgreesWithANaiveOracle(t *testing.T) {
	kinds := []fleet.ChangeKind{fleet.AddVoter, fleet.AddLearner, fleet.Promote, fleet.Remove, fleet.UpdateURL}
	random := rand.New(rand.NewPCG(3, 3))
	outcomes := map[bool]int{}
	for range 30_000 {
		r := roster{map[int]bool{}, map[int]bool{}, map[int]int{}}
		var numbers []int
		for n := 1; n <= population; n++ {
			if role := random.IntN(6); role < 4 {
				r.url[n], r.learner[n] = n, role == 0
				numbers = append(numbers, map[bool]int{false: n, true: -n}[role == 0])
			}
		}
		// voters[i] is the membership once the log is applied up to entry 10+i.
		voters := []uint{r.voters()}
		var changes []fleet.LoggedChange
		for i := range random.IntN(5) {
			kind, n, url := kinds[random.IntN(len(kinds))], 1+random.IntN(population), 1+random.IntN(2*population)
			logged := change(kind, n, 11+i)
			if kind != fleet.Promote && kind != fleet.Remove {
				logged.URLs = urls(url)
			}
			r.apply(kind, n, url)
			changes, voters = append(changes, logged), append(voters, r.voters())
		}
		committed := random.IntN(len(voters))
		c, sealed := withFloor(caseOf(), 9, fleet.Floor{Commit: at(1, 10+committed)}), uint(0)
		for n := 1; n <= population; n++ {
			if random.IntN(3) > 0 {
				c.Witnesses, sealed = append(c.Witnesses, witness(n, tail(at(1, 10+len(changes))), knows(members(numbers...), changes...))), sealed|1<<n
			}
		}
		safe := true
		for _, set := range voters[committed:] {
			safe = safe && !halfIsUnheard(set, sealed)
		}
		require.Equal(t, safe, Judge(c).Origin != nil, "members %v, changes %v, committed %d, sealed %b", numbers, changes, 10+committed, sealed)
		outcomes[safe]++
	}
	require.Greater(t, min(outcomes[true], outcomes[false]), 5000)
}
