package kubernetes

import (
	"encoding/json"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/ownca"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/api"
)

func TestAFleetAndEachReplicaOfItsLedgerAreFoundedOnce(t *testing.T) {
	kube := newServer(t, "etcd")
	c := kube.controller()
	settings := Settings{Namespace: "etcd", BackupURL: "s3://backups", Clocks: fleet.ClocksMayStop}
	require.Error(t, PrepareOperator(t.Context(), kube, settings, hosts.Site(t.TempDir()), "operator-a"), "there is no fleet yet")
	for i, zone := range c.OperatorZones {
		kube.add(&corev1.Service{ObjectMeta: kube.named("requorum-operator-" + zone), Spec: corev1.ServiceSpec{ClusterIP: "192.0.2." + "123"[i:i+1]}})
	}
	first, err := c.found(t.Context())
	require.NoError(t, err)
	again, err := c.found(t.Context())
	require.NoError(t, err)
	require.Equal(t, first.Data, again.Data)

	kube.add(&corev1.Secret{ObjectMeta: kube.named(joinSecret), Data: map[string][]byte{authorityKey: first.Data["cert.pem"]}})
	disk, replacement := hosts.Site(t.TempDir()), hosts.Site(t.TempDir())
	require.NoError(t, PrepareOperator(t.Context(), kube, settings, disk, "operator-a"))
	require.DirExists(t, disk.Ledger())
	require.NoError(t, PrepareOperator(t.Context(), kube, settings, replacement, "operator-a"))
	require.NoDirExists(t, replacement.Ledger(), "a new disk must not begin a second ledger")

	settings.BackupURL = "s3://other"
	require.NoError(t, PrepareOperator(t.Context(), deadServer(), settings, disk, "operator-a"), "a later start needs no API server")
	part, err := disk.Read()
	require.NoError(t, err)
	require.Equal(t, []string{"s3://other", "192.0.2.2:7300"}, []string{part.BackupURL, part.Operator.Peers["operator-b"]})
}

func pod(name, part, revision string, conditions ...corev1.PodConditionType) *corev1.Pod {
	p := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{
		Name: name, Labels: map[string]string{partLabel: part, zoneLabel: "a", appsv1.StatefulSetRevisionLabel: revision},
		OwnerReferences: []metav1.OwnerReference{{Name: "set", Controller: new(true)}},
	}, Status: corev1.PodStatus{PodIP: "192.0.2.1"}}
	for _, c := range conditions {
		p.Status.Conditions = append(p.Status.Conditions, corev1.PodCondition{Type: c, Status: corev1.ConditionTrue})
	}
	return p
}

var unseen = world{fleetWide: fleetWide{unseen: true}}

func worldWith(state message.State, member string) world {
	row := message.Summary{Name: "shop", State: state}
	w := world{Overview: api.Overview{Clusters: []message.Summary{row}}, machines: []hosts.MachineState{{Machine: hosts.Machine{ID: "z0r0m0", Zone: "a", Rack: "a1", Host: "192.0.2.1"}}}}
	return w.indexed([]hosts.Route{{Cluster: "shop", Members: []fleet.Address{{Client: member + ":7410"}}}})
}

func TestAMachineCountsOnlyOnceItsClustersAreWhole(t *testing.T) {
	running, silent := pod("m", "machine", "new", corev1.ContainersReady), worldWith(message.Healthy, "192.0.2.1")
	silent.machines[0].Silent = true
	require.True(t, hasRejoined(running, worldWith(message.Healthy, "192.0.2.1")))
	require.True(t, hasRejoined(running, worldWith(message.Degraded, "192.0.2.2")), "that one is elsewhere")
	require.False(t, hasRejoined(running, worldWith(message.Degraded, "192.0.2.1")))
	require.False(t, hasRejoined(running, silent))
	require.False(t, hasRejoined(pod("o", "operator", "new", corev1.ContainersReady), worldWith(message.Healthy, "192.0.2.1")), "it does not work yet")
}

func TestOnePodIsReplacedAtATimeAndOperatorsFirst(t *testing.T) {
	sets := []*appsv1.StatefulSet{{ObjectMeta: metav1.ObjectMeta{Name: "set"}, Spec: appsv1.StatefulSetSpec{Replicas: new(int32(3))}, Status: appsv1.StatefulSetStatus{UpdateRevision: "new"}}}
	calm := worldWith(message.Healthy, "192.0.2.1")
	machine, operator := pod("a", "machine", "old", corev1.PodReady), pod("z", "operator", "old", corev1.PodReady)
	pods := []*corev1.Pod{machine, operator, pod("b", "machine", "new", corev1.PodReady)}
	require.Same(t, operator, nextToReplace(pods, sets, calm))
	require.Nil(t, nextToReplace(pods, sets, worldWith(message.Degraded, "192.0.2.9")))
	require.Nil(t, nextToReplace(pods[:2], sets, calm), "one has yet to be made again")
	require.Nil(t, nextToReplace(append(slices.Clone(pods[:2]), pod("b", "machine", "new")), sets, calm), "one has yet to rejoin")
	operator.Labels[appsv1.StatefulSetRevisionLabel] = "new"
	require.Same(t, machine, nextToReplace(pods, sets, calm))
}

