// Package kubernetes runs a fleet of plain hosts inside Kubernetes. Each machine is a pod with one
// disk, so a recovery needs nothing of the API server. This package only founds the fleet, turns
// EtcdClusters and DataLossOverrides into an admin's calls, and paces restarts. It holds no recovery logic.
package kubernetes

import (
	"cmp"
	"context"
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/cache"

	"requorum/internal/core/fleet"
)

const (
	group = "requorum.dev"
	// partLabel is on the chart's pods and Services, and clusterLabel on what is made for a cluster.
	partLabel, clusterLabel = group + "/part", group + "/cluster"
	zoneLabel               = group + "/zone"
)

// EtcdCluster is a cluster that a person asks for. The ledger stays the truth, and Status mirrors it.
type EtcdCluster struct {
	metav1.TypeMeta   `json:",inline"`
	metav1.ObjectMeta `json:"metadata"`
	Spec              ClusterSpec   `json:"spec"`
	Status            ClusterStatus `json:"status"`
}

// ClusterSpec is as in a fleet file, and what is to become of the data.
type ClusterSpec struct {
	Members        int                `json:"members"`
	Priority       int                `json:"priority,omitempty"`
	Quota          *resource.Quantity `json:"quota,omitempty"`
	Compaction     string             `json:"compaction,omitempty"`
	MaxRequest     *resource.Quantity `json:"maxRequest,omitempty"`
	MaxTxnOps      int64              `json:"maxTxnOps,omitempty"`
	WatchProgress  string             `json:"watchProgress,omitempty"`
	Retention      string             `json:"retention,omitempty"`
	LogLevel       string             `json:"logLevel,omitempty"`
	Layout         []string           `json:"layout,omitempty"`
	Mirror         string             `json:"mirror,omitempty"`
	DeletionPolicy string             `json:"deletionPolicy,omitempty"`
	Adopt          *AdoptSpec         `json:"adopt,omitempty"`
}

// ClusterStatus changes only when there is news.
type ClusterStatus struct {
	ObservedGeneration int64 `json:"observedGeneration,omitempty"`
	// UID is the cluster's in the ledger.
	UID        string `json:"uid,omitempty"`
	State      string `json:"state,omitempty"`
	Generation int64  `json:"generation,omitempty"`
	Voters     int    `json:"voters"`
	Endpoint   string `json:"endpoint,omitempty"`
	// Plan and what it guarantees are set while the cluster is blocked.
	Plan               string             `json:"plan,omitempty"`
	GuaranteedIndex    int64              `json:"guaranteedIndex,omitempty"`
	GuaranteedRevision int64              `json:"guaranteedRevision,omitempty"`
	Conditions         []metav1.Condition `json:"conditions,omitempty"`
	Adoption           AdoptionStatus     `json:"adoption,omitzero"`
}

func (c *EtcdCluster) fleetSpec() (fleet.Spec, error) {
	s := fleet.Spec{Name: fleet.ClusterName(c.Name), Members: c.Spec.Members, Priority: c.Spec.Priority, Layout: c.Spec.Layout, Mirror: fleet.MirrorPolicy(c.Spec.Mirror)}
	s.Tuning.TxnOps, s.Tuning.LogLevel = c.Spec.MaxTxnOps, c.Spec.LogLevel
	err := cmp.Or(
		readSize(&s.Tuning.QuotaBytes, "quota", c.Spec.Quota, "1Mi", "128Gi"), readSize(&s.Tuning.RequestBytes, "maxRequest", c.Spec.MaxRequest, "64Ki", "10Mi"),
		readTime(&s.Tuning.Compaction, "compaction", c.Spec.Compaction, time.Second, 8760*time.Hour),
		readTime(&s.Retention, "retention", c.Spec.Retention, time.Second, 365*24*time.Hour),
		readTime(&s.Tuning.WatchProgress, "watchProgress", c.Spec.WatchProgress, 100*time.Millisecond, time.Hour),
	)
	return s, err
}

func readSize(into *int64, field string, q *resource.Quantity, least, most string) error {
	if q == nil {
		return nil
	}
	*into = q.Value()
	if q.Cmp(resource.MustParse(least)) < 0 || q.Cmp(resource.MustParse(most)) > 0 {
		return fleet.Refuse(fleet.Invalid, "%s must be from %s to %s, not %s", field, least, most, q)
	}
	return nil
}

func readTime(into *time.Duration, field, text string, least, most time.Duration) (err error) {
	if text == "" {
		return nil
	}
	if *into, err = time.ParseDuration(text); err != nil || *into < least || *into > most {
		return fleet.Refuse(fleet.Invalid, "%s must be from %s to %s, not %.40q", field, least, most, text)
	}
	return nil
}

