package mirrored_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

func (m *member) Stored(from, _ fleet.Index, _ int64) (log fleet.Log, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.stored) == 0 {
		return log, nil
	}
	log = fleet.LogAt(first)
	for _, e := range slices.Concat(m.stored, m.log) {
		log = log.Append(e.Term)
	}
	return log.After(from), nil
}

func (m *member) ReadStored(part fleet.Log, _ int64) ([]mirror.Entry, error) {
	const atOnce = 7
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Concat(m.stored, m.log)[part.Base.Index-first.Index : min(part.Last.Index, part.Base.Index+atOnce)-first.Index], nil
}

func TestAMirrorReachesBackToEntriesThatOnlyTheFilesHave(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			k := newMachine(t)
			m := behindBy(t, k, 40)
			all := m.log
			m.stored, m.log, m.base = all[:30], all[30:], first.Index+30
			m.opening.Store(true)
			k.slow = time.Second
			m.Note(self, noted)
			if interrupted {
				time.Sleep(5 * k.slow / 2)
				require.False(t, m.Status()[0].Aligned)
				k.stop()
				k.start()
			}
			require.NoError(t, m.Aligned(t.Context()))
			require.Equal(t, first.Index, m.Status()[0].Base)
			_, entries := k.sealed(first)
			require.Equal(t, all, entries)
		})
	}
}
