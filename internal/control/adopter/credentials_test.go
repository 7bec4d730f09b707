package adopter

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

// revivedAbort is a finished abort that a second rebuild has brought back. The adoption had gone on, and taken the old cluster's quorum.
func revivedAbort(t *testing.T) adoption.Record {
	old := startLone(t)
	old.fence(t, "")
	r := old.record
	r.Stage, r.Owner = adoption.Aborted, ""
	r.Doubt(7)
	return r
}

func TestAnAbortThatARebuildBringsBackGetsItsCredentialsFromTheCopy(t *testing.T) {
	t.Parallel()
	s := startShop(t, revivedAbort(t), api.CopyState{Copy: new(adoption.Copy)})
	s.Self, s.Scratch, s.Living = "op0", t.TempDir(), func() []fleet.OperatorID { return nil }
	r := s.cached("shop")
	s.word.Store(&api.CopyWord{Follows: true, OldID: r.OldID, Source: adoption.Source{Endpoints: r.Source.Endpoints, User: "root", Password: "root"}})
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() { _ = s.attempt().run(ctx); close(ended) }() // the record shows how it went
	defer func() { stop(); <-ended }()
	require.Eventually(t, func() bool { return s.cached("shop").Owner != "" }, adoption.Patience, reviewEvery)
	require.Equal(t, "root", s.cached("shop").Source.Password)
}

func TestAnAbortThatARebuildBringsBackTakesCredentialsWithNoQuorum(t *testing.T) {
	t.Parallel()
	r := revivedAbort(t)
	r.Claim("op0")
	s := startShop(t, r, api.CopyState{Copy: new(adoption.Copy)})
	r.Source.User, r.Source.Password = "root", "root"
	require.EventuallyWithT(t, func(c *assert.CollectT) { // a member that is slow counts as silent
		_, err := s.start(t.Context(), api.AdoptRequest{Spec: fleet.Spec{Name: "shop"}, Source: r.Source})
		require.NoError(c, err)
	}, adoption.Patience, reviewEvery)
	require.Equal(t, "root", s.cached("shop").Source.Password)
	require.Equal(t, adoption.Aborting, s.cached("shop").Stage)
}

func TestTheLedgerIsNotGivenTheOldClustersKeys(t *testing.T) {
	t.Parallel()
	s := startShop(t, adoption.Record{Stage: adoption.Copying, Source: adoption.Source{Peer: adoption.Keys{Key: "private"}}}, api.CopyState{})
	stored, err := s.Store.Adoptions(t.Context(), 0)
	require.NoError(t, err)
	if stored[0].Source.Peer.Key == "private" {
		err = errors.New("the ledger has a key in the clear")
	}
	known.Bug{Name: "an-old-clusters-keys-stay-in-the-ledger", Symptom: "in the clear"}.Always(t, err)
}
