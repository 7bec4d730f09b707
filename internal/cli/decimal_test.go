package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANumberWithLeadingZerosIsDecimal(t *testing.T) {
	for _, c := range []struct {
		command           []string
		flag, given, want string
	}{
		{[]string{"restore"}, "to-revision", "010", "10"},
		{[]string{"restore"}, "to-revision", "00090", "90"},
		{[]string{"restore"}, "to-revision", "1000", "1000"},
		{[]string{"restore"}, "to-revision", "00", "0"},
		{[]string{"import"}, "priority", "-010", "-10"},
		{[]string{"console"}, "port", "08080", "8080"},
		{[]string{"sim", "model"}, "clusters", "0100", "100"},
		{[]string{"drill"}, "seed", "0x10", "16"},
	} {
		cmd, _, err := newRoot(&globals{}).Find(c.command)
		require.NoError(t, err)
		require.NoError(t, cmd.ParseFlags([]string{"--" + c.flag, c.given}), c)
		require.Equal(t, c.want, cmd.Flag(c.flag).Value.String(), c)
	}
}
