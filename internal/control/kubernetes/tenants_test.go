package kubernetes

import (
	"context"
	"crypto/rand"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"text/template"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// tenant returns the same controller as a labelled namespace sees it, which has an EtcdCluster named shop too.
func (s shop) tenant(name string, spec map[string]any) shop {
	require.NoError(s.t, s.Create(s.t.Context(), &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: name, UID: types.UID(rand.Text()), Labels: map[string]string{fleetLabel: "etcd"}}}))
	s.namespace = name
	s.add(resourceOf("shop", spec))
	return s
}

func (s shop) editNamespace(change func(*corev1.Namespace)) {
	namespace, err := get[corev1.Namespace](s.t.Context(), s.server, "", s.namespace)
	require.NoError(s.t, err)
	change(namespace)
	require.NoError(s.t, s.Update(s.t.Context(), namespace))
}

func (s shop) problem() string {
	s.steps(2)
	return meta.FindStatusCondition(s.object().Status.Conditions, "Synced").Message
}

func TestOneNameInThreeNamespacesIsThreeClusters(t *testing.T) {
	bubble.Run(t, testOneNameInThreeNamespacesIsThreeClusters)
}

func testOneNameInThreeNamespacesIsThreeClusters(t *testing.T) {
	home := startShop(t, map[string]any{})
	red := home.tenant("red", map[string]any{"labels": map[string]any{"tier": "gold", namespaceLabel: "blue"}})
	for name, s := range map[fleet.ClusterName]shop{"shop": home, "requorum-red--shop": red, "requorum-blue--shop": home.tenant("blue", map[string]any{})} {
		require.Empty(t, s.problem())
		require.Equal(t, "https://shop."+s.namespace+".svc:2379", s.object().Status.Endpoint)
		require.Equal(t, s.alias(), s.service("shop").Spec)
		require.NotZero(t, expiry(s.secret()[corev1.TLSCertKey], pki.TenantOf(name, s.bed.Record(name).UID)))
	}
	require.True(t, home.bed.Record("requorum-red--shop").Spec.Labels.Match([]string{"tier=gold", namespaceLabel + "=red"}))
}

func TestNoTwoNamespacesCanNameTheSameCluster(t *testing.T) {
	nameOf := func(namespace, name string) fleet.ClusterName {
		return (&Controller{Namespace: "etcd"}).nameOf(&EtcdCluster{ObjectMeta: metav1.ObjectMeta{Namespace: namespace, Name: name}})
	}
	require.EqualValues(t, "requorum-a--b--c", nameOf("a--b", "c"))
	require.Empty(t, nameOf("a", "b--c"))
	require.NotEqual(t, nameOf("a-b", "c"), nameOf("a", "b-c"))
	require.NotEmpty(t, nameOf(strings.Repeat("a", 48), "shop"))
	require.Empty(t, nameOf(strings.Repeat("a", 49), "shop"))
}

func TestOnlyANamespaceWithTheFleetsLabelGetsNewClusters(t *testing.T) {
	bubble.Run(t, testOnlyANamespaceWithTheFleetsLabelGetsNewClusters)
}

func testOnlyANamespaceWithTheFleetsLabelGetsNewClusters(t *testing.T) {
	red := startShop(t, map[string]any{}).tenant("red", map[string]any{})
	servedWith := func(label string) bool {
		red.editNamespace(func(n *corev1.Namespace) { n.Labels[fleetLabel] = label })
		ours, err := red.serves(t.Context(), red.server, red.object())
		require.NoError(t, err)
		return ours
	}
	require.Equal(t, []bool{false, false, true}, []bool{servedWith(""), servedWith("another"), servedWith("etcd")})
	require.Empty(t, red.problem())
	require.Equal(t, []bool{true, true}, []bool{servedWith(""), servedWith("another")})
	red.Namespace = "another"
	require.False(t, servedWith("another"), "its cluster is in the first fleet")
}

func TestARefusedObjectIsLetGoAfterItsNamespacesLabelIsTakenOff(t *testing.T) {
	bubble.Run(t, testARefusedObjectIsLetGoAfterItsNamespacesLabelIsTakenOff)
}

func testARefusedObjectIsLetGoAfterItsNamespacesLabelIsTakenOff(t *testing.T) {
	red := startShop(t, map[string]any{}).tenant("red", map[string]any{"deletionPolicy": deleteData, "compaction": "0s"})
	require.NotEmpty(t, red.problem())
	red.editNamespace(func(n *corev1.Namespace) { n.Labels = nil })
	remove[EtcdCluster](red.server, "shop")
	_, err := red.served(red.tend).Reconcile(t.Context(), reconcile.Request{NamespacedName: types.NamespacedName{Namespace: "red", Name: "shop"}})
	require.NoError(t, err)
	require.True(t, isGone[EtcdCluster](red.server, "shop"))
}

