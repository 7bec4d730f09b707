package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The SDK warns of each reply that has no checksum, as this server's have none.
func TestTheSDKWritesNothingIntoTheLog(t *testing.T) {
	f := newFaultyS3(t)
	log, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	defer log.Close()
	defer func(was *os.File) { os.Stderr = was }(os.Stderr)
	os.Stderr = log

	s := openUnmarked(t, "s3://bucket"+f.query)
	require.NoError(t, s.write(t.Context(), "key", []byte("value")))
	_, err = s.readAll(t.Context(), "key")
	require.NoError(t, err)
	written, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.Empty(t, string(written))
}
