package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitTakesAnEndpointThatTellsClustersApart(t *testing.T) {
	for code, endpoints := range map[int][]string{
		0:         {"127.0.0.1:{port}", "{cluster}.etcd.test:2379", "{cluster}.etcd.test:{port}"},
		exitUsage: {"etcd.test:2379", "etcd.{cluster}.test:2379", "{cluster}.test:0", "{cluster}.test:70000", "{cluster}.test", "{cluster}.:2379", "{cluster}.127.0.0.1:2379"},
	} {
		for _, endpoint := range endpoints {
			args := []string{"init", "--dir", t.TempDir(), "--operator", "a=127.0.0.1", "--backup-url", t.TempDir(), "--endpoint", endpoint}
			require.Equal(t, code, execute(t.Context(), args, io.Discard, io.Discard), endpoint)
		}
	}
}
