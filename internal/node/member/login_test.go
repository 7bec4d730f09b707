package member

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/wire/pki"
)

func (c *cluster) user(name string) *pki.Credentials {
	dir := pki.Dir(c.t.TempDir())
	require.NoError(c.t, c.authority.Issue(dir, c.tenant.Identity.As(name)))
	creds, err := pki.Load(dir)
	require.NoError(c.t, err)
	return creds
}

// releasedTenant has a certificate as 2d3517c issued them, with the common name root.
func (c *cluster) releasedTenant() *pki.Credentials {
	creds, authority := c.user(""), pki.Dir(filepath.Join(c.dir, "authority"))
	own, err1 := tls.LoadX509KeyPair(creds.Dir.Cert(), creds.Dir.Key())
	ca, err2 := tls.LoadX509KeyPair(authority.Cert(), authority.Key())
	require.NoError(c.t, errors.Join(err1, err2))
	require.Empty(c.t, own.Leaf.Subject.CommonName)
	own.Leaf.RawSubject, own.Leaf.Subject = nil, pkix.Name{CommonName: "root"}
	der, err := x509.CreateCertificate(rand.Reader, own.Leaf, ca.Leaf, own.Leaf.PublicKey, ca.PrivateKey)
	require.NoError(c.t, err)
	encode := func(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}) }
	require.NoError(c.t, creds.Dir.Install(pki.Signed{Cert: encode(der), CA: encode(ca.Leaf.Raw)}))
	return creds
}

func TestACertificateLogsInOnlyAsTheUserThatItWasIssuedFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, ctx := p.client(), c.context()
	require.NoError(t, errors.Join(
		errOf(client.UserAdd(ctx, "root", "secret")), errOf(client.UserGrantRole(ctx, "root", "root")),
		errOf(client.RoleAdd(ctx, "app")), errOf(client.RoleGrantPermission(ctx, "app", "app/", "app0", clientv3.PermissionType(clientv3.PermReadWrite))),
		errOf(client.UserAdd(ctx, "a&b c", "secret")), errOf(client.UserGrantRole(ctx, "a&b c", "app")), errOf(client.AuthEnable(ctx))))

	for name, creds := range map[string]*pki.Credentials{"new": c.tenant, "released": c.releasedTenant()} {
		conn := p.dial(creds)
		for call, err := range map[string]error{
			"put":      errOf(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key})),
			"range":    errOf(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: key})),
			"grant":    errOf(pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})),
			"auth off": errOf(pb.NewAuthClient(conn).AuthDisable(ctx, &pb.AuthDisableRequest{})),
			"snapshot": firstOf(pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{})),
		} {
			require.ErrorContains(t, err, rpctypes.ErrUserEmpty.Error(), "%s, with the %s certificate", call, name)
		}
		require.NoError(t, errOf(pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})))
		require.NoError(t, errOf(pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{})))
	}
	require.NoError(t, p.web(http.MethodPost, "/v3/cluster/member/list", "{}"))
	require.NoError(t, p.backup())

	app := pb.NewKVClient(p.dial(c.user("a&b c")))
	require.NoError(t, errOf(app.Put(ctx, &pb.PutRequest{Key: []byte("app/k")})))
	require.ErrorIs(t, errOf(app.Put(ctx, &pb.PutRequest{Key: key})), rpctypes.ErrGRPCPermissionDenied)
	require.NoError(t, errOf(pb.NewKVClient(p.dial(c.user("root"))).Put(ctx, &pb.PutRequest{Key: key})))
}
