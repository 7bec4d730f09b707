package restate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The lone voter's volume has gone back to before its recovery, and its mirrors are lost.
func TestARebuildDoesNotGoOnBehindTheArchive(t *testing.T) {
	found := Findings{Volumes: whole(1, 3), Stored: []Stored{{UID: uid, Archived: 2}}}
	held := with(running(1, 3), found)
	require.NotNil(t, held.Hold)
	require.Equal(t, held.Hold.Plan, with(held, found).Hold.Plan)
	require.NotNil(t, with(held, Findings{Volumes: found.Volumes, StoreUnread: true}).Hold)
	found.Volumes = whole(2, 3)
	require.Nil(t, with(held, found).Hold)
}
