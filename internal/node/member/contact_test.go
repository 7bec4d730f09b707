package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

func TestAMemberThatHasJustBootedHasNotBeenQuietSinceItsMachineDid(t *testing.T) {
	var h hearing
	booted := api.Uptime(0).Add(time.Hour)
	require.Zero(t, h.quiet(booted))
	require.Equal(t, time.Second, h.quiet(booted.Add(time.Second)))
}
