package standbys

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"requorum/internal/control/admin"
	"requorum/internal/control/adopter"
	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/restoring"
	"requorum/internal/wire/api"
)

// surveyEvery spaces the readings of the source's journal and snapshots, while its archive shows nothing amiss.
const surveyEvery = 10 * time.Second

// A seed that fails is tried again after ever longer waits, since each try downloads the database.
const firstSeedRetry, lastSeedRetry = 2 * time.Second, 15 * time.Minute

// following is what a follower remembers of the source.
type following struct {
	// ending is what the source's store could restore when it was last surveyed.
	ending   backup.Ending
	surveyed time.Time
	// stuck is when the copy was first seen to be outrun with no entry to take, or zero.
	stuck time.Time
	// seedFailure is that of the last try, and no other is made before seedAt.
	seedFailure error
	seedAt      time.Time
	seedRetry   time.Duration
}

// declined is a reason why the source does not mind the standby, which only a person can remove.
type declined struct{ error }

func sourceOf(r standby.Record) backup.Cluster {
	return backup.Cluster{Name: r.Spec.Name, UID: r.Source}
}

// greet returns the source's answer, and asks for one if there is none.
func greet(ctx context.Context, store *backup.Store, r standby.Record) (*backup.StandbyAnswer, error) {
	answer, err := store.Answer(ctx, r.ID)
	if err != nil || answer != nil || r.Heard {
		return answer, err
	}
	if err := store.PutRequest(ctx, backup.StandbyRequest{ID: r.ID, Source: sourceOf(r), Home: r.Home}); err != nil {
		return nil, declined{fmt.Errorf("its source must be told of it, and that store takes no note (%w). In the source's fleet, run `requorum standby expect %s --id %s --store '%s'`", err, r.Spec.Name, r.ID, r.Home)}
	}
	return nil, errors.New("its source's fleet has yet to answer. That needs to be running, with all of the cluster's members, and to have finished its upgrade")
}

// survey reads all that the store has been told of the source, and keeps what a promotion will need.
func (f *follower) survey(ctx context.Context, store *backup.Store, r standby.Record) (standby.Record, error) {
	answer, err := greet(ctx, store, r)
	if err != nil {
		return r, err
	}
	answer = cmp.Or(answer, &backup.StandbyAnswer{Heard: r.Heard})
	account, err := store.Account(ctx, sourceOf(r))
	if err != nil {
		return r, err
	}
	if f.ending, err = store.Ending(ctx, account); err != nil {
		return r, err
	}
	bound, err := store.LeaseBound(ctx, sourceOf(r))
	if err != nil {
		return r, err
	}
	learn := func(r *standby.Record) *fleet.Refusal {
		r.Heard, r.Reached = answer.Heard, max(r.Reached, f.ending.History)
		r.LeaseBound = fleet.LeaseBound{Longest: max(r.LeaseBound.Longest, answer.LeaseBound.Longest, bound), Known: r.LeaseBound.Known || answer.LeaseBound.Known}
		if r.Copy == "" && answer.Heard && answer.Spec.Name == r.Spec.Name {
			r.Spec = admin.SpecOfStandby(answer.Spec)
		}
		return nil
	}
	if learnt := r; learn(&learnt) == nil && !reflect.DeepEqual(learnt, r) {
		r, err = f.update(ctx, learn)
	}
	switch {
	case err != nil:
		return r, err
	case !account.Deleted.IsZero():
		return r, declined{errors.New("its source has been deleted")}
	case !r.Heard:
		return r, declined{fmt.Errorf("its source's fleet says: %s", answer.Problem)}
	}
	f.surveyed = time.Now()
	return r, nil
}

// follow feeds the copy all that its source has archived since, or else finds out whether it needs a new one.
func (f *follower) follow(ctx context.Context, r standby.Record, c fleet.Cluster) error {
	store, err := f.storeAt(ctx, r.From)
	if err != nil {
		return err
	}
	state, err := f.feeder.State(ctx, c)
	switch {
	case err != nil:
		return err
	case state.Copy == nil:
		return errors.New("its cluster has been opened: repeat `requorum standby promote`")
	case state.Full:
		return errors.New("its cluster is over its quota, or has outgrown a disk")
	case c.History > r.Spec.Seed.Revision: // an override has moved its revisions away from the source's
		return f.seed(ctx, store, r, c.Spec)
	}
	f.report(r.ID, func(p *progress) { p.Revision = state.Revision })
	listed := time.Now()
	onward, err := store.OnwardFrom(ctx, sourceOf(r), state.Copy.At)
	if err != nil {
		return err
	} else if onward.Branch != r.Branch {
		return f.seed(ctx, store, r, c.Spec)
	}
	state, err = f.feed(ctx, store, r, c, state, onward.Segments)
	if errors.Is(err, adopter.ErrAlarm) || fleet.ReasonOf(err) == fleet.Diverged {
		return cmp.Or(f.seed(ctx, store, r, c.Spec), err)
	} else if err != nil {
		return err
	}
	if onward.Beyond || time.Since(f.surveyed) >= surveyEvery || r.Stage == standby.Promoting {
		if r, err = f.survey(ctx, store, r); err != nil {
			return err
		}
	}
	has, stored := standby.Reach{Last: state.Copy.At, Revision: state.Revision}, standby.Reach{Last: f.ending.Chain.End(), Revision: f.ending.Chain.Reaches().Revision}
	if f.stuck.IsZero() || len(onward.Segments) > 0 || !stored.Outruns(has) {
		f.stuck = time.Now()
	}
	switch {
	case standby.NeedsSeed(has, stored, f.ending.History, time.Since(f.stuck)):
		return f.seed(ctx, store, r, c.Spec)
	case onward.Beyond || f.ending.History > has.Revision:
		return fmt.Errorf("its source's backups go on past entry %s, and nothing in the store leads there yet", has.Last)
	}
	// Until the source has archived the entries that lead to a snapshot, the copy is as far as the archive.
	f.report(r.ID, func(p *progress) { p.Revision, p.level = state.Revision, listed })
	return nil
}

