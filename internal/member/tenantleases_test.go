package member

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
)

// The compiler can't check a private field. An etcd that changed it would crash every member at boot.
func TestEtcdStillHasTheLessorFieldThatWeSet(t *testing.T) {
	field, ok := reflect.TypeFor[etcdserver.EtcdServer]().FieldByName("lessor")
	require.True(t, ok)
	require.Equal(t, reflect.TypeFor[lease.Lessor](), field.Type)

	server := new(etcdserver.EtcdServer)
	require.Nil(t, server.LeaseHandler())
	interposeLessor(server)
	require.NotNil(t, server.LeaseHandler(), "the server must use the field that was set")
}