// DataLossOverride is a person's decision to rebuild a blocked cluster by one plan.
type DataLossOverride struct {
	metav1.TypeMeta   `json:",inline"`
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Cluster string `json:"cluster"`
		Plan    string `json:"plan"`
		Reason  string `json:"reason"`
		// Author is whoever created it, as the chart's admission policy has checked.
		Author           string `json:"author"`
		ConfirmedStopped bool   `json:"confirmedStopped,omitempty"`
		// RevokeLeasesSeconds is the command's --revoke-leases.
		RevokeLeasesSeconds *int64 `json:"revokeLeasesSeconds,omitempty"`
	} `json:"spec"`
	Status struct {
		Outcome string `json:"outcome,omitempty"`
		Message string `json:"message,omitempty"`
	} `json:"status"`
}

// kind is one kind of object in one namespace. The typed clients are left out for their size.
type kind[T any] struct {
	client dynamic.ResourceInterface
	store  cache.Store
}

func kindOf[T any](c dynamic.Interface, namespace, group, version, plural string) *kind[T] {
	return &kind[T]{client: c.Resource(schema.GroupVersionResource{Group: group, Version: version, Resource: plural}).Namespace(namespace)}
}

// watch keeps a copy of the objects that a label selector picks, and returns what tells when it is full.
func (k *kind[T]) watch(ctx context.Context, selector string) cache.InformerSynced {
	var informer cache.Controller
	k.store, informer = cache.NewInformerWithOptions(cache.InformerOptions{
		ObjectType: &unstructured.Unstructured{}, Handler: cache.ResourceEventHandlerFuncs{},
		ListerWatcher: &cache.ListWatch{
			ListWithContextFunc: func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
				o.LabelSelector = selector
				return k.client.List(ctx, o)
			},
			WatchFuncWithContext: func(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
				o.LabelSelector = selector
				return k.client.Watch(ctx, o)
			},
		},
		// Each is decoded once, and not on every pass.
		Transform: func(object any) (any, error) {
			if u, raw := object.(*unstructured.Unstructured); raw {
				return decode[T](u, nil)
			}
			return object, nil
		},
	})
	go informer.RunWithContext(ctx)
	return informer.HasSynced
}

// all returns the copies, which must not be changed.
func (k *kind[T]) all() (objects []*T) {
	for _, object := range k.store.List() {
		objects = append(objects, object.(*T))
	}
	return objects
}

func (k *kind[T]) cached(namespace, name string) *T {
	if object, found, _ := k.store.GetByKey(namespace + "/" + name); found { // the store never fails
		return object.(*T)
	}
	return nil
}

func decode[T any](u *unstructured.Unstructured, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	object := new(T)
	if err := runtime.DefaultUnstructuredConverter.FromUnstructured(u.Object, object); err != nil {
		return nil, fmt.Errorf("%s %s: %w", u.GetKind(), u.GetName(), err)
	}
	return object, nil
}

func (k *kind[T]) get(ctx context.Context, name string) (*T, error) {
	return decode[T](k.client.Get(ctx, name, metav1.GetOptions{}))
}

// create also makes a subresource, such as a pod's eviction.
func (k *kind[T]) create(ctx context.Context, object any, subresource ...string) error {
	fields, err := runtime.DefaultUnstructuredConverter.ToUnstructured(object)
	if err == nil {
		_, err = k.client.Create(ctx, &unstructured.Unstructured{Object: fields}, metav1.CreateOptions{}, subresource...)
	}
	return err
}

// update fails if the object has changed since it was read.
func (k *kind[T]) update(ctx context.Context, object *T, subresource ...string) error {
	fields, err := runtime.DefaultUnstructuredConverter.ToUnstructured(object)
	if err == nil {
		_, err = k.client.Update(ctx, &unstructured.Unstructured{Object: fields}, metav1.UpdateOptions{}, subresource...)
	}
	return err
}

// setFinalizers fails if the object has changed since it was read. The rest goes back as it is stored,
// since a decoded size is written out in other words, which the API server may refuse.
func (k *kind[T]) setFinalizers(ctx context.Context, read metav1.Object, finalizers []string) error {
	stored, err := k.client.Get(ctx, read.GetName(), metav1.GetOptions{})
	if err == nil {
		stored.SetResourceVersion(read.GetResourceVersion())
		stored.SetFinalizers(finalizers)
		_, err = k.client.Update(ctx, stored, metav1.UpdateOptions{})
	}
	return err
}

func secretsIn(c dynamic.Interface, namespace string) *kind[corev1.Secret] {
	return kindOf[corev1.Secret](c, namespace, "", "v1", "secrets")
}

func core(kind string) metav1.TypeMeta { return metav1.TypeMeta{APIVersion: "v1", Kind: kind} }
