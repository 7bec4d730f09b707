package access

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

func TestKeysDifferIfTheyAreMissingOrChanged(t *testing.T) {
	// Each pair of letters is a key and its contents.
	list := func(pairs, tail string) *keyList {
		var lines bytes.Buffer
		for i := 0; i < len(pairs); i += 2 {
			require.NoError(t, json.NewEncoder(&lines).Encode(api.KeySum{Key: []byte{pairs[i]}, Sum: uint32(pairs[i+1])}))
		}
		lines.WriteString(tail)
		return &keyList{lines: json.NewDecoder(&lines)}
	}
	first, count, err := differingKeys([]*keyList{list("a1b1c1e1", ""), list("b1c2d1e1f1", ""), list("b1c1e1", "")}, 3)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("a"), []byte("c"), []byte("d")}, first)
	require.Equal(t, 4, count)

	_, _, err = differingKeys([]*keyList{list("a1b1", ""), list("a1", `{"key":`)}, 3)
	require.Error(t, err, "a list that is cut short is not one that lacks keys")
}