func TestALaterNamespaceOfTheSameNameGetsNoClusterUnasked(t *testing.T) {
	bubble.Run(t, testALaterNamespaceOfTheSameNameGetsNoClusterUnasked)
}

func testALaterNamespaceOfTheSameNameGetsNoClusterUnasked(t *testing.T) {
	red := startShop(t, map[string]any{}).tenant("red", map[string]any{})
	require.Empty(t, red.problem())
	uid := red.object().Status.UID
	remove[EtcdCluster](red.server, "shop")
	red.add(resourceOf("shop", map[string]any{}))
	require.Empty(t, red.problem())
	require.Equal(t, uid, red.object().Status.UID, "its own namespace takes it over")

	remove[EtcdCluster](red.server, "shop")
	remove[corev1.Secret](red.server, "shop")
	require.NoError(t, red.Delete(t.Context(), &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "red"}}))
	red = red.tenant("red", map[string]any{"deletionPolicy": deleteData, "priority": int64(9)})
	require.Contains(t, red.problem(), mayInherit)
	require.True(t, isGone[corev1.Secret](red.server, "shop"))
	remove[EtcdCluster](red.server, "shop")
	_, err := red.deleteCluster(t.Context(), red.object())
	require.NoError(t, err)
	red.steps(1)
	record := red.bed.Record("requorum-red--shop")
	require.Equal(t, []any{false, 0}, []any{record.Deleting, record.Spec.Priority})

	red.add(resourceOf("shop", map[string]any{}))
	red.editNamespace(func(n *corev1.Namespace) { n.Annotations = map[string]string{mayInherit: "true"} })
	require.Empty(t, red.problem())
	require.Equal(t, uid, red.object().Status.UID)
}

func TestATenantAdoptsOnlyIfAllowedAndWithItsOwnSecret(t *testing.T) {
	bubble.Run(t, testATenantAdoptsOnlyIfAllowedAndWithItsOwnSecret)
}

func testATenantAdoptsOnlyIfAllowedAndWithItsOwnSecret(t *testing.T) {
	home := startShop(t, map[string]any{})
	red := home.tenant("red", map[string]any{"adopt": map[string]any{"from": []any{"http://192.0.2.1:2379"}, "secretName": "old"}})
	for _, s := range []shop{home, red} {
		s.add(&corev1.Secret{ObjectMeta: s.named("old"), Data: map[string][]byte{"username": []byte(s.namespace)}})
	}
	var begun atomic.Bool
	orders := make(chan api.AdoptRequest, 10)
	api.StartAdoption.Handle(home.bed.Mux, func(_ context.Context, order api.AdoptRequest) (none rpc.None, _ error) {
		orders <- order
		begun.Store(true)
		return none, nil
	})
	api.ListAdoptions.Handle(home.bed.Mux, func(context.Context, []fleet.ClusterName) ([]api.Adoption, error) {
		if !begun.Load() {
			return nil, fleet.Refuse(fleet.NotFound, "there is none")
		}
		return []api.Adoption{{UID: "copy", Version: "3.5.16", Stage: adoption.Copying, Adopting: api.Adopting{Lag: 12, Doing: adoption.MakeCopy, Problem: "no route"}}}, nil
	})
	red.steps(1)
	_, err := red.orderOnce(t.Context(), red.object())
	require.Error(t, err)
	require.Contains(t, red.problem(), mayAdopt)
	require.Empty(t, orders)

	red.editNamespace(func(n *corev1.Namespace) { n.Annotations = map[string]string{mayAdopt: "true"} })
	for _, cached := range []*EtcdCluster{red.object(), red.object()} {
		_, err = red.orderOnce(t.Context(), cached)
		require.NoError(t, err)
	}
	require.Len(t, orders, 1)
	order := <-orders
	require.Equal(t, []string{"requorum-red--shop", "red"}, []string{string(order.Spec.Name), order.Source.User})
	require.Empty(t, red.problem())
	require.Equal(t, AdoptionStatus{UID: "copy", OrderedGeneration: 1, Stage: "Copying", Message: "copying the database: no route", Version: "3.5.16", Lag: 12}, red.object().Status.Adoption)
}

// With --reuse-values, an upgrade lacks every value that is new.
func TestOnlyAValueThatIsSetGrantsRightsInOtherNamespaces(t *testing.T) {
	rights := func(values map[string]any) string {
		var out strings.Builder
		chart := template.Must(template.New("tenants.yaml").Funcs(template.FuncMap{"quote": strconv.Quote}).ParseFiles("../../../deploy/chart/templates/tenants.yaml"))
		require.NoError(t, chart.Execute(&out, map[string]any{"Values": values, "Release": map[string]any{"Namespace": "etcd"}}))
		return strings.TrimSpace(out.String())
	}
	require.Empty(t, rights(map[string]any{}))
	require.Contains(t, rights(map[string]any{"tenantNamespaces": true}), "secrets")
	require.Equal(t, "etcd", (&Controller{Namespace: "etcd"}).scope())
}
