package review

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestAnOutageNamesNoLossThatAReturningVolumeAverted(t *testing.T) {
	planned := &fleet.Override{Block: fleet.Block{Source: "shop.1", LostRevisions: 12}}
	outages := Outages(api.History{Certificates: []fleet.Certificate{
		{Generation: 2, Case: fleet.Case{Opened: 1}, Origin: fleet.Origin{Source: "shop.2"}, Override: planned},
	}})
	require.Len(t, outages, 1)
	require.Zero(t, outages[0].Override.Block.LostRevisions)
}
