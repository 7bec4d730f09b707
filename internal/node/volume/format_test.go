package volume_test

import (
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/volume"
)

func fileOf(version int, fields string) []byte {
	return fmt.Appendf(nil, `{"version":%d,%s,"checksum":%d}`, version, fields, crc32.ChecksumIEEE([]byte("{"+fields+"}")))
}

func TestAManifestFromBeforeAFieldWasAddedIsSound(t *testing.T) {
	m, fault := volume.Parse(fileOf(1, `"starts":7`))
	require.Nil(t, fault)
	require.Equal(t, volume.Manifest{Starts: 7}, m)
}

func TestAManifestWithALaterFieldIsNeitherDamagedNorUsed(t *testing.T) {
	for _, fields := range []string{`"starts":7,"later":1`, `"identity":{"uid":"u","later":1}`} {
		_, fault := volume.Parse(fileOf(2, fields))
		require.Equal(t, fleet.Unchecked, fault.Reason)
		require.Contains(t, fault.Detail, `"later"`)
	}
}
