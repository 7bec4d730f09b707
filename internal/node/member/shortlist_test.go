package member

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
)

// proofsOf counts the members that have synced a poll's proof since it was last called.
func proofsOf(members []*process) (proofs int) {
	for _, p := range members {
		if os.Remove(filepath.Join(p.Volume, ".proof")) == nil {
			proofs++
		}
	}
	return proofs
}

func TestAReadNeedsASyncOfOnlyAMajority(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client := members[1].client()
	// On a busy machine the majority can be late, and the third voter is then asked too.
	for began, inARow := time.Now(), 0; inARow < 3; {
		require.Less(t, time.Since(began), soon, "the third voter syncs for nearly every read")
		c.get(client, "k")
		time.Sleep(50 * time.Millisecond)
		if inARow++; proofsOf(members) != 2 {
			inARow = 0
		}
	}
}

// The leader asks one follower for its proofs and one for its marks. Each follower is stopped in turn, so it is one of those.
func TestNoCallWaitsLongForAVoterThatIsAskedFirst(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	client := members[0].client()
	for _, follower := range members[1:] {
		// A busy machine can make any try slow. Without the other voter's help, every try takes until the question is repeated.
		for began, took := time.Now(), askAgain; took >= askAgain/2; {
			require.Less(t, time.Since(began), soon, "the last try took %v", took)
			other := members[1]
			if follower == other {
				other = members[2]
			}
			other.signal(syscall.SIGSTOP)
			for i := range 3 {
				c.put(client, "k", fmt.Sprint(i))
			}
			other.signal(syscall.SIGCONT)
			last := members[0].state().Commit
			other.await(func(s message.MemberState) bool { return s.Commit >= last })

			follower.signal(syscall.SIGSTOP)
			stopped := time.Now()
			c.put(client, "k", "last")
			require.Equal(t, "last", c.get(client, "k"))
			took = time.Since(stopped)
			follower.signal(syscall.SIGCONT)
		}
	}
}
