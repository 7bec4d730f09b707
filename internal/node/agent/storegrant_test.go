package agent

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/node/leasing"
)

func TestTheStoresGrantOutlastsARestartAndIsVoidInACopyOfTheDisk(t *testing.T) {
	dir, copied, away := t.TempDir(), t.TempDir(), leasing.NewOperators("m", nil, nil)
	g := loadStoreGrant(dir, away)
	g.grant = message.StoreGrant{Installation: "here", Recipient: "age1"}
	g.save()
	require.Equal(t, g.grant, loadStoreGrant(dir, away).grant)
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	require.Equal(t, message.StoreGrant{Recipient: "age1"}, loadStoreGrant(copied, away).grant)
}
