package api

import (
	"encoding/json"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

// Every field is drawn at random, so one that is added and not packed fails here.
func TestHintsSurvivePacking(t *testing.T) {
	require.NoError(t, quick.Check(func(a, b VolumeHint) bool {
		sent, got := Report{Volumes: VolumeHints{a, {}, b}}, Report{}
		text, err := json.Marshal(sent)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &got))
		require.Equal(t, sent, got)
		return true
	}, nil))
}

func TestAHintThatIsCutShortIsRefused(t *testing.T) {
	text, err := VolumeHints{{Volume: "shop.1", Member: 1 << 32}}.MarshalText()
	require.NoError(t, err)
	for n := 1; n < len(text); n++ {
		require.Error(t, new(VolumeHints).UnmarshalText(text[:n]), n)
	}
}
