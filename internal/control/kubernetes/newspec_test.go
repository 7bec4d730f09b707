package kubernetes

import (
	"testing"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/event"
)

func TestANamesakeIsANewSpecEvenAtTheSameGeneration(t *testing.T) {
	isNews := func(now metav1.ObjectMeta) bool {
		return hasNewSpec(event.UpdateEvent{ObjectOld: &EtcdCluster{ObjectMeta: metav1.ObjectMeta{UID: "first", Generation: 1}}, ObjectNew: &EtcdCluster{ObjectMeta: now}})
	}
	require.False(t, isNews(metav1.ObjectMeta{UID: "first", Generation: 1, ResourceVersion: "2"}))
	require.True(t, isNews(metav1.ObjectMeta{UID: "first", Generation: 2}))
	require.True(t, isNews(metav1.ObjectMeta{UID: "second", Generation: 1}))
}
