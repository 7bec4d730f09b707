package kubernetes

import (
	"context"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/tools/events"
	"sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/fake"
	"sigs.k8s.io/controller-runtime/pkg/client/interceptor"
)

// server is a fake API server, as one namespace sees it.
type server struct {
	client.WithWatch
	t         *testing.T
	namespace string
}

func newServer(t *testing.T, namespace string) server {
	system := &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: metav1.NamespaceSystem, UID: types.UID(rand.Text())}}
	return server{fake.NewClientBuilder().WithScheme(Scheme()).WithStatusSubresource(&EtcdCluster{}, &DataLossOverride{}).WithObjects(system).Build(), t, namespace}
}

func deadServer() client.Client {
	return fake.NewClientBuilder().WithInterceptorFuncs(interceptor.Funcs{
		Get: func(context.Context, client.WithWatch, client.ObjectKey, client.Object, ...client.GetOption) error {
			return context.DeadlineExceeded
		},
	}).Build()
}

func (s server) controller() *Controller {
	return &Controller{Namespace: s.namespace, OperatorZones: []string{"a", "b", "c"}, Dir: s.t.TempDir(), kube: s, live: s, crashes: map[string]string{}, events: events.NewFakeRecorder(1000)}
}

func (s server) named(name string) metav1.ObjectMeta {
	return metav1.ObjectMeta{Namespace: s.namespace, Name: name}
}

func (s server) add(object client.Object) {
	object.SetNamespace(s.namespace)
	object.SetResourceVersion("")
	require.NoError(s.t, s.Create(s.t.Context(), object))
}

func stored[T any, P object[T]](s server, name string) P {
	found, err := get[T, P](s.t.Context(), s, s.namespace, name)
	require.NoError(s.t, err)
	return found
}

func isGone[T any, P object[T]](s server, name string) bool {
	_, err := get[T, P](s.t.Context(), s, s.namespace, name)
	return apierrors.IsNotFound(err)
}

func remove[T any, P object[T]](s server, name string) {
	require.NoError(s.t, s.Delete(s.t.Context(), stored[T, P](s, name)))
}
