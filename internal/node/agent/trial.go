package agent

import (
	"context"
	"errors"
	"net/http"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/rows"
	"requorum/internal/node/backup"
	"requorum/internal/node/sums"
	"requorum/internal/wire/api"
)

// listRestoredRows makes what `restore --latest` would, and stores nothing. It refuses with Damaged if that fails,
// whatever the cause, so that its caller can tell a finding from a call that was not made.
func (a *agent) listRestoredRows(ctx context.Context, ref message.ClusterRef, w http.ResponseWriter) error {
	store, err := a.archiveStore()
	if err != nil {
		return err
	}
	scratch, release, err := a.takeSpool()
	if err != nil {
		return err
	}
	defer release()
	table, err := a.restoreLatest(ctx, store, backup.Cluster{Name: ref.Cluster, UID: ref.UID}, scratch)
	if err != nil {
		return fleet.Refuse(fleet.Damaged, "on %s: %v", a.machine, err)
	}
	heading, all := table.Rows(table.Heading().End)
	heading.Mark = rows.Mark{} // a replay's running sum may have begun elsewhere than a member's
	if api.WriteRows(w, heading, all) != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (a *agent) restoreLatest(ctx context.Context, store *backup.Store, c backup.Cluster, scratch string) (*sums.Table, error) {
	base, segments, err := store.Latest(ctx, c)
	if err != nil {
		return nil, err
	}
	chain := backup.NewChain(base, segments)
	if chain.End().Index == 0 {
		return nil, errors.New("the store has neither a snapshot nor the start of the log")
	}
	result, err := replayChain(ctx, store, c, chain, fleet.Moment{}, scratch)
	if err != nil {
		return nil, err
	}
	return sums.Read(result)
}
