package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A program that can't take the ports over must not find them held.
func TestAGatewaysPortsAreHeldByTheProgramThatIsInstalledNow(t *testing.T) {
	installed := filepath.Join(t.TempDir(), "requorum")
	require.NoError(t, os.Symlink("/bin/echo", installed))
	startedAs := os.Args[0]
	t.Cleanup(func() { os.Args[0] = startedAs })
	os.Args[0] = installed
	holder := portHolder()
	require.Equal(t, installed, holder.Path)
	said, err := holder.Output()
	require.NoError(t, err)
	require.Equal(t, holdPorts+"\n", string(said))
}
