// Package kubernetes runs a fleet of plain hosts inside Kubernetes. Each machine is a pod with one
// disk, so a recovery needs nothing of the API server. This package only founds the fleet, turns
// EtcdClusters and DataLossOverrides into an admin's calls, and paces restarts. It holds no recovery logic.
package kubernetes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"sigs.k8s.io/controller-runtime/pkg/client"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

const (
	group = "requorum.dev"
	// partLabel is on the chart's pods and Services, and clusterLabel on what is made for a cluster.
	partLabel, clusterLabel = group + "/part", group + "/cluster"
	zoneLabel               = group + "/zone"
)

var version = schema.GroupVersion{Group: group, Version: "v1alpha1"}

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
	Labels         fleet.Labels       `json:"labels,omitempty"`
	Quota          *resource.Quantity `json:"quota,omitempty"`
	Compaction     string             `json:"compaction,omitempty"`
	MaxRequest     *resource.Quantity `json:"maxRequest,omitempty"`
	MaxTxnOps      int64              `json:"maxTxnOps,omitempty"`
	WatchProgress  string             `json:"watchProgress,omitempty"`
	Retention      string             `json:"retention,omitempty"`
	LogLevel       string             `json:"logLevel,omitempty"`
	Gateway        string             `json:"gateway,omitempty"`
	Limits         LimitsSpec         `json:"limits,omitzero"`
	ClientCA       string             `json:"clientCA,omitempty"`
	Pool           fleet.Pool         `json:"pool,omitempty"`
	Layout         []string           `json:"layout,omitempty"`
	Mirror         string             `json:"mirror,omitempty"`
	DeletionPolicy string             `json:"deletionPolicy,omitempty"`
	Adopt          *AdoptSpec         `json:"adopt,omitempty"`
}

// LimitsSpec is as in a fleet file.
type LimitsSpec struct {
	WritesPerSecond int64              `json:"writesPerSecond,omitempty"`
	BytesPerSecond  *resource.Quantity `json:"bytesPerSecond,omitempty"`
	Connections     int64              `json:"connections,omitempty"`
	Watches         int64              `json:"watches,omitempty"`
}

// ClusterStatus changes only when there is news.
type ClusterStatus struct {
	ObservedGeneration int64 `json:"observedGeneration,omitempty"`
	// Fleet is the namespace of the fleet that serves it. Name and UID are the cluster's in that one's ledger.
	Fleet      string `json:"fleet,omitempty"`
	Name       string `json:"name,omitempty"`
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

func (c *EtcdCluster) fleetSpec(name fleet.ClusterName) (fleet.Spec, error) {
	s := fleet.Spec{Name: name, Members: c.Spec.Members, Priority: c.Spec.Priority, Labels: c.Spec.Labels, Pool: c.Spec.Pool, Layout: c.Spec.Layout, Mirror: fleet.MirrorPolicy(c.Spec.Mirror)}
	s.Tuning.TxnOps, s.Tuning.LogLevel, s.Tuning.Retry = c.Spec.MaxTxnOps, c.Spec.LogLevel, c.Spec.Gateway == fleet.GatewayRetry
	s.Limits = fleet.Limits{WritesPerSecond: c.Spec.Limits.WritesPerSecond, Connections: c.Spec.Limits.Connections, Watches: c.Spec.Limits.Watches}
	err := cmp.Or(
		readClientCA(&s.ClientCA, c.Spec.ClientCA),
		readSize(&s.Limits.BytesPerSecond, "limits.bytesPerSecond", c.Spec.Limits.BytesPerSecond, "1Ki", "10Gi"),
		readSize(&s.Tuning.QuotaBytes, "quota", c.Spec.Quota, "1Mi", "128Gi"), readSize(&s.Tuning.RequestBytes, "maxRequest", c.Spec.MaxRequest, "64Ki", "10Mi"),
		readTime(&s.Tuning.Compaction, "compaction", c.Spec.Compaction, time.Second, 8760*time.Hour),
		readTime(&s.Retention, "retention", c.Spec.Retention, time.Second, 365*24*time.Hour),
		readTime(&s.Tuning.WatchProgress, "watchProgress", c.Spec.WatchProgress, 100*time.Millisecond, time.Hour),
	)
	return s, err
}

func readClientCA(into *fleet.ClientCA, text string) error {
	authorities, err := pki.ReadClientCA(text)
	if err != nil {
		return fleet.Refuse(fleet.Invalid, "clientCA can't be used: %v", err)
	}
	*into = authorities.Text()
	return nil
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

// list is what the API server returns for many objects of a kind.
type list[T any] struct {
	metav1.TypeMeta `json:",inline"`
	metav1.ListMeta `json:"metadata"`
	Items           []T `json:"items"`
}

// DeepCopyObject implements runtime.Object.
func (l *list[T]) DeepCopyObject() runtime.Object { return deepCopy(l) }

// DeepCopyObject implements runtime.Object.
func (c *EtcdCluster) DeepCopyObject() runtime.Object { return deepCopy(c) }

// DeepCopyObject implements runtime.Object.
func (o *DataLossOverride) DeepCopyObject() runtime.Object { return deepCopy(o) }

// deepCopy goes through JSON, so that a new field needs no generated code.
func deepCopy[T any](object *T) (copied *T) {
	text, err := json.Marshal(object)
	utilruntime.Must(errors.Join(err, json.Unmarshal(text, &copied))) // it came from JSON
	return copied
}

// Scheme has every kind that this package reads or writes.
func Scheme() *runtime.Scheme {
	scheme := runtime.NewScheme()
	utilruntime.Must(errors.Join(corev1.AddToScheme(scheme), appsv1.AddToScheme(scheme), policyv1.AddToScheme(scheme)))
	scheme.AddKnownTypes(version, &EtcdCluster{}, &DataLossOverride{})
	scheme.AddKnownTypeWithName(version.WithKind("EtcdClusterList"), &list[EtcdCluster]{})
	scheme.AddKnownTypeWithName(version.WithKind("DataLossOverrideList"), &list[DataLossOverride]{})
	metav1.AddToGroupVersion(scheme, version)
	return scheme
}

// object is a pointer to one of the API's structs.
type object[T any] interface {
	*T
	client.Object
}

func get[T any, P object[T]](ctx context.Context, from client.Reader, namespace, name string) (P, error) {
	found := P(new(T))
	return found, from.Get(ctx, client.ObjectKey{Namespace: namespace, Name: name}, found)
}
