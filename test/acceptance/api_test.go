package acceptance

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/wire/api"
)

func statusOf(t *testing.T, err error) int {
	var answer *client.Error
	require.ErrorAs(t, err, &answer)
	return answer.Status
}

func TestAPlatformProvisionsClustersThatItCannotRead(t *testing.T) {
	u, ctx := up(t, `clusters: [{name: other}]`), t.Context()
	portal := user{t, u.binary, filepath.Join(t.TempDir(), "portal")}
	u.run("credentials", "portal", "--role", "provisioner", "--out", portal.dir)
	provisioner, err := client.Open(portal.dir)
	require.NoError(t, err)
	defer provisioner.Close()
	admin, err := client.Open(u.dir)
	require.NoError(t, err)
	defer admin.Close()
	u.run("sim", "kill", "op0")

	spec := client.Spec{Members: 3, Quota: "1536MiB", Retention: "720h", Labels: map[string]string{"Team": "zahlungsbüro", "on": "007", "empty": ""}}
	created, err := provisioner.Put(ctx, "billing", spec)
	require.NoError(t, err)
	require.Equal(t, spec, created.Spec)
	_, err = provisioner.Wait(ctx, "billing")
	require.NoError(t, err)
	listed, err := provisioner.List(ctx, "Team=zahlungsbüro", "on")
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Len(t, report[[]message.Summary](t, portal, "list", "-l", "on=007"), 1)
	_, err = provisioner.Put(ctx, "billing", client.Spec{Members: 4})
	require.Equal(t, http.StatusBadRequest, statusOf(t, err))

	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	ask := client.CertificateRequest{PublicKey: string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public}))}
	_, err = provisioner.Certify(ctx, "billing", ask)
	require.Equal(t, http.StatusForbidden, statusOf(t, err))
	for _, denied := range [][]string{{"env", "billing"}, {"apply", "-f", u.file("mirror: none")}, {"restore", "billing", "--to-revision", "1", "--as", "copy"}} {
		said, err := portal.try(denied...)
		require.Error(t, err, denied)
		require.Regexp(t, "may not call|only an admin may", said)
	}
	given, err := admin.Certify(ctx, "billing", ask)
	require.NoError(t, err)
	cert, _ := pem.Decode([]byte(given.Cert))
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{{Certificate: [][]byte{cert.Bytes}, PrivateKey: key}}}
	require.True(t, config.RootCAs.AppendCertsFromPEM([]byte(given.CACert)))
	tenant, err := traffic.Dial(given.Endpoints, config)
	require.NoError(t, err)
	defer tenant.Close()
	written, err := tenant.Put(ctx, "invoice", "1")
	require.NoError(t, err)

	for _, format := range []string{"text", "json"} {
		again := report[api.Applied](t, portal, "apply", "-f", u.file(portal.run("export", "-o", format)))
		require.Equal(t, []fleet.ClusterName{"billing", "other"}, again.Unchanged)
		require.Empty(t, again.Fields)
	}
	piped := exec.Command(u.binary, "apply", "-f", "-", "--wait", "--dir", portal.dir)
	piped.Stdin = strings.NewReader("clusters: [{name: other, members: 5}]")
	must(t, piped)
	require.Len(t, report[message.Assessment](t, u, "explain", "other").Record.Members, 5)

	require.Equal(t, http.StatusConflict, statusOf(t, provisioner.Delete(ctx, "billing", "another")))
	require.NoError(t, provisioner.Delete(ctx, "billing", created.UID))
	u.eventually(func(t *assert.CollectT) {
		_, err := provisioner.Get(ctx, "billing")
		require.ErrorContains(t, err, "no cluster named")
	})
	require.Equal(t, written.Header.Revision, report[struct{ NewestRevision int64 }](t, u, "backups", "billing", "--uid", created.UID).NewestRevision)

	var deeds []string
	for _, e := range report[[]fleet.Event](t, u, "events", "--by", "portal") {
		what, _, _ := strings.Cut(e.What, " at revision ")
		deeds = append(deeds, e.By+" "+string(e.Cluster)+" "+what)
	}
	require.Equal(t, []string{
		"provisioner/portal billing created with 3 members", "provisioner/portal other changed members from 3 to 5",
		"provisioner/portal billing took a backup", "provisioner/portal billing deleted (UID " + created.UID + ")",
	}, deeds)
	events, err := provisioner.Events(ctx, "billing")
	require.NoError(t, err)
	require.Len(t, events, 3)

	u.run("revoke", "provisioner/portal")
	u.eventually(func(t *assert.CollectT) {
		_, err := provisioner.List(ctx)
		require.Error(t, err)
	})
}
