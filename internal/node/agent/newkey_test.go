package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"requorum/internal/lab/slow"
)

func TestAClusterThatIsMadeJustAfterAKeyWasAddedStoresNothingInTheClear(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	earlier, _ := archiving(t, w)
	firstSegmentOf := func(name string) string {
		var found []string
		w.eventually("it is archived", func() bool {
			found, _ = filepath.Glob(filepath.Join(earlier.BackupURL, "~log", name, "*", "*.gz")) // the pattern is valid
			return len(found) > 0
		})
		stored, err := os.ReadFile(found[0])
		require.NoError(t, err)
		return string(stored)
	}
	firstSegmentOf("shop") // so the agent has just heard that there is no key

	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	for _, o := range w.operators {
		o.set(func() { o.store.Recipient = key.Recipient().String() })
	}
	earlier.create("later")
	require.True(t, strings.HasPrefix(firstSegmentOf("later"), "age-encryption"), "the segment is not encrypted")
}