func (f *follower) feed(ctx context.Context, store *backup.Store, r standby.Record, c fleet.Cluster, state api.CopyState, segments []backup.Segment) (api.CopyState, error) {
	err := restoring.EachSegment(ctx, store, sourceOf(r), segments, func(g backup.Segment, contents backup.Contents) (err error) {
		if state, err = f.feeder.Feed(ctx, c, state, g.After, contents.Entries); err == nil && state.Revision < g.Revision {
			return fleet.Refuse(fleet.Diverged, "the copy has revision %d at entry %s, where its source had %d", state.Revision, g.Last, g.Revision)
		}
		return err
	})
	return state, err
}

// seedFirst waits for the source's answer, which has the spec.
func (f *follower) seedFirst(ctx context.Context, r standby.Record) error {
	store, err := f.storeAt(ctx, r.From)
	if err == nil {
		r, err = f.survey(ctx, store, r)
	}
	if err != nil {
		return err
	}
	return f.seed(ctx, store, r, r.Spec)
}

// seed puts the latest that the source's store can restore into this fleet's store. Only then does the record give up the old copy.
func (f *follower) seed(ctx context.Context, store *backup.Store, r standby.Record, spec fleet.Spec) error {
	if r.Stage != standby.Following || f.Hurrying() {
		return errors.New("it needs a new copy of its source, and recoveries go first")
	} else if time.Now().Before(f.seedAt) {
		return f.seedFailure
	}
	f.report(r.ID, func(p *progress) { p.Doing = standby.Seed })
	select {
	case f.seeding <- struct{}{}:
		defer func() { <-f.seeding }()
	case <-ctx.Done():
		return ctx.Err()
	}
	uid := admin.NewUID()
	stored, branch, err := f.makeSeed(ctx, store, r, spec, uid)
	if err == nil {
		spec.Seed, spec.Layout = &stored, nil
		if _, err = f.update(ctx, func(now *standby.Record) *fleet.Refusal { return now.Reseed(r.Copy, uid, spec, branch) }); fleet.ReasonOf(err) == fleet.Busy {
			_ = f.Backups.Delete(ctx, stored) // or it only takes up room
		}
	}
	if err == nil {
		f.following = following{}
		return nil
	}
	f.seedRetry = min(max(2*f.seedRetry, firstSeedRetry), lastSeedRetry)
	f.seedFailure, f.seedAt = err, time.Now().Add(f.seedRetry)
	return err
}

func (f *follower) makeSeed(ctx context.Context, store *backup.Store, r standby.Record, spec fleet.Spec, uid fleet.ClusterUID) (none fleet.Backup, _ backup.Branch, _ error) {
	source := sourceOf(r)
	before, err := store.OnwardFrom(ctx, source, f.ending.Chain.End()) // first, so that a fork in the meantime shows as a change
	if err == nil {
		_, err = f.survey(ctx, store, r)
	}
	chain := f.ending.Chain
	if err != nil {
		return none, 0, err
	} else if chain.End().Index == 0 {
		return none, 0, errors.New("its source has archived nothing yet")
	}
	if r.Copy == "" {
		if err := f.CheckAdoptee(ctx, spec, chain.Base.Bytes); err != nil {
			return none, 0, declined{err}
		}
	}
	if err := os.MkdirAll(f.scratch, 0o700); err != nil {
		return none, 0, err
	}
	dir := filepath.Join(f.scratch, string(uid))
	defer os.RemoveAll(dir)
	replay, err := restoring.Begin(ctx, store, source, chain.Base, dir)
	if err != nil {
		return none, 0, err
	}
	defer replay.Close()
	latest, seed := filepath.Join(dir, "latest.db"), filepath.Join(dir, "seed.db")
	if err := restoring.AddSegments(ctx, store, source, chain, restoring.Through(chain.End().Index), replay); err != nil {
		return none, 0, err
	} else if err := replay.FinishWithAlarms(latest); err != nil {
		return none, 0, err
	} else if err := makeStandby(latest, seed, r.Source, uid); err != nil {
		return none, 0, err
	}
	stored, err := f.Backups.Put(ctx, backup.Cluster{Name: r.Spec.Name, UID: backup.Imported}, seed, 0)
	return stored, before.Branch, err
}

// makeStandby refuses a database whose next entries would have another effect in the copy than they had in the source.
func makeStandby(latest, seed string, source, uid fleet.ClusterUID) error {
	if note, err := etcddb.FollowingIn(latest); err != nil {
		return err
	} else if note != nil && note.Of == source {
		return declined{errors.New("its source is itself a standby, or is still being adopted")}
	}
	snapshot, err := etcddir.OpenSnapshot(latest, false)
	if err != nil {
		return err
	} else if len(snapshot.Alarms) > 0 {
		return errors.New("its source is over its quota or disputed, and can be followed again once that has ended")
	}
	return snapshot.MakeStandby(seed, uid)
}