func TestAPodThatARollBrokeGoesFirstOnceItIsRolledBack(t *testing.T) {
	sets := []*appsv1.StatefulSet{{ObjectMeta: metav1.ObjectMeta{Name: "set"}, Spec: appsv1.StatefulSetSpec{Replicas: new(int32(3))}, Status: appsv1.StatefulSetStatus{UpdateRevision: "bad"}}}
	degraded, recovering := worldWith(message.Degraded, "192.0.2.1"), worldWith(message.Recovering, "192.0.2.1")
	sound, crashing, useless := pod("a", "machine", "good", corev1.PodReady), pod("b", "machine", "bad"), pod("c", "machine", "bad", corev1.ContainersReady)
	next := func(w world, second, third *corev1.Pod) *corev1.Pod {
		return nextToReplace([]*corev1.Pod{sound, second, third}, sets, w)
	}
	require.Nil(t, next(degraded, crashing, pod("d", "machine", "good")), "one that restarts must not get the bad release")

	sets[0].Status.UpdateRevision = "good"
	for _, w := range []world{degraded, recovering, unseen} {
		require.Same(t, crashing, next(w, crashing, pod("0", "operator", "bad", corev1.PodReady)))
	}
	mended := pod("g", "machine", "good", corev1.ContainersReady)
	require.Same(t, crashing, next(degraded, mended, crashing), "the first that was mended waits for it")
	require.Nil(t, next(degraded, mended, pod("h", "machine", "bad", rejoined)), "it has worked, and the other has yet to")
	require.Same(t, useless, next(degraded, useless, sound))
	require.Nil(t, next(recovering, useless, sound), "it may have a survivor")
	require.Nil(t, next(unseen, useless, sound))
	require.Nil(t, next(unseen, pod("e", "machine", "bad", corev1.PodReady), sound))
	require.Nil(t, next(degraded, pod("f", "machine", "bad", corev1.ContainersReady, rejoined), sound), "its node is silent")
}

func TestAStatusSaysWhatIsKnownAndChangesOnlyWithNews(t *testing.T) {
	is := func(s ClusterStatus, condition string) metav1.ConditionStatus {
		return meta.FindStatusCondition(s.Conditions, condition).Status
	}
	row := message.Summary{State: message.Healthy, Generation: 1, Voters: 3}
	require.Equal(t, metav1.ConditionFalse, is(describe(ClusterStatus{}, row, nil, nil), "Available"), "it has no Service yet")
	healthy := describe(ClusterStatus{Endpoint: "https://shop"}, row, nil, nil)
	require.Equal(t, metav1.ConditionTrue, is(healthy, "Available"))
	text, err := json.Marshal(healthy)
	require.NoError(t, err)
	var stored ClusterStatus
	require.NoError(t, json.Unmarshal(text, &stored))
	require.Equal(t, stored, describe(stored, row, nil, nil))

	blocked := describe(healthy, message.Summary{State: message.Blocked}, &fleet.Block{Plan: "p1", GuaranteedRevision: 7}, nil)
	require.Equal(t, []any{metav1.ConditionFalse, metav1.ConditionTrue, "p1", int64(7)}, []any{is(blocked, "Available"), is(blocked, "Blocked"), blocked.Plan, blocked.GuaranteedRevision})
	require.Equal(t, []any{metav1.ConditionTrue, metav1.ConditionFalse}, []any{is(healthy, "BackedUp"), is(healthy, "Disputed")})
	troubled := describe(healthy, message.Summary{State: message.Disputed, Unarchived: true}, nil, nil)
	require.Equal(t, []any{metav1.ConditionFalse, metav1.ConditionTrue}, []any{is(troubled, "BackedUp"), is(troubled, "Disputed")})
	require.Empty(t, describe(blocked, row, nil, nil).Plan)
	require.Equal(t, metav1.ConditionUnknown, is(unknown(&EtcdCluster{Status: healthy}, errNoFleet), "Available"))
}

func TestASpecHasAFleetFilesTuningAndItsLimits(t *testing.T) {
	read := func(text string) (fleet.Spec, error) {
		var c EtcdCluster
		require.NoError(t, json.Unmarshal([]byte(text), &c.Spec))
		return c.fleetSpec("shop")
	}
	spec, err := read(`{"quota": "8Gi", "compaction": "5m", "maxRequest": "1.5Mi", "maxTxnOps": 500, "watchProgress": "500ms", "logLevel": "warn", "gateway": "retry"}`)
	require.NoError(t, err)
	require.Equal(t, fleet.Tuning{QuotaBytes: 8 << 30, Compaction: 5 * time.Minute, RequestBytes: 3 << 19, TxnOps: 500, WatchProgress: time.Second / 2, LogLevel: "warn", Retry: true}, spec.Tuning)
	spec, err = read(`{"limits": {"writesPerSecond": 1, "bytesPerSecond": "2Mi", "connections": 3, "watches": 4}}`)
	require.NoError(t, err)
	require.Equal(t, fleet.Limits{WritesPerSecond: 1, BytesPerSecond: 2 << 20, Connections: 3, Watches: 4}, spec.Limits)
	own := ownca.New(t, "own").PEM()
	spec, err = read(`{"clientCA": ` + strconv.Quote("# ours\n"+own) + `}`)
	require.NoError(t, err)
	require.EqualValues(t, own, spec.ClientCA)
	_, err = read(`{"clientCA": "ca.pem"}`)
	require.ErrorContains(t, err, "clientCA can't be used")
	for field, value := range map[string]string{"quota": "129Gi", "compaction": "0s", "maxRequest": "1Ki", "watchProgress": "2h"} {
		_, err := read(`{"` + field + `": "` + value + `"}`)
		require.ErrorContains(t, err, field+" must be from")
	}
}
