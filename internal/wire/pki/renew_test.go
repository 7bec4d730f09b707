package pki

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACertificateIsRenewedTwoThirdsThroughItsLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		authority, err := CreateAuthority(t.TempDir())
		require.NoError(t, err)
		dir, id, began := Dir(filepath.Join(t.TempDir(), "agent")), Identity{Role: Agent, Name: "m1"}, time.Now()
		require.NoError(t, authority.Issue(dir, id))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		asked := make(chan time.Duration, 1000)
		go dir.KeepFresh(ctx, func(ctx context.Context, key []byte) (Signed, error) {
			asked <- time.Since(began)
			switch age := time.Since(began); {
			case age < 62*day:
				return Signed{}, errors.New("no operator answers")
			case age < 64*day:
				return Signed{Cert: []byte("junk")}, nil
			}
			return authority.Signer(id)(ctx, key)
		})

		time.Sleep(63 * day)
		require.Equal(t, 60*day, <-asked)
		_, expiry := dir.Deadlines()
		require.Equal(t, 90*day, expiry.Sub(began), "a failed renewal leaves the old certificate")
		time.Sleep(2 * day)
		_, expiry = dir.Deadlines()
		require.Equal(t, (64+90)*day, expiry.Sub(began))
	})
}

func TestACertificateFromAWrongClockIsNeitherTakenNorKept(t *testing.T) {
	authorityDir, dir, id := t.TempDir(), Dir(filepath.Join(t.TempDir(), "agent")), Identity{Role: Agent, Name: "m1"}
	// Each bubble's clock begins at the same time, so the second has gone back.
	var early Signed
	synctest.Test(t, func(t *testing.T) {
		authority, err := CreateAuthority(authorityDir)
		require.NoError(t, err)
		key, err := dir.PublicKey()
		require.NoError(t, err)
		time.Sleep(61 * 24 * time.Hour)
		early, err = authority.Sign(key, id)
		require.NoError(t, err)
	})
	synctest.Test(t, func(t *testing.T) {
		authority, err := LoadAuthority(authorityDir)
		require.NoError(t, err)
		requireCurrent := func() {
			_, expiry := dir.Deadlines()
			require.Equal(t, DefaultLife, time.Until(expiry))
		}
		require.NoError(t, dir.Install(early))
		require.NoError(t, dir.RenewIfDue(t.Context(), authority.Signer(id)))
		requireCurrent()

		err = dir.Renew(t.Context(), func(context.Context, []byte) (Signed, error) { return early, nil })
		require.ErrorContains(t, err, "this clock or its signer's is wrong")
		requireCurrent()
	})
}
