package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// It has every field that the voting among copies once kept.
func TestADisputedRecordOfTheFirstReleaseOpensAndIsStillDisputed(t *testing.T) {
	const stored = `{"format":1,"data":{"uid":"u","spec":{"name":"a","members":3},"generation":1,"phase":"Open","opened":1,"serial":4,
		"members":[{"volume":"a.1","id":4294967297,"role":"voter","side":1,"overwrites":2},
		{"volume":"a.2","id":4294967298,"role":"voter","side":2,"doubted":true},
		{"volume":"a.4","id":4294967300,"role":"voter","copied":true,"evict":{"why":"wrong","unsound":true}}],
		"retired":[{"volume":"a.3","member":4294967299,"why":"lost","side":3}],"dispute":"its copies differ","rulings":5}}`
	s, err := decode[fleet.Cluster]("cluster/a", []byte(stored))
	require.NoError(t, err)
	require.Equal(t, "its copies differ", s.Data.Dispute)
	require.True(t, s.Data.Member("a.4").Unsound() && s.Data.HasRetired("a.3"))
}
