package keystore

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// call is made of each store, and describes its answer.
type call func(*side) []string

// caller draws calls. Some seeds have a few hot keys, and some have many keys, or long ones, so that a run has many blocks.
type caller struct {
	*rand.Rand
	keys, padding int
	// ballast is how many keys are put first and never touched. With many, most merges leave the oldest run out.
	ballast int
}

func newCaller(seed uint64) caller {
	r := rand.New(rand.NewPCG(seed, 0))
	return caller{r, []int{3, 20, 300}[seed%3], []int{0, 150}[seed/3%2], []int{0, 3000}[seed%2]}
}

// key gives some that are prefixes of others.
func (c caller) key() []byte {
	n := c.IntN(c.keys)
	return fmt.Append(nil, "k", n, strings.Repeat("/", n%3*c.padding))
}

// keyRange is one key, a range that may be empty or backward, or all from a key on.
func (c caller) keyRange() (key, end []byte) {
	switch key = c.key(); c.IntN(8) {
	case 0:
		return []byte("k"), []byte{}
	case 1:
		return key, []byte{}
	case 2, 3:
		return key, c.key()
	case 4:
		return key, append(key[:len(key):len(key)], 0xff)
	}
	return key, nil
}

// revision is mostly one that can be read, and often at an edge.
func (c caller) revision(s *side) int64 {
	first, last := max(s.FirstRev(), 0), s.Rev()
	return []int64{0, first - 1, first, last, last + 1, first + c.Int64N(last-first+1), first + c.Int64N(last-first+1)}[c.IntN(7)]
}

func (c caller) lease(s *side) lease.LeaseID {
	if id := leaseIDs[c.IntN(len(leaseIDs))]; c.IntN(3) == 0 && s.leases.Lookup(id) != nil {
		return id
	}
	return lease.NoLease
}

func (c caller) rangeCall(s *side) func(*side, mvcc.ReadView) []string {
	key, end := c.keyRange()
	o := mvcc.RangeOptions{Rev: c.revision(s), Limit: c.Int64N(5) - 1, CountOnly: c.IntN(6) == 0, FastKeysOnly: c.IntN(3) == 0, WithTotalCount: c.IntN(2) == 0}
	return func(s *side, from mvcc.ReadView) []string { return s.read(from, key, end, o) }
}

func (c caller) read(s *side) call {
	read, mode := c.rangeCall(s), mvcc.ReadTxMode(1+c.IntN(2))
	return func(s *side) []string {
		t := s.Read(mode, traceutil.TODO())
		defer t.End()
		return append(read(s, t), fmt.Sprint(t.FirstRev(), t.Rev()))
	}
}

// transaction may put, delete and read one key several times.
func (c caller) transaction(s *side) call {
	var steps []func(*side, mvcc.TxnWrite) []string
	for range []int{1, 1, 1, 2, 5, 40}[c.IntN(6)] {
		key, end := c.keyRange()
		switch kind := c.IntN(10); {
		case kind < 7:
			key, value, id := c.key(), fmt.Append(nil, c.Uint32())[:c.IntN(2)*2], c.lease(s)
			steps = append(steps, func(_ *side, t mvcc.TxnWrite) []string { return []string{fmt.Sprint(t.Put(key, value, id))} })
		case kind < 9:
			if c.IntN(8) > 0 {
				key, end = c.key(), nil
			}
			steps = append(steps, func(_ *side, t mvcc.TxnWrite) []string { return []string{fmt.Sprint(t.DeleteRange(key, end))} })
		default:
			read := c.rangeCall(s)
			steps = append(steps, func(s *side, t mvcc.TxnWrite) []string { return read(s, t) })
		}
	}
	return func(s *side) (all []string) {
		t := s.Write(traceutil.TODO())
		defer t.End()
		for _, step := range steps {
			all = append(all, step(s, t)...)
		}
		return append(all, fmt.Sprint(t.Rev(), len(t.Changes())))
	}
}

func (c caller) putBallast(s *side) []string {
	t := s.Write(traceutil.TODO())
	defer t.End()
	for n := range c.ballast {
		t.Put(fmt.Append(nil, "ballast", n), nil, lease.NoLease)
	}
	return nil
}

func (c caller) grantOrRevoke() call {
	id, grant := leaseIDs[c.IntN(len(leaseIDs))], c.IntN(3) > 0
	return func(s *side) []string {
		if grant {
			_, err := s.leases.Grant(id, 3600)
			return []string{fmt.Sprint(err)}
		}
		return []string{fmt.Sprint(s.leases.Revoke(id), s.Rev())}
	}
}

// compaction leaves our sweep running. etcd's is waited for, since it may end a read that has begun.
func (c caller) compaction(s *side) call {
	revision := c.revision(s)
	return func(s *side) []string {
		done, err := s.Compact(traceutil.TODO(), revision)
		if err == nil && s.pace == (Pace{}) {
			await(s.t, done)
		}
		return []string{fmt.Sprint(err, s.FirstRev())}
	}
}

// change draws a call that is replicated.
func (c caller) change(s *side) call {
	switch kind := c.IntN(100); {
	case kind < 85:
		return c.transaction(s)
	case kind < 94:
		return c.grantOrRevoke()
	}
	return c.compaction(s)
}

// hash waits for the sweep if the answer depends on it, which is so in etcd too when no key is left.
func hash(revision int64) call {
	return func(s *side) []string {
		if found, _ := s.Range(s.t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{Rev: revision, CountOnly: true}); found.Count < 50 {
			s.settle()
		}
		sum, latest, err := s.HashStorage().HashByRev(revision)
		return []string{fmt.Sprint(sum, latest, err)}
	}
}
