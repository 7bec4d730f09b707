package orchestrator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/scheduling"
)

// platform has one volume, whose version is the count of its changes.
type platform struct {
	Scheduler
	*Feed
	volume   scheduling.Volume
	listings int
}

func (p *platform) change() {
	p.volume = scheduling.Volume{ID: "a.1", Version: p.volume.Version + 1}
	p.Note(Change{Volume: p.volume})
}

func (p *platform) Watch(ctx context.Context, after Mark) (Changes, error) {
	return p.After(ctx, after, 500, 0), nil
}

func (p *platform) Machines(context.Context) ([]scheduling.Machine, error) { return nil, nil }

func (p *platform) Volumes(context.Context) ([]scheduling.Volume, error) {
	p.listings++
	p.change() // so that the listing is ahead of the first change that follows it
	p.change()
	return []scheduling.Volume{p.volume}, nil
}

func TestAFollowerListsOnlyWhenItsPlaceIsLost(t *testing.T) {
	p, followed := &platform{Feed: new(Feed)}, new(Copy)
	follow := func(changes, listings int) {
		for range changes {
			p.change()
		}
		changed, err := followed.Update(t.Context(), p, func() {})
		require.NoError(t, err)
		require.Equal(t, p.volume, changed[len(changed)-1])
		require.Equal(t, []scheduling.Volume{p.volume}, followed.Volumes())
		require.Equal(t, listings, p.listings)
	}
	follow(0, 1)
	follow(0, 1)
	follow(kept, 1)
	follow(2*kept+1, 2)
	p.Feed = new(Feed)
	follow(4*kept, 3)
}
