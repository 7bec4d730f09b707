package agent_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAMemberStartsWithTheRevocationsThatItsAgentCouldNotSave(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	dir := pki.Dir(t.TempDir())
	require.NoError(t, c.authority.Issue(dir, pki.TenantOf("shop", c.id.UID)))
	leaked, err := pki.Load(dir)
	require.NoError(t, err)
	key, err := dir.PublicKey()
	require.NoError(t, err)
	must(c.machine, api.TellRevoked, pki.Revoked{pki.KeyOf(key).String()})
	require.NoError(t, os.Truncate(filepath.Join(string(c.Credentials), "revoked"), 0)) // as a full disk leaves it

	first := c.signal(syscall.SIGKILL)
	c.eventually("the member is restarted", func() bool { pids := c.pids(); return len(pids) == 1 && pids[0] != first })
	c.write(1)
	client := rpc.NewClient(leaked, pki.Member)
	defer client.CloseIdleConnections()
	c.eventually("the client is refused", func() bool {
		response, err := client.Get(c.at.ClientURL() + "/version")
		if err == nil {
			response.Body.Close()
		}
		require.Error(t, err, "it was let in")
		return rpc.BadCertificate(err)
	})
}

func TestOnlyAClustersOwnAgentsHearItsFloors(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.awaitFloor()
	stranger := rpc.NewClient(c.credentials(pki.Identity{Role: pki.Agent, Name: "stranger"}), pki.Agent)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	stream, err := api.FollowFloors.Open(ctx, stranger, c.Listen, []fleet.ClusterUID{c.id.UID})
	require.NoError(t, err)
	defer stream.Close()
	var result error
	for in := json.NewDecoder(stream); result == nil; {
		var news map[fleet.ClusterUID]fleet.Floors
		if in.Decode(&news) != nil {
			break
		} else if news[c.id.UID][c.id.FloorKey()].Revision > 0 {
			result = errors.New("an agent with no member of the cluster heard its revision")
		}
	}
	known.Bug{Name: "any-agent-heard-any-clusters-floors", Symptom: "heard its revision"}.Always(t, result)
}
