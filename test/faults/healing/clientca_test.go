package healing

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/ownca"
)

// admits reports whether a new client with a certificate of the tenant's own can read at a member.
func (p patient) admits(url string, own ownca.Issued) bool {
	tenant, err := p.d.Admin.Tenant(p.ctx, p.name)
	require.NoError(p, err)
	config, err := tenant.TLS()
	require.NoError(p, err)
	client, err := traffic.Dial([]string{url}, own.ShownBy(config))
	require.NoError(p, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	_, err = client.Get(ctx, "k")
	return err == nil
}

// A clientCA reaches running members, outlasts their crashes, goes to new ones, and can be replaced.
func changeClientCA(p patient) {
	old, next := ownca.New(p, "old"), ownca.New(p, "next")
	apply := func(ca ownca.Issued) string {
		file := filepath.Join(p.TempDir(), "fleet.yaml")
		text := "clusters:\n  - name: " + string(p.name) + "\n    clientCA: |\n"
		for line := range strings.Lines(ca.PEM()) {
			text += "      " + line
		}
		require.NoError(p, os.WriteFile(file, []byte(text), 0o600))
		return p.command("apply", "-f", file)
	}
	everywhere := func(what string, own ownca.Issued, admitted bool) {
		p.until(what, func() bool {
			return !slices.ContainsFunc(p.members(drill.All), func(m drill.Member) bool { return p.admits(m.ClientURL, own) != admitted })
		})
	}
	before := p.members(drill.All)
	require.Contains(p, apply(old), `"CN=old"`)
	everywhere("every member admits the tenant's clients", old.Client("app"), true)
	apply(next)
	app := next.Client("app")
	everywhere("every member has the new authority", app, true)
	require.False(p, p.admits(before[0].ClientURL, old.Client("app")))
	require.Equal(p, before, p.members(drill.All))
	require.Contains(p, p.command("export"), "BEGIN CERTIFICATE")

	signal(syscall.SIGKILL, before[0])
	everywhere("a member that crashed admits them again", app, true)
	p.replace(before[1].Volume)
	p.replaced(before[1].Volume, time.Now())
	everywhere("a new member admits them", app, true)

	file := filepath.Join(p.TempDir(), "app.pem")
	require.NoError(p, os.WriteFile(file, []byte(next.PEM()+app.PEM()), 0o600))
	p.command("revoke", "--certificate", file)
	everywhere("a revoked one is refused", app, false)
	everywhere("others are not", next.Client("app"), true)
}
