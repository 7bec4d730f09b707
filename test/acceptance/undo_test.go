package acceptance

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
)

func TestARestoreInPlaceUnderLoadCanBeUndoneWhole(t *testing.T) {
	t.Parallel()
	undoUnderLoad(t, true)
}

func TestARestoreThatNobodyWaitedForCanBeUndoneWhole(t *testing.T) {
	t.Parallel()
	undoUnderLoad(t, false)
}

// It shows only if some writes land between the archive's last segment and the seal.
func TestEachRevisionThatARestoreGaveUpCanBeRestored(t *testing.T) {
	t.Parallel()
	u, last := undoUnderLoad(t, true)
	var result error
	if out, err := u.try("restore", "shop", "--to-revision", fmt.Sprint(max(1, last-1)), "--as", "earlier", "--wait", "0"); err != nil {
		result = errors.New(out)
	}
	known.Bug{Name: "a-restore-that-nobody-waited-for", Symptom: fmt.Sprintf("; and revisions %d to %[1]d,", last)}.Sometimes(t, result)
}

// undoUnderLoad returns the last revision that was given up.
func undoUnderLoad(t *testing.T, waits bool) (u user, last fleet.Revision) {
	store := t.TempDir()
	u = up(t, "backups: {url: 'file://"+store+"', every: 720h}\nrebalance: false\nclusters: [{name: shop}]\n")
	shop := u.client("shop")
	var first int64
	u.eventually(func(c *assert.CollectT) {
		reply, err := shop.Put(t.Context(), "first", "v")
		require.NoError(c, err)
		first = reply.Header.Revision
	})
	u.run("backup", "shop")

	writing, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan []string, 1)
	go func() {
		var acknowledged []string
		for i := 0; writing.Err() == nil; i++ {
			ctx, cancel := context.WithTimeout(writing, 2*time.Second)
			if reply, err := shop.Put(ctx, fmt.Sprint("k", i), "v"); err == nil && reply.Header.Revision < evidence.RevisionLeap {
				acknowledged = append(acknowledged, fmt.Sprint("k", i))
			}
			cancel()
			time.Sleep(5 * time.Millisecond)
		}
		done <- acknowledged
	}()
	restore := []string{"restore", "shop", "--to-revision", fmt.Sprint(first), "--accept-data-loss", "--reason", "a mistake"}
	if waits {
		u.run(restore...)
	} else {
		u.run(append(restore, "--wait", "0")...)
		u.eventually(func(c *assert.CollectT) {
			done, _ := filepath.Glob(filepath.Join(store, "shop", "*.given-up-*")) // the pattern is valid
			require.NotEmpty(c, done)
		})
	}
	stop()

	for _, era := range report[struct{ Eras []fleet.Era }](t, u, "backups", "shop").Eras {
		if era.To.Revision < evidence.RevisionLeap {
			last = max(last, era.To.Revision)
		}
	}
	u.run("restore", "shop", "--to-revision", fmt.Sprint(last), "--as", "undone")
	acknowledged := <-done
	u.eventually(func(c *assert.CollectT) {
		reply, err := u.client("undone").Get(t.Context(), "first")
		require.NoError(c, err)
		require.Len(c, reply.Kvs, 1)
	})
	keys, _ := u.contents("undone")
	for _, key := range acknowledged {
		require.Equal(t, "v", keys[key], key)
	}
	return u, last
}

func TestARestoreCanBeUndoneWholeAfterADeletion(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, siteOn(store)+"clusters: [{name: shop}]")
	u.awaitArchived(u.put(u.etcd(), "first"))
	u.run("restore", "shop", "--latest", "--accept-data-loss", "--reason", "a mistake", "--wait", "0")
	u.await(message.Healthy, 2)
	u.run("delete", "shop", "--destroy-data")
	done, _ := filepath.Glob(filepath.Join(store, "shop", "*.given-up-*")) // the pattern is valid
	require.NotEmpty(t, done)
}
